package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.LogRecord;
import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupOptions;
import io.fencelog.backup.FollowOptions;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.node.call.ClientConnection;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import io.fencelog.simulator.MemoryBucket.Outcome;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Directed tests of nodes with an archive: their trims, and their reads of trimmed records. */
class ArchivedReadScenarioTest extends MessageScenario {
    private final List<FollowerProcess> followers = new ArrayList<>();
    private ArchiveChecker checker;
    private ObjectStore store;
    private Outcome storeOutcome = Outcome.SUCCESS;
    private boolean hasReadRecords;

    @BeforeEach
    void configureArchive() {
        startFundedCluster(Release.CURRENT);
        checker = new ArchiveChecker(simulation);
        store = checker.bucket.connect((operation, name) -> {
            hasReadRecords |= operation == MemoryBucket.Operation.READ && !name.startsWith("instance_");
            return storeOutcome;
        });
        checker.configureNodes(simulation, List.of(store));
        callWithRetries(
                new Command.SetCheckpoint(LedgerOperation.Credit.RELAY_CONSUMER, Command.SetCheckpoint.DELETE), SHARD);
    }

    @AfterEach
    void stopFollowers() {
        followers.forEach(follower -> follower.machine.kill());
        checker.throwViolation();
    }

    @Test
    void trimsNothingWithoutTheCheckpointOfItsArchive() throws IOException {
        commitPayments(100);
        callWithRetries(new Command.SetCheckpoint("fencelog-backup.0000000000000001", getEndOffset()), SHARD);
        simulation.operator.setSetting(Setting.RETENTION_BYTES, 1);
        events.runFor(3000);
        assertThat(sendTrim().toString()).contains("holds no backup");
        assertThat(getSourceState().getTrimOffset()).isZero();

        FollowerProcess follower = startFollower(Generation.UNSPECIFIED, 4096);
        simulation.pollUntil("retention-trims", () -> getSourceState().getTrimOffset() > 0);
        follower.machine.kill();
        long archivedOffset = getEndOffset();
        for (String consumer : getSourceState().describe().checkpoints().keySet()) {
            callWithRetries(
                    new Command.SetCheckpoint(consumer, Command.SetCheckpoint.DELETE, Long.MAX_VALUE, 0), SHARD);
        }
        commitPayments(100);
        sendTrim();
        events.runFor(3000);

        assertThat(sendTrim().toString())
                .contains("lacks checkpoint=" + checker.openDirectory().getConsumerName());
        assertThat(getSourceState().getTrimOffset()).isLessThanOrEqualTo(archivedOffset);
        checker.checkReadsThroughNodes();
    }

    @Test
    void readsMoreFilesThanOneListingHolds() {
        FollowerProcess follower = startFollower(Generation.UNSPECIFIED, 1);
        // The check of each checkpoint would list the whole bucket.
        follower.machine.setCallDelays((shard, request) -> 0);
        for (int count = 0; count < 600; count++) {
            engine.submitPayment(createPayment(SHARD));
            follower.awaitBackups(1);
        }
        archivePayments(follower, 1);

        assertThat(checker.bucket.listNames("records_0_")).hasSizeGreaterThan(550);
        checker.checkReadsThroughNodes();
    }

    @Test
    void outageOfTheStoreFailsOnlyTheReadsOfTrimmedRecords() {
        FollowerProcess follower = startFollower(Generation.UNSPECIFIED, 4096);
        archivePayments(follower, 10);
        storeOutcome = Outcome.REFUSED;

        commitPayments(3);

        assertThat(sendRead(0))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        assertThat(sendRead(getSourceState().getTrimOffset())).isInstanceOf(Reply.Entries.class);
        storeOutcome = Outcome.SUCCESS;
        checker.checkReadsThroughNodes();
    }

    @Test
    void namesADamagedFileAndTheEndOfAMissingOne() {
        FollowerProcess follower = startFollower(Generation.UNSPECIFIED, 1);
        for (int count = 0; count < 3; count++) {
            archivePayments(follower, 1);
        }
        String firstName = checker.bucket.listNames("records_0_0_1_").get(0);
        byte[] bytes = checker.bucket.objects.get(firstName);
        bytes[bytes.length / 2] ^= 1;

        assertThat(sendRead(0).toString()).contains("is damaged: file=" + firstName);
        checker.bucket.objects.remove(firstName);
        assertThat(sendRead(0).toString()).contains("OFFSET_TRIMMED", "the archive lacks it");
        assertThat(ArchiveChecker.readThroughNodes(simulation, SHARD, 0))
                .extracting(LogRecord::offset)
                .doesNotContain(0L)
                .endsWith(getEndOffset() - 2, getEndOffset() - 1);
    }

    @Test
    void readsNoLostRecordWhoseOffsetWasReused() {
        FollowerProcess first = startFollower(Generation.UNSPECIFIED, 1 << 20);
        archivePayments(first, 10);
        commitPayments(5);
        events.runFor(500);
        crashNodes(List.of(5));
        List<LogRecord> surviving = ArchiveChecker.readThroughNodes(simulation, SHARD, 0);
        // The follower merges the surviving and the lost records into one file.
        for (int count = 0; count < 8; count++) {
            commitPayments(1);
            first.awaitBackups(2);
        }
        first.machine.kill();
        long generation = recoverFromLastNode();
        new RecoveryOperator(simulation).reconcileKeys();
        FollowerProcess second = startFollower(generation, 1 << 20);
        second.awaitBackups(2);
        appendAndArchive(simulation, second, generation, surviving);

        // Only the earlier generation has its first records, and it has others at the reused offsets.
        checker.bucket.listNames("tail_0_" + generation).forEach(checker.bucket.objects::remove);
        checker.bucket.listNames("records_0_" + generation).forEach(checker.bucket.objects::remove);
        second.machine.kill();
        checker.configureNodes(simulation, List.of(store));
        assertSameRecords(ArchiveChecker.readThroughNodes(simulation, SHARD, generation), surviving);
        // The checks after each test assume one history.
        startDefaultCluster();
    }

