package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupDirectory;
import io.fencelog.backup.BackupOptions;
import io.fencelog.backup.BackupPruner;
import io.fencelog.backup.FollowOptions;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Setting;
import io.fencelog.simulator.MemoryBucket.Faults;
import io.fencelog.simulator.MemoryBucket.Operation;
import io.fencelog.simulator.MemoryBucket.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What must not grow with the age of an archive. */
class ArchiveAgeScenarioTest extends KeyScenario {
    private static final int KEY_RETENTION_MILLIS = 1000;

    private ArchiveChecker checker;
    private FollowerProcess follower;

    @BeforeEach
    void createBucket() {
        checker = new ArchiveChecker(simulation);
        follower = startFollower();
    }

    @AfterEach
    void stopFollower() {
        follower.machine.kill();
        checker.throwViolation();
    }

    @Test
    void followerAndRestoreListOnlyTheRecentFiles() throws IOException {
        archivePayments(100, 20);
        follower.machine.kill();
        int pageCount = checker.bucket.listNames("records_").size() / MemoryBucket.PAGE_SIZE;
        AtomicInteger requestCount = new AtomicInteger();
        Faults counter = (operation, name) -> {
            requestCount.addAndGet(operation == Operation.LIST && name.startsWith("records_") ? 1 : 0);
            return Outcome.SUCCESS;
        };

        Backup backup = BackupDirectory.readForRestore(checker.bucket.connect(counter), null);
        follower = startFollower();
        follower.faults = counter;
        archivePayments(2, 20);

        assertThat(requestCount.get()).isBetween(2, pageCount / 2);
        new RestoredCluster(simulation, backup, 1, 1).checkRestore();
        assertThat(checker.checkArchive().countArchivedRecords()).isEqualTo(getEndOffset());
    }

    @Test
    void pruneWithFewListedNamesDeletesAsMuchAsAnyOther() throws IOException {
        archivePayments(20, 20);
        follower.machine.kill();
        int fileCount = checker.bucket.listNames("records_").size();

        BackupPruner.Result result = BackupPruner.prune(checker.bucket.connect(Faults.NONE), Long.MAX_VALUE, true, 4);

        assertThat(checker.bucket.listNames("records_")).hasSizeLessThan(fileCount / 4);
        assertThat(checker.prune(Faults.NONE, 0, true).fileCount()).isZero();
        assertThat(checker.checkArchive().countArchivedRecords()).isEqualTo(getEndOffset() - result.recordCount());
    }

    @Test
    void expiredKeysLeaveTheArchiveAndAllOthersRestore() throws IOException {
        commitKeys(5, this::createKeyed);
        simulation.operator.setSetting(Setting.KEY_RETENTION_MILLIS, KEY_RETENTION_MILLIS);
        List<Long> keyBytes = new ArrayList<>();
        for (int round = 0; round < 60; round++) {
            commitKeys(20, this::createOrdered);
            events.runFor(KEY_RETENTION_MILLIS / 2);
            checker.prune(Faults.NONE, 600, false);
            keyBytes.add(countKeyBytes());
        }
        follower.awaitBackups(2);

        assertThat(checker.bucket.listNames("keys_")).isEmpty();
        assertThat(keyBytes.get(59)).isLessThan(keyBytes.subList(0, 20).stream().reduce(0L, Math::max) * 3 / 2);
        checker.checkArchive();
        BackupDirectory directory = checker.openDirectory();
        new RestoredCluster(
                        simulation,
                        directory.readBackup(directory.getBackupNumbers().get(0)),
                        1,
                        1)
                .checkRestore();
    }

    @Test
    void pruneKeepsTheKeysOfABackupFromBeforeTheirNewCopy() throws IOException {
        commitKeys(20, this::createKeyed);
        simulation.operator.setSetting(Setting.KEY_RETENTION_MILLIS, KEY_RETENTION_MILLIS);
        while (checker.bucket.listNames("keyset_").isEmpty()) {
            commitKeys(20, this::createOrdered);
            follower.awaitBackups(1);
        }
        follower.awaitBackups(3);

        checker.prune(Faults.NONE, 1_000_000, false);

        checker.checkArchive();
    }

    @Test
    void replacementCopiesNoMoreAfterTenTimesTheArchivedHistory() {
        archivePayments(5, 40);
        long youngBytes = replaceNode(2);
        archivePayments(45, 40);

        assertThat(replaceNode(3)).isBetween(1L, 2 * youngBytes);
    }

    /** Returns the bytes of all chunks that the new node gets, with the same retained records each time. */
    private long replaceNode(int nodeId) {
        commitPayments(300);
        AtomicLong byteCount = new AtomicLong();
        ActiveFault observer = network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof CatchUpMessage.ChunkReply reply && reply.shard() == SHARD) {
                byteCount.addAndGet(reply.chunk().bytes().length);
            }
        });
        simulation.operator.replaceNode(nodeId);
        simulation.pollUntil(
                "voter-removed",
                () -> !cluster.getLog(SHARD).getMembership().voters().contains(nodeId));
        observer.heal();
        return byteCount.get();
    }

    private void archivePayments(int roundCount, int paymentCount) {
        for (int round = 0; round < roundCount; round++) {
            commitPayments(paymentCount);
            follower.awaitBackups(2);
            trimBefore(getEndOffset());
        }
    }

    private long countKeyBytes() {
        return Stream.of("keys_", "keyset_")
                .flatMap(prefix -> checker.bucket.listNames(prefix).stream())
                .mapToLong(name -> checker.bucket.objects.get(name).length)
                .sum();
    }

    private FollowerProcess startFollower() {
        return new FollowerProcess(
                simulation,
                checker,
                new BackupOptions(true, Generation.UNSPECIFIED, 2048),
                new FollowOptions(100, 4, 2048));
    }
}
