package io.fencelog.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

class SnapshotFileFuzzTest {
    private static final FileHeader HEADER = FileHeader.of("fuzz");
    private static final FileName NAME = new ReplicaId(0, 1).getFileName(FileName.Kind.SNAPSHOT, 2);

    /** Pages get valid checksums, so that the input reaches the code behind the checksum test. */
    @FuzzTest(maxDuration = "30s")
    void streamRoundTripsAndLoadsOrIsReportedAsDamaged(FuzzedDataProvider input) throws IOException {
        byte[] padding = new byte[input.consumeInt(0, 3 * Disk.PAGE_BYTES)];
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        stream.writeBytes(HEADER.encode());
        stream.writeBytes(input.consumeRemainingAsBytes());
        stream.writeBytes(padding);
        MemoryDisk disk = new MemoryDisk();
        try (DiskFile file = disk.open(NAME.toString(), Disk.Mode.WRITE)) {
            PageOutputStream output = new PageOutputStream(file, disk.allocateBuffer(2 * Disk.PAGE_BYTES), () -> {});
            stream.writeTo(output);
            assertThat(output.finish()).isEqualTo(file.getSize());
            assertThat(new PageInputStream(file).readAllBytes()).isEqualTo(stream.toByteArray());
        }
        try {
            SnapshotFile.load(
                    disk,
                    HEADER,
                    NAME,
                    (base, state) -> assertThat(state.readAllBytes().length).isLessThan(stream.size()));
        } catch (DamagedFileException e) {
            assertThat(e.getMessage()).containsAnyOf("not a snapshot of shard=0", "invalid membership");
        }
    }
}
