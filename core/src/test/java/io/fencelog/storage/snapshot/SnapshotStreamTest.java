package io.fencelog.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SnapshotStreamTest {
    private static final FileHeader HEADER = FileHeader.of("test");
    private static final FileName NAME = new ReplicaId(0, 1).getFileName(FileName.Kind.SNAPSHOT, 2);

    @ParameterizedTest
    @MethodSource("io.fencelog.storage.snapshot.SnapshotFileFuzzTest#listValidStreams")
    void availableIsTheExactRemainder(byte[] content) throws IOException {
        MemoryDisk disk = new MemoryDisk();
        try (DiskFile file = disk.open(NAME.toString(), Disk.Mode.WRITE)) {
            PageOutputStream output =
                    new PageOutputStream(file, disk.allocateBuffer(2 * Disk.PAGE_BYTES), (position, length) -> {});
            output.write(HEADER.encode());
            output.write(content);
            output.finish();
        }
        SnapshotFile.load(disk, HEADER, NAME, (base, state) -> {
            for (int remainingBytes = state.available(); remainingBytes > 0; remainingBytes--) {
                assertThat(state.available()).isEqualTo(remainingBytes);
                assertThat(state.read()).isZero();
            }
            assertThat(state.read()).isEqualTo(-1);
            assertThat(state.available()).isZero();
        });
    }
}
