package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.fencelog.api.LogRecord;
import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupDirectory;
import io.fencelog.backup.BackupInventory;
import io.fencelog.backup.BackupOptions;
import io.fencelog.backup.BackupPruner;
import io.fencelog.backup.BackupVerifier;
import io.fencelog.backup.FollowOptions;
import io.fencelog.ledger.LedgerStateMachine;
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
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void readWithFewListedNamesGetsEveryRecord() throws IOException {
        archivePayments(20, 20);
        Backup backup = checker.openDirectory().readLatestBackup();
        List<LogRecord> records = new ArrayList<>();

        backup.readRecords(SHARD, 3, Long.MAX_VALUE, records::addAll, 2);

        assertThat(records)
                .extracting(LogRecord::offset)
                .isEqualTo(LongStream.range(3, getEndOffset()).boxed().toList());
    }

    @Test
    void verificationHoldsNoNameOfAnOldFileButReadsIt() throws IOException {
        archivePayments(40, 20);
        follower.machine.kill();
        checker.prune(Faults.NONE, 0, false);
        String oldName = checker.bucket.listNames("records_0_0_1_").get(0);
        long recordBytes = countBytes("records_");

        checker.bucket.objects.get(oldName)[100] ^= 1;

        BackupDirectory directory = checker.openDirectory();
        assertThat(directory.getOldRecordBytes()).isBetween(recordBytes * 3 / 4, recordBytes);
        assertThat(findProblems(directory, true)).singleElement().asString().contains(oldName);
        assertThat(findProblems(directory, false)).isEmpty();
        checker.bucket.objects.remove(oldName);
        assertThat(findProblems(checker.openDirectory(), false))
                .anyMatch(problem -> problem.contains("at offsets 0 through") && problem.contains("missing"));
    }

    /** The prune runs before the verification's request with that name. */
    @ParameterizedTest
    @ValueSource(strings = {"manifest_2_", "manifest_9_", "state_", "records_"})
    void verificationIgnoresWhatAPruneDeletesMeanwhile(String prefix) throws IOException {
        archivePayments(20, 20);
        follower.machine.kill();
        List<BackupPruner.Result> results = new ArrayList<>();
        Faults pruneOnce = (operation, name) -> {
            if (operation == Operation.READ && name.startsWith(prefix) && results.isEmpty()) {
                results.add(assertDoesNotThrow(() -> checker.prune(Faults.NONE, 0, true)));
            }
            return Outcome.SUCCESS;
        };

        assertThat(findProblems(BackupDirectory.open(checker.bucket.connect(pruneOnce)), true))
                .isEmpty();

        assertThat(results.get(0).recordCount()).isPositive();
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
            keyBytes.add(countBytes("keys_", "keyset_"));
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

    private static List<String> findProblems(BackupDirectory directory, boolean readsOldRecords) throws IOException {
        return BackupVerifier.findProblems(
                new BackupInventory(directory), LedgerStateMachine::new, bytes -> {}, readsOldRecords);
    }

    private long countBytes(String... prefixes) {
        return Stream.of(prefixes)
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