    @Test
    void restoredClusterReadsItsSourceOnlyBelowTheCut() throws IOException {
        FollowerProcess follower = startFollower(Generation.UNSPECIFIED, 1 << 20);
        archivePayments(follower, 10);
        follower.awaitBackups(2);
        Backup backup = checker.openDirectory().readLatestBackup();
        List<LogRecord> restoredRecords = ArchiveChecker.readThroughNodes(simulation, SHARD, 0);
        for (int count = 0; count < 8; count++) {
            archivePayments(follower, 1);
        }
        RestoredCluster restored = new RestoredCluster(simulation, backup, 1, 1);
        restored.checkRestore();
        ArchiveChecker restoredChecker = new ArchiveChecker(restored.simulation);
        long generation = restored.getState(SHARD).getLostGeneration();

        // With only its source's archive, it reads but does not trim.
        checker.configureNodes(restored.simulation, List.of(store));
        assertSameRecords(ArchiveChecker.readThroughNodes(restored.simulation, SHARD, generation), restoredRecords);

        ObjectStore ownStore = restoredChecker.bucket.connect(MemoryBucket.Faults.NONE);
        checker.configureNodes(restored.simulation, List.of(ownStore, store));
        FollowerProcess ownFollower = new FollowerProcess(
                restored.simulation,
                restoredChecker,
                new BackupOptions(true, Generation.UNSPECIFIED, 4096),
                new FollowOptions(100, 4, 2048));
        appendAndArchive(restored.simulation, ownFollower, generation, restoredRecords);
    }

    /** Appends records at the offsets after {@code earlierRecords}, trims everything, and reads both kinds back. */
    private static void appendAndArchive(
            Simulation target, FollowerProcess follower, long generation, List<LogRecord> earlierRecords) {
        List<String> expected = new ArrayList<>(describeRecords(earlierRecords));
        for (int count = 0; count < 3; count++) {
            Payment payment = Payment.createDeposit(target.context, SHARD, 0);
            IdempotencyKey key = new IdempotencyKey(payment.key(), "new-" + count);
            callShard(target, KeyedBatch.createAppend(key.getId(), payment.key(), payment.payload(), key.text()));
            expected.add(expected.size() + " " + key.getId().toRequestId(SHARD));
        }
        follower.awaitBackups(2);

        assertThat(callShard(target, new Command.Trim(expected.size())))
                .isInstanceOfSatisfying(
                        Reply.ShardInfo.class,
                        info -> assertThat(info.trimOffset()).isEqualTo(expected.size()));
        assertThat(describeRecords(ArchiveChecker.readThroughNodes(target, SHARD, generation)))
                .isEqualTo(expected);
    }

    private static Reply callShard(Simulation target, Request request) {
        ClientProcess client = new ClientProcess(target.context, target.cluster, ClientOptions.DEFAULT);
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        client.core.call(SHARD, request, reply::complete);
        target.pollUntil("call-answered", reply::isDone);
        client.kill();
        assertThat(reply.join()).isNotInstanceOf(Reply.Failure.class);
        return reply.join();
    }

    private static void assertSameRecords(List<LogRecord> actual, List<LogRecord> expected) {
        assertThat(describeRecords(actual)).isEqualTo(describeRecords(expected));
    }

    private static List<String> describeRecords(List<LogRecord> records) {
        return records.stream()
                .map(record -> record.offset() + " " + record.requestId())
                .toList();
    }

    private Reply sendTrim() {
        return sendToLeader(new Command.Trim(getEndOffset()));
    }

    private Reply sendRead(long offset) {
        return sendToLeader(new Request.Read(offset, 10, 1 << 20, 0, 0));
    }

    @Test
    void callerThatIsRevokedDuringTheFetchGetsNoRecord() {
        FollowerProcess follower = startFollower(Generation.UNSPECIFIED, 4096);
        archivePayments(follower, 3);
        follower.machine.kill();
        Reply.Failure revocation = new Reply.Failure(ErrorCode.UNAVAILABLE, "revoked");
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        hasReadRecords = false;
        ClientConnection connection = new ClientConnection() {
            @Override
            public void send(ClientMessage message) {
                if (message instanceof Message.CallReply callReply) {
                    reply.complete(callReply.reply());
                }
            }

            @Override
            public Reply.@Nullable Failure findRefusal(long callId) {
                return hasReadRecords ? revocation : null;
            }
        };

        cluster.getNode(getLeaderId(SHARD))
                .getProcess()
                .getNode()
                .onClientMessage(connection, new Message.Call(1, SHARD, new Request.Read(0, 1, 1 << 20, 0, 0)));

        assertThat(awaitReply(reply)).isEqualTo(revocation);
    }

    private Reply sendToLeader(Request request) {
        return awaitReply(sendCall(getLeaderId(SHARD), request));
    }

    private void archivePayments(FollowerProcess follower, int count) {
        commitPayments(count);
        follower.awaitBackups(2);
        trimBefore(getEndOffset());
        assertThat(getSourceState().getTrimOffset()).isEqualTo(getEndOffset());
    }

    private FollowerProcess startFollower(long acceptedGeneration, int fileBytes) {
        FollowerProcess follower = new FollowerProcess(
                simulation,
                checker,
                new BackupOptions(true, acceptedGeneration, fileBytes),
                new FollowOptions(20, 4, 1 << 20));
        followers.add(follower);
        return follower;
    }
}
