package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Unknown;
import io.fencelog.api.internal.Futures;
import io.fencelog.backup.BackupDirectory;
import io.fencelog.backup.BackupOptions;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.bench.load.FeedChecker;
import io.fencelog.harness.bench.workload.CardPayments;
import io.fencelog.harness.bench.workload.Transfer;
import io.fencelog.harness.bench.workload.TransferFactory;
import io.fencelog.harness.bench.workload.Workload;
import io.fencelog.ledger.AccountState;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.ledger.Leg;
import io.fencelog.ledger.client.AuditReport;
import io.fencelog.ledger.client.FeedCursor;
import io.fencelog.ledger.client.FeedGapException;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerAudit;
import io.fencelog.ledger.client.LedgerFeed;
import io.fencelog.ledger.client.LedgerOutcome;
import io.fencelog.ledger.client.MissingLeg;
import io.fencelog.ledger.client.OrphanedCredit;
import io.fencelog.node.NodeStatus;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.replica.state.RecoveryStage;
import io.fencelog.server.ClusterRestorer;
import io.fencelog.server.recovery.OnlineBackup;
import io.fencelog.storage.disk.LocalDisk;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A card issuer loses its latest payments, and replays them from its own records as docs/recovery.md says. Every account must
 * then be as before the loss, and every statement and hold must agree with the feed.
 */
@Timeout(600)
class CardRecoveryTest {
    private static final int ACCOUNT_COUNT = 30;
    private static final int PAYMENTS_PER_ROUND = 200;
    private static final long SUSPENSE_ACCOUNT = 999;
    private static final byte[] NO_MEMO = {};
    private static final String CURRENCY = "EUR";
    private static final List<Integer> NODE_IDS = List.of(1, 2, 3, 4, 5);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final SplittableRandom random = new SplittableRandom(1);
    private final Workload workload = Workload.parse(
            "{\"name\": \"cards\", \"accounts\": %d, \"idempotencyKeys\": \"random\", \"cardShare\": 0.9}"
                    .formatted(ACCOUNT_COUNT));
    private final TransferFactory transfers = new TransferFactory(workload, 0, random);
    private final CardPayments cards =
            new CardPayments(workload, transfers, random, CardRecoveryTest::createKey, CURRENCY);

    /** The issuer's own records. */
    private final Queue<Answered> answeredRequests = new ConcurrentLinkedQueue<>();

    private EmbeddedCluster cluster;
    private FencelogTransport transport;
    private volatile String lastRefusal = "no refusal";
    private FeedCursor cursorBeforeLoss;
    private List<AccountState> accountsBeforeLoss;

    private record Answered(String idempotencyKey, Transfer transfer, Outcome outcome) {
        boolean isPosted() {
            return outcome instanceof Committed committed
                    && LedgerResult.decode(committed.result()).isPosted();
        }

        long getOffset() {
            return outcome instanceof Committed committed ? committed.offset() : -1;
        }
    }

    @BeforeEach
    void sendFirstRound() throws IOException {
        cluster = EmbeddedCluster.builder()
                .nodes(5)
                .replicas(3)
                .shards(5)
                .stateMachine("ledger")
                .start();
        transport = connectTransport();
        // A lagging survivor may lack these too, so they are in the issuer's records.
        sendSteps(LongStream.rangeClosed(1, ACCOUNT_COUNT)
                        .mapToObj(account -> new LedgerOperation.Deposit(account, 1L << 40))
                        .map(deposit -> new Transfer(
                                0, deposit.account(), 0, deposit.amount(), deposit.getKey(), deposit.encode()))
                        .toList())
                .join();
        sendPayments().join();
    }

    @AfterEach
    void closeCluster() throws IOException {
        transport.close();
        cluster.close();
    }

    @Test
    void survivesARestoreOfABackupUnderLoad(@TempDir Path directory) throws Exception {
        CompletableFuture<?> concurrentPayments = sendPayments();
        try (OnlineBackup backup =
                new OnlineBackup(transport.getMetadata(), transport::call, directory, BackupOptions.DEFAULT)) {
            backup.awaitManifest();
        }
        concurrentPayments.join();
        sendLastRound();
        for (int nodeId : NODE_IDS) {
            cluster.crashNode(nodeId);
            cluster.wipeNode(nodeId);
        }
        new ClusterRestorer(BackupDirectory.open(new LocalDisk(directory)).readLatestBackup())
                .restoreNodes(cluster.getConfig(), NODE_IDS);
        for (int nodeId : NODE_IDS) {
            cluster.startNode(nodeId);
        }

        assertThat(replayAndCheck(NODE_IDS).orphanedCredits()).isEmpty();
    }

