package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.raft.DiskTrust;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.FileIds;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class StartupWriteFailureTest {
    private final StorageFixture node = StorageFixture.createWithEntries(40);

    StartupWriteFailureTest() throws IOException {}

    @Test
    void copyStaysUntrustedAfterFailedWalWrite() throws IOException {
        node.stop();
        node.disk = node.disk.copy(false);
        startWithFailingWalWrite();
        assertThat(node.start().hardState().trust()).isEqualTo(DiskTrust.COPIED);
    }

    @Test
    void originalStaysTrustedAfterFailedWalWrite() throws IOException {
        node.stop();
        startWithFailingWalWrite();
        startWithFailingWalWrite();
        assertThat(node.start().hardState().trust()).isEqualTo(DiskTrust.INTACT);
    }

    @Test
    void filesCountAsOwnAfterFailedWriteOfFileIdBound() throws IOException {
        failWrites(FileIds.FILE_NAME);
        node.saveSnapshot(40);
        node.stop();
        StorageFixture.Recovered recovered = node.start();
        assertThat(recovered.hardState().trust()).isEqualTo(DiskTrust.INTACT);
        assertThat(recovered.getLastIndex()).isEqualTo(40);
    }

    private void startWithFailingWalWrite() {
        failWrites("wal");
        assertThatThrownBy(node::open).hasMessageContaining("no space left");
        node.disk.setHook((operation, name) -> {});
    }

    private void failWrites(String prefix) {
        node.disk.setHook((operation, name) -> {
            if (operation == MemoryDisk.Operation.WRITE && name.startsWith(prefix)) {
                throw new DiskFullException(name, null);
            }
        });
    }
}
