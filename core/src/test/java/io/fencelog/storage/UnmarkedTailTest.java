package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.raft.LogRun;
import io.fencelog.raft.RaftLog;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica in term 3 has a tail of terms 2 and 3. Directories before format 4 do not record when an entry arrived. */
class UnmarkedTailTest {
    @Test
    void earlierTermOfFormat3CountsAsLateThroughCrashAtEveryPointOfUpgrade() throws IOException {
        MemoryDisk disk = createDirectory(3);
        boolean hasCrashed = true;
        for (int crashPoint = 0; hasCrashed; crashPoint++) {
            StorageFixture node = new StorageFixture(disk.copy(false), crashPoint);
            hasCrashed = node.crashesAt(crashPoint, node::start);
            node.disk.crash(node.random);

            assertThat(findLateTerms(node)).containsExactly(2L);
        }
    }

    @Test
    void format4KeepsItsOwnMarks() throws IOException {
        assertThat(findLateTerms(new StorageFixture(createDirectory(4), 0))).isEmpty();
    }

    private static List<Long> findLateTerms(StorageFixture node) throws IOException {
        StorageFixture.Recovered recovered = node.start();
        RaftLog log = new RaftLog(node.getStore());
        recovered.entries().forEach(entry -> log.restore(entry, entry.term() == 1));
        return log.getStatus(recovered.hardState()).runs().stream()
                .filter(run -> run.late() && run.term() > 1)
                .map(LogRun::term)
                .toList();
    }

    private static MemoryDisk createDirectory(int formatVersion) throws IOException {
        StorageFixture node = StorageFixture.createWithEntries(1);
        node.getStore().saveHardState(new HardState(3, 1, DiskTrust.INTACT));
        node.getStore().appendEntry(node.createApplied(2, 2).entry());
        node.waitUntilDurable(
                node.getStore().appendEntry(node.createApplied(3, 3).entry()));
        node.disk.killProcess();
        Identity current = Identity.readRequired(node.disk);
        Identity earlier = new Identity(
                current.clusterId(), current.nodeId(), current.generation(), current.salt(), formatVersion);
        earlier.write(node.disk, 0);
        earlier.write(node.disk, 1);
        return node.disk;
    }
}