    @Test
    void survivesTheRecoveryOfALostMajority() throws Exception {
        List<Integer> placement = transport.getMetadata().getPlacement(0);
        List<Integer> lostIds = placement.subList(0, 2);
        CompletableFuture<?> concurrentPayments = sendPayments();
        cluster.crashNode(placement.get(2));
        concurrentPayments.join();
        sendLastRound();
        lostIds.forEach(cluster::crashNode);
        cluster.startNode(placement.get(2));
        cluster.recoverUnsafely();

        AuditReport losses = replayAndCheck(
                NODE_IDS.stream().filter(id -> !lostIds.contains(id)).toList());

        assertThat(losses.orphanedCredits()).anyMatch(orphan -> orphan.holdKey() != null);
    }

    private void sendLastRound() {
        sendPayments().join();
        awaitCredits();
        accountsBeforeLoss = readAccounts();
        cursorBeforeLoss = new LedgerFeed(transport).findCursor(LedgerFeed.END).join();
        transport.close();
    }

    /** Returns the audit from before the replays. */
    private AuditReport replayAndCheck(List<Integer> runningIds) {
        Polling.waitUntil(TIMEOUT, () -> "the search for orphans", () -> hasFoundOrphans(runningIds));
        transport = connectTransport();
        AuditReport losses = awaitCredits();
        Map<Long, List<Answered>> pendingByPayer = answeredRequests.stream()
                .sorted(Comparator.comparingLong(Answered::getOffset))
                .collect(Collectors.groupingBy(request -> request.transfer().debitAccount()));
        // A replay that lacks funds waits for the credits of other payers.
        Polling.waitUntil(TIMEOUT, () -> "a replay with " + lastRefusal, () -> {
            pendingByPayer.values().parallelStream().forEach(requests -> {
                while (!requests.isEmpty() && tryReplay(requests.get(0), losses)) {
                    requests.remove(0);
                }
            });
            return pendingByPayer.values().stream().allMatch(List::isEmpty);
        });
        cluster.reconcileKeys();
        awaitCredits();
        LedgerAudit.acceptLosses(transport).join();

        assertThat(LedgerAudit.run(transport).join().violations()).isEmpty();
        assertThat(readAccounts()).isEqualTo(accountsBeforeLoss);
        LedgerFeed feed = new LedgerFeed(transport);
        assertThat(feed.readEvents(cursorBeforeLoss, 1, Duration.ZERO))
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .havingCause()
                .isInstanceOf(FeedGapException.class)
                .withMessageContaining("HISTORY_LOST");
        Queue<String> violations = new ConcurrentLinkedQueue<>();
        assertThat(new FeedChecker(transport, feed.findCursor(LedgerFeed.START).join(), violations::add)
                        .checkAllBalances())
                .isGreaterThan(ACCOUNT_COUNT);
        assertThat(violations).isEmpty();
        return losses;
    }

    private boolean hasFoundOrphans(List<Integer> runningIds) {
        List<NodeStatus> nodes = runningIds.stream()
                .map(nodeId -> cluster.getService(nodeId).getStatus().node())
                .toList();
        ClusterMetadata metadata = nodes.get(0).metadata();
        Set<Integer> readyShards = nodes.stream()
                .flatMap(node -> node.replicas().stream())
                .filter(replica -> replica.keys().recoveryStage() == RecoveryStage.REPLAYS)
                .map(ReplicaStatus::shard)
                .collect(Collectors.toSet());
        return metadata.getLostGeneration(0) > 0
                && IntStream.range(0, metadata.shardCount())
                        .allMatch(shard -> metadata.getLostGeneration(shard) == 0 || readyShards.contains(shard));
    }

    /** Returns false if the request lacks funds so far. */
    private boolean tryReplay(Answered request, AuditReport losses) {
        Transfer transfer = request.transfer();
        if (!request.isPosted()) {
            transport
                    .withReplays()
                    .resolve(transfer.key(), request.idempotencyKey())
                    .join();
            return true;
        }
        RequestId id = request.outcome().requestId();
        LedgerOperation operation = LedgerOperation.decode(transfer.payload());
        if (losses.orphanedCredits().stream().anyMatch(orphan -> id.equals(orphan.transferRequestId()))) {
            repairPayment(id, operation, losses);
            return true;
        }
        byte[] memo = LedgerOperation.decodeMemo(transfer.payload());
        if (!tryPost(request.idempotencyKey(), operation, memo, "lacks amount")) {
            return false;
        }
        if (operation instanceof LedgerOperation.Hold && !wasEnded(request.idempotencyKey())) {
            // It may have expired, and a closed shard expires none.
            LedgerOperation expiry =
                    new LedgerOperation.VoidHold(operation.getKeyAccount(), request.idempotencyKey(), null);
            tryPost("expiry:" + request.idempotencyKey(), expiry, NO_MEMO, "has no open hold");
        }
        return true;
    }

    private boolean wasEnded(String holdKey) {
        return answeredRequests.stream()
                .filter(Answered::isPosted)
                .map(request -> LedgerOperation.decode(request.transfer().payload()))
                .anyMatch(operation -> operation instanceof LedgerOperation.Capture capture
                        ? capture.holdKey().equals(holdKey)
                        : operation instanceof LedgerOperation.VoidHold voidHold
                                && voidHold.holdKey().equals(holdKey));
    }

