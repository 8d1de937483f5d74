package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.HistoryLostException;
import io.fencelog.api.LogRecord;
import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupDirectory;
import io.fencelog.backup.BackupInventory;
import io.fencelog.backup.BackupJob;
import io.fencelog.backup.BackupManifest;
import io.fencelog.backup.BackupOptions;
import io.fencelog.backup.BackupVerifier;
import io.fencelog.backup.FollowOptions;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.simulator.MemoryBucket.Operation;
import io.fencelog.simulator.MemoryBucket.Outcome;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Directed tests of {@code backup create --follow} and {@code backup prune} on a bucket. */
class ArchiveScenarioTest extends MessageScenario {
    private static final int FILE_BYTES = 8192;
    private static final FollowOptions FOLLOW_OPTIONS = new FollowOptions(100, 4, 2048);

    private final List<FollowerProcess> followers = new ArrayList<>();
    private ArchiveChecker checker;

    @BeforeEach
    void fundPayer() {
        startFundedCluster(Release.CURRENT);
        checker = new ArchiveChecker(simulation);
    }

    @AfterEach
    void stopFollowers() {
        followers.forEach(follower -> follower.machine.kill());
        checker.throwViolation();
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest_", "tail_", ""})
    void fullStoreStopsTrimsAndNoWrite(String prefix) throws IOException {
        FollowerProcess follower = startFollower();
        archivePayments(follower, 3);
        long archivedOffset = getEndOffset();
        follower.faults = (operation, name) ->
                operation == Operation.WRITE && name.startsWith(prefix) ? Outcome.REFUSED : Outcome.SUCCESS;

        commitPayments(20);
        events.runFor(20_000);
        trimBefore(getEndOffset());

        assertThat(getSourceState().getTrimOffset()).isEqualTo(archivedOffset);
        assertThat(follower.problems).isNotEmpty();
        follower.faults = MemoryBucket.Faults.NONE;
        archivePayments(follower, 1);
        assertThat(getSourceState().getTrimOffset()).isEqualTo(getEndOffset());
        checker.checkArchive();
    }

    @ParameterizedTest
    @EnumSource(names = {"REFUSED", "REPLY_LOST", "LATE"})
    void continuesAfterAKillAtEachRequest(Outcome lastOutcome) throws IOException {
        // A new bucket takes the first requests. Later followers get further, through merges and new snapshots.
        for (int requestCount = 0; requestCount < 70; requestCount++) {
            FollowerProcess follower = startFollower();
            AtomicInteger remainingCount = new AtomicInteger(requestCount);
            follower.faults = (operation, name) -> {
                if (operation == Operation.LIST || remainingCount.getAndDecrement() > 0) {
                    return Outcome.SUCCESS;
                }
                follower.machine.kill();
                return lastOutcome;
            };
            while (follower.machine.isAlive()) {
                commitPayments(1);
                events.runFor(50);
                follower.result.getNow(null);
            }
            trimBefore(getEndOffset());
        }

        archivePayments(startFollower(), 1);
        new RestoredCluster(simulation, checker.checkArchive(), 1, 1).checkRestore();
    }

    @Test
    void recognizesItsOwnManifestAfterALostReply() throws IOException {
        FollowerProcess follower = startFollower();
        follower.faults = (operation, name) -> Outcome.REPEATED;

        archivePayments(follower, 3);

        assertThat(follower.problems).isEmpty();
        checker.checkArchive();
    }

    @Test
    void secondFollowerStandsByAndTakesOver() throws IOException {
        List<FollowerProcess> both = List.of(startFollower(), startFollower());
        commitPayments(30);
        events.runFor(2000);
        both.forEach(follower -> follower.manifests.clear());
        events.runFor(2000);

        assertThat(both).filteredOn(follower -> follower.manifests.isEmpty()).hasSize(1);
        assertThat(checker.bucket.listNames("instance_")).hasSize(1);
        int activeIndex = both.get(0).manifests.isEmpty() ? 1 : 0;
        both.get(activeIndex).machine.kill();
        archivePayments(both.get(1 - activeIndex), 5);
        new RestoredCluster(simulation, checker.checkArchive(), 1, 1).checkRestore();
    }

    @Test
    void followersThatFindAnEmptyBucketAgreeOnItsId() throws IOException {
        FollowerProcess interrupted = startFollower();
        interrupted.faults = (operation, name) -> {
            if (operation == Operation.WRITE && name.startsWith("instance_")) {
                interrupted.machine.kill();
                return Outcome.LATE;
            }
            return Outcome.SUCCESS;
        };
        simulation.waitUntil("follower-killed", () -> !interrupted.machine.isAlive());

        archivePayments(startFollower(), 1);
        events.runFor(1000);

        checker.checkArchive();
    }

    @Test
    void pausedFollowerDoesNotReuseAPrunedNumber() throws IOException {
        FollowerProcess paused = startFollower();
        archivePayments(paused, 2);
        paused.machine.blockExecutor(5000);
        events.runFor(300);
        FollowerProcess successor = startFollower();
        archivePayments(successor, 10);
        checker.prune(MemoryBucket.Faults.NONE, 0, false);
        successor.machine.kill();

        events.runFor(5000);
        archivePayments(paused, 2);

        assertThat(paused.problems).anyMatch(problem -> problem.contains("from another process"));
        checker.checkArchive();
    }

    @Test
    void plainBackupLeavesTheCheckpointOfAFollowerThatStartedMeanwhile() throws IOException {
        BackupMachine machine = new BackupMachine(simulation);
        machine.setCallDelays((shard, request) -> request instanceof BackupRequest.DescribeAbandoned ? 1000 : 0);
        CompletableFuture<BackupManifest> plain = new BackupJob(
                        machine.source, checker.bucket.connect(MemoryBucket.Faults.NONE), BackupOptions.DEFAULT)
                .start();
        events.runFor(200);
        FollowerProcess follower = startFollower();
        archivePayments(follower, 1);
        follower.machine.kill();

        simulation.pollUntil("backup-ends", plain::isDone);

        assertThatThrownBy(plain::join).hasMessageContaining("from another process");
        assertThat(getSourceState().describe().checkpoints())
                .containsOnlyKeys(checker.openDirectory().getConsumerName());
        machine.kill();
    }

    @Test
    void requestsOfABackupAndOfARestartDoNotGrow() throws IOException {
        FollowerProcess follower = startFollower();
        archivePayments(follower, 1);
        events.runFor(1000);
        List<Integer> earlyCounts = List.of(countRequestsOfBackups(follower), countRequestsOfRestart(follower));
        events.runFor(60_000);
        follower = followers.get(followers.size() - 1);

        assertThat(checker.openDirectory().getBackupNumbers()).hasSizeGreaterThan(500);
        assertThat(List.of(countRequestsOfBackups(follower), countRequestsOfRestart(follower)))
                .isEqualTo(earlyCounts);
    }

    @ParameterizedTest
    @ValueSource(strings = {"tail_", "records_", "none"})
    void mergesSmallFilesBesideASlowReader(String slowListing) throws IOException {
        FollowerProcess follower = startFollower();
        archiveThroughNextMerge(follower);
        assertThat(checker.bucket.listNames("tail_0_")).hasSizeLessThanOrEqualTo(FOLLOW_OPTIONS.maxTailFiles());
        assertThat(checker.bucket.listNames("completion_")).hasSizeLessThan(3);

        // The follower merges the tail files before one of the reader's listings, and before each read of one.
        AtomicInteger deletedCount = new AtomicInteger();
        checker.checkArchive(checker.bucket.connect((operation, name) -> {
            if (operation == Operation.LIST && name.equals(slowListing)) {
                archiveThroughNextMerge(follower);
            } else if (operation == Operation.READ && name.startsWith("tail_")) {
                while (checker.bucket.objects.containsKey(name)) {
                    archivePayments(follower, 1);
                }
                deletedCount.incrementAndGet();
            }
            return Outcome.SUCCESS;
        }));

        assertThat(deletedCount).hasPositiveValue();
    }

    @Test
    void keepsSmallFilesWhileTheirMergeFails() throws IOException {
        FollowerProcess follower = startFollower();
        follower.faults = (operation, name) ->
                operation == Operation.WRITE && name.startsWith("records_") ? Outcome.REFUSED : Outcome.SUCCESS;

        for (int count = 0; count < 2 * FOLLOW_OPTIONS.maxTailFiles(); count++) {
            archivePayments(follower, 1);
        }

        assertThat(follower.problems).anyMatch(problem -> problem.contains("cannot merge"));
        checker.checkArchive();
    }

    @Test
    void pruneKeepsRecordsUntilTheyAreOldThemselves() throws IOException {
        FollowerProcess follower = startFollower();
        archivePayments(follower, 60);
        events.runFor(30_000);
        long firstYoungOffset = getEndOffset();
        for (int count = 0; count < 10; count++) {
            archivePayments(follower, 20);
        }
        int snapshotCount = checker.bucket.listNames("state_").size();

        assertThat(checker.prune(MemoryBucket.Faults.NONE, 0, false).recordCount())
                .isZero();
        assertThat(checker.bucket.listNames("manifest_")).hasSize(1);
        assertThat(checker.bucket.listNames("state_")).hasSizeLessThan(snapshotCount);
        assertThat(checker.prune(MemoryBucket.Faults.NONE, 60_000, true).recordCount())
                .isZero();
        assertThat(checker.prune(MemoryBucket.Faults.NONE, 20_000, true).recordCount())
                .isPositive();

        archivePayments(follower, 1);
        Backup latest = checker.checkArchive();
        assertThat(readRecords(latest).get(0).offset()).isBetween(1L, firstYoungOffset);
        new RestoredCluster(simulation, latest, 1, 1).checkRestore();
    }

    @Test
    void pruneKeepsAYoungRecordThatTwoOverlappingFilesHold() throws IOException {
        BackupMachine machine = new BackupMachine(simulation);
        ObjectStore store = checker.bucket.connect(MemoryBucket.Faults.NONE);
        BackupOptions options = new BackupOptions(true, Generation.UNSPECIFIED, FILE_BYTES);
        // Each job continues after the files that it has listed when it was created.
        BackupJob fromStart = new BackupJob(machine.source, store, options);
        simulation.waitUntil("backup-ends", new BackupJob(machine.source, store, options).start()::isDone);
        BackupJob fromFirstBackup = new BackupJob(machine.source, store, options);
        commitPayments(1);
        events.runFor(60_000);
        for (BackupJob job : List.of(fromStart, fromFirstBackup)) {
            commitPayments(1);
            simulation.waitUntil("backup-ends", job.start()::isDone);
        }
        machine.kill();
        FollowerProcess follower = startFollower();
        for (int count = 0; count < 6; count++) {
            archivePayments(follower, 30);
        }
        checker.prune(MemoryBucket.Faults.NONE, 0, false);

        checker.prune(MemoryBucket.Faults.NONE, 30_000, true);

        checker.checkArchive();
    }

    @Test
    void pruneKeepsOldRecordsThatTheClusterRetains() throws IOException {
        callWithRetries(new Command.SetCheckpoint("reports", 0), SHARD);
        FollowerProcess follower = startFollower();
        for (int count = 0; count < 5; count++) {
            archivePayments(follower, 30);
        }

        checker.prune(MemoryBucket.Faults.NONE, 0, true);

        assertThat(readRecords(checker.checkArchive())).hasSize((int) getEndOffset());
    }

    @Test
    void pruneKeepsTrimmedEntriesThatFollowTheSnapshot() throws IOException {
        FollowerProcess follower = new FollowerProcess(
                simulation,
                checker,
                new BackupOptions(true, Generation.UNSPECIFIED, FILE_BYTES),
                new FollowOptions(100, 4, Long.MAX_VALUE));
        followers.add(follower);
        for (int count = 0; count < 4; count++) {
            archivePayments(follower, 30);
        }

        checker.prune(MemoryBucket.Faults.NONE, 0, true);

        checker.checkArchive();
    }

    @Test
    void killedPruneLeavesAValidArchiveAndTheNextFinishesIt() throws IOException {
        FollowerProcess follower = startFollower();
        for (int count = 0; count < 4; count++) {
            archivePayments(follower, 30);
        }
        follower.machine.kill();
        int fileCount = checker.bucket.objects.size();

        for (boolean isDone = false; !isDone; ) {
            AtomicInteger changeCount = new AtomicInteger();
            try {
                checker.prune(
                        (operation, name) -> (operation == Operation.WRITE || operation == Operation.DELETE)
                                        && changeCount.incrementAndGet() > 1
                                ? Outcome.REFUSED
                                : Outcome.SUCCESS,
                        0,
                        true);
                isDone = true;
            } catch (IOException e) {
                assertThat(e).hasMessageContaining("REFUSED");
            }
            checker.checkArchive();
        }

        assertThat(checker.bucket.objects).hasSizeLessThan(fileCount);
        assertThat(checker.prune(MemoryBucket.Faults.NONE, 0, true).fileCount()).isZero();
    }

    @Test
    void verificationReportsADeletedFileOfTrimmedRecordsAfterAPrune() throws IOException {
        FollowerProcess follower = startFollower();
        for (int count = 0; count < 5; count++) {
            archivePayments(follower, 30);
        }
        checker.prune(MemoryBucket.Faults.NONE, 0, false);

        checker.bucket.objects.remove(checker.bucket.listNames("records_0_0_1_").get(0));

        assertThat(findProblems()).anyMatch(problem -> problem.contains("for shard=0"));
    }

    @Test
    void reportsRecordsThatWereTrimmedWithoutItsCheckpoint() throws IOException {
        FollowerProcess follower = startFollower();
        archivePayments(follower, 1);
        follower.machine.kill();
        callWithRetries(
                new Command.SetCheckpoint(
                        checker.openDirectory().getConsumerName(), Command.SetCheckpoint.DELETE, Long.MAX_VALUE, 0),
                SHARD);
        commitPayments(50);
        trimBefore(getEndOffset());

        FollowerProcess restarted = startFollower();
        archivePayments(restarted, 1);

        assertThat(restarted.problems).singleElement().asString().contains("lacks 49 records of shard=0");
        assertThat(findProblems()).isNotEmpty();
    }

    @Test
    void stopsAtLostHistoryAndKeepsBothGenerationsThroughAPrune() throws IOException {
        FollowerProcess first = startFollower();
        archivePayments(first, 30);
        crashNodes(List.of(5));
        long survivingOffset = getEndOffset();
        commitPayments(5);
        first.awaitBackups(2);
        long generation = recoverFromLastNode();

        simulation.pollUntil("follower-ends", first.result::isDone);
        assertThatThrownBy(first.result::join).hasCauseInstanceOf(HistoryLostException.class);
        long lastLostNumber =
                checker.openDirectory().readLatestBackup().getManifest().number();
        startFollower(generation).awaitBackups(5);
        List<Long> offsets = readRecords(checker.openDirectory().readLatestBackup()).stream()
                .map(LogRecord::offset)
                .toList();
        checker.prune(MemoryBucket.Faults.NONE, 0, false);

        BackupDirectory directory = checker.openDirectory();
        assertThat(readRecords(directory.readLatestBackup()))
                .extracting(LogRecord::offset)
                .isEqualTo(offsets)
                .startsWith(0L);
        assertThat(readRecords(directory.readBackup(lastLostNumber))).hasSize((int) survivingOffset + 5);
        assertThatThrownBy(directory.readBackup(lastLostNumber)::checkComplete).hasMessageContaining("has pruned");
        assertThat(findProblems()).isEmpty();
        // The checks after each test assume one history.
        startDefaultCluster();
    }

    private int countRequestsOfBackups(FollowerProcess follower) {
        AtomicInteger requestCount = new AtomicInteger();
        follower.awaitBackups(1);
        follower.faults = (operation, name) -> {
            requestCount.incrementAndGet();
            return Outcome.SUCCESS;
        };
        follower.awaitBackups(10);
        return requestCount.get();
    }

    private int countRequestsOfRestart(FollowerProcess previous) {
        previous.awaitBackups(1);
        events.runFor(20);
        previous.machine.kill();
        AtomicInteger requestCount = new AtomicInteger();
        FollowerProcess follower = startFollower();
        follower.faults = (operation, name) -> {
            requestCount.incrementAndGet();
            return Outcome.SUCCESS;
        };
        follower.awaitBackups(1);
        return requestCount.get();
    }

    /** Commits payments, waits until a backup has released them, and trims them. */
    private void archivePayments(FollowerProcess follower, int count) {
        commitPayments(count);
        follower.awaitBackups(2);
        trimBefore(getEndOffset());
    }

    /** Ends with new tail files. */
    private void archiveThroughNextMerge(FollowerProcess follower) {
        int mergedCount = checker.bucket.listNames("records_0_").size();
        while (checker.bucket.listNames("records_0_").size() == mergedCount
                || checker.bucket.listNames("tail_0_").size() < 2) {
            archivePayments(follower, 1);
        }
    }

    private FollowerProcess startFollower() {
        return startFollower(Generation.UNSPECIFIED);
    }

    private FollowerProcess startFollower(long acceptedGeneration) {
        FollowerProcess follower = new FollowerProcess(
                simulation, checker, new BackupOptions(true, acceptedGeneration, FILE_BYTES), FOLLOW_OPTIONS);
        followers.add(follower);
        return follower;
    }

    private List<String> findProblems() throws IOException {
        return BackupVerifier.findProblems(
                new BackupInventory(checker.openDirectory()), LedgerStateMachine::new, bytes -> {});
    }

    private static List<LogRecord> readRecords(Backup backup) throws IOException {
        List<LogRecord> records = new ArrayList<>();
        backup.readRecords(SHARD, 0, Long.MAX_VALUE, records::addAll);
        return records;
    }
}
