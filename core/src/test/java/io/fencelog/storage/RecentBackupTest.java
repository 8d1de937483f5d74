package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.raft.DiskTrust;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.disk.RestoreTool;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Backups of a running node that are less than a second older than its last write. */
class RecentBackupTest {
    @ParameterizedTest
    @EnumSource
    void restoreOfBackupBetweenTwoWritesIsEvident(RestoreTool tool) throws IOException {
        StorageFixture node = StorageFixture.createWithEntries(100);
        node.runMillis(5000);
        node.applyEntries(101, 101);
        node.runMillis(200);
        MemoryDisk backup = node.disk.copy(false);
        node.applyEntries(102, 102);
        node.runMillis(100);

        node.disk.killProcess();
        tool.restore(backup, node.disk);

        assertThat(node.start().hardState().trust()).isEqualTo(DiskTrust.COPIED);
    }
}