    /** A capture may exceed what is available, so its repairs need a higher overdraft limit. */
    private void repairPayment(RequestId id, LedgerOperation payment, AuditReport losses) {
        long payer = payment.getKeyAccount();
        String currency = payment.currency();
        long limit = new KeyedLedgerClient(transport)
                .getAccount(payer, currency)
                .join()
                .overdraftLimit();
        post("raise:" + id, new LedgerOperation.AccountSettings(payer, Long.MAX_VALUE, null, currency));
        boolean isHoldOpen = payment instanceof LedgerOperation.Capture;
        for (OrphanedCredit orphan : losses.orphanedCredits()) {
            if (id.equals(orphan.transferRequestId())) {
                List<Leg> legs = List.of(new Leg(SUSPENSE_ACCOUNT, orphan.amount()));
                post(
                        orphan.requestId().toString(),
                        isHoldOpen
                                ? new LedgerOperation.Capture(payer, orphan.holdKey(), legs, currency)
                                : LedgerOperation.createTransfer(payer, legs, currency));
                isHoldOpen = false;
            }
        }
        losses.missingLegs().stream()
                .filter(leg -> id.equals(leg.transferRequestId()))
                .forEach(leg -> post(leg.repairKey(), createRepair(leg, payment)));
        post("lower:" + id, new LedgerOperation.AccountSettings(payer, limit, null, currency));
    }

    private static LedgerOperation createRepair(MissingLeg leg, LedgerOperation payment) {
        return LedgerOperation.createTransfer(
                leg.debitAccount(),
                List.of(((LedgerOperation.Payment) payment).legs().get(leg.legIndex())),
                leg.currency());
    }

    private void post(String idempotencyKey, LedgerOperation operation) {
        post(idempotencyKey, operation, NO_MEMO);
    }

    private void post(String idempotencyKey, LedgerOperation operation, byte[] memo) {
        assertThat(Futures.await(new KeyedLedgerClient(transport.withReplays()).post(idempotencyKey, operation, memo)))
                .isInstanceOf(LedgerOutcome.Posted.class);
    }

    /** Returns false if the replay is refused with {@code refusal}, which settles nothing. */
    private boolean tryPost(String idempotencyKey, LedgerOperation operation, byte[] memo, String refusal) {
        try {
            post(idempotencyKey, operation, memo);
            return true;
        } catch (FencelogException e) {
            if (e.getCode() == ErrorCode.INVALID_REQUEST
                    && String.valueOf(e.getMessage()).contains(refusal)) {
                lastRefusal = operation + ": " + e.getMessage();
                return false;
            }
            throw e;
        }
    }

    private CompletableFuture<?> sendPayments() {
        return sendSteps(Stream.generate(() -> cards.drawSteps(transfers.createScheduled(0, 0)))
                .limit(PAYMENTS_PER_ROUND)
                .flatMap(List::stream)
                .toList());
    }

    private CompletableFuture<?> sendSteps(List<Transfer> steps) {
        return Futures.collectResults(steps.stream()
                .map(step ->
                        sendStep(step, Objects.requireNonNullElseGet(step.findHoldKey(), CardRecoveryTest::createKey)))
                .toList());
    }

    private CompletableFuture<Boolean> sendStep(Transfer step, String idempotencyKey) {
        return transport.append(step.key(), step.payload(), idempotencyKey).thenCompose(outcome -> {
            assertThat(outcome).isNotInstanceOf(Unknown.class);
            answeredRequests.add(new Answered(idempotencyKey, step, outcome));
            return sendSteps(step.card() == null ? List.of() : step.card().followUps())
                    .thenApply(unused -> true);
        });
    }

    /** Omits the held amounts, since holds expire meanwhile. */
    private List<AccountState> readAccounts() {
        KeyedLedgerClient ledger = new KeyedLedgerClient(transport);
        return LongStream.rangeClosed(1, ACCOUNT_COUNT)
                .boxed()
                .flatMap(account -> Arrays.asList(null, CURRENCY).stream()
                        .map(currency -> ledger.getAccount(account, currency).join()))
                .map(state -> new AccountState(state.balance(), 0, 0, state.overdraftLimit(), state.frozen()))
                .toList();
    }

    private AuditReport awaitCredits() {
        return Polling.awaitValue(
                TIMEOUT,
                () -> "every credit",
                () -> Optional.of(LedgerAudit.run(transport).join()).filter(report -> report.uncreditedCount() == 0));
    }

    private FencelogTransport connectTransport() {
        return FencelogClient.builder()
                .servers(cluster.getServers())
                .deadline(TIMEOUT)
                .connectTransport();
    }

    private static String createKey() {
        return UUID.randomUUID().toString();
    }
}
