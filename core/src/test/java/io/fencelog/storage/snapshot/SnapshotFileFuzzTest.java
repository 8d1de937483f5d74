package io.fencelog.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithLength;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.TestEntries;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class SnapshotFileFuzzTest {
    private static final FileHeader HEADER = FileHeader.of("fuzz");
    private static final FileName NAME = new ReplicaId(0, 1).getFileName(FileName.Kind.SNAPSHOT, 2);

    @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps a whole array.
    static Stream<byte[]> listValidStreams() {
        byte[] membership = TestEntries.MEMBERSHIP.encode();
        return Stream.of(0, 4000, 9000)
                .map(stateBytes -> LittleEndian.wrap(new byte[32 + membership.length + stateBytes])
                        .putInt(0)
                        .putLong(5)
                        .putLong(1)
                        .putLong(7)
                        .putInt(membership.length)
                        .put(membership)
                        .array());
    }

    /** Pages get valid checksums, so that the input reaches the code behind the checksum test. */
    @FuzzTest(maxDuration = "30s")
    @MethodSource("listValidStreams")
    void streamRoundTripsAndLoadsOrIsReportedAsDamaged(byte @NotNull @WithLength(max = 16384) [] input)
            throws IOException {
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        stream.writeBytes(HEADER.encode());
        stream.writeBytes(input);

        MemoryDisk disk = new MemoryDisk();
        try (DiskFile file = disk.open(NAME.toString(), Disk.Mode.WRITE)) {
            PageOutputStream output =
                    new PageOutputStream(file, disk.allocateBuffer(2 * Disk.PAGE_BYTES), (position, length) -> {});
            stream.writeTo(output);
            assertThat(output.finish()).isEqualTo(file.getSize());
            assertThat(PageInputStream.openVerified(file).readAllBytes()).isEqualTo(stream.toByteArray());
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
