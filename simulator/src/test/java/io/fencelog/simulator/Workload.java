package io.fencelog.simulator;

import io.fencelog.api.Committed;
import io.fencelog.api.RequestId;
import io.fencelog.api.Routing;
import io.fencelog.api.TimeoutPolicy;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.MessageReplies;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Random payments, reads, Resolves by a third party, and trims. */
final class Workload {
    private static final int MAX_AMOUNT = 1000;
    private static final int MAX_BURST_PAYMENTS = 20;

    private final SimulationContext context;
    private final SplittableRandom random;
    private final SimulatedCluster cluster;
    private final List<TransferEngine> engines = new ArrayList<>();

    /** A process without a client ID. */
    private final ClientProcess auditor;

    /** Only in a cluster of the previous release. Its credits need not settle: they wait while their source is not upgraded. */
    private final @Nullable TransferEngine relay;

    private final boolean trimsRecords;
    private final KeyedCaller keyedCaller;
    private boolean running = true;
    private @Nullable LedgerWorkload allOperations;

    Workload(SimulationContext context, SimulatedCluster cluster, boolean trimsRecords) {
        this.context = context;
        this.cluster = cluster;
        this.trimsRecords = trimsRecords;
        random = context.random();
        auditor = new ClientProcess(context, cluster, drawOptions());
        relay = cluster.foundingRelease == Release.PREVIOUS
                ? new TransferEngine(context, cluster, "relay", drawOptions())
                : null;
        keyedCaller = new KeyedCaller(context, cluster, this::drawOptions);
        if (random.nextBoolean()) {
            context.events()
                    .repeatWhile(
                            () -> running,
                            () -> context.drawDelay(context.profile().requestIntervalMillis()),
                            this::runKeyedAction);
        }
        for (int index = 0; index < context.profile().clientCount(); index++) {
            TransferEngine engine = new TransferEngine(context, cluster, "engine-" + index, drawOptions());
            engines.add(engine);
            context.events()
                    .repeatWhile(
                            () -> running,
                            () -> context.drawDelay(context.profile().requestIntervalMillis()),
                            () -> runAction(engine));
        }
    }

    KeyedCaller getKeyedCaller() {
        return keyedCaller;
    }

    List<TransferEngine> getEngines() {
        return engines;
    }

    /** Requires that every node runs the current release. */
    void useAllOperations() {
        allOperations = new LedgerWorkload(context, keyedCaller, () -> drawAccount(drawShard()));
    }

    /** Starts no more requests. Those in progress continue. */
    void stop() {
        running = false;
    }

    /** Release 0.3.0 has no idempotency keys. */
    private void runKeyedAction() {
        if (cluster.installedRelease != Release.PREVIOUS) {
            keyedCaller.runAction(drawPayment(drawShard()));
        }
    }

    private void runAction(TransferEngine engine) {
        int shard = drawShard();
        int percentile = random.nextInt(100);
        if (percentile < 60) {
            int paymentCount = context.drawChance(0.1) ? random.nextInt(MAX_BURST_PAYMENTS) : 1;
            for (; paymentCount > 0 && engine.hasCapacity(); paymentCount--) {
                engine.submitPayment(drawPayment(shard));
            }
        } else if (percentile < 82) {
            engine.sendRead(shard, drawRead(shard));
        } else if (percentile < 95) {
            resolveIssuedId(engine.getIssuedIds());
            followCredit(shard, drawShard());
        } else if (percentile < 96) {
            engine.skipRequestId(shard, context.drawChance(0.8));
        } else if (trimsRecords) {
            trimShard(shard);
        }
    }

    private Payment drawPayment(int shard) {
        long account = drawAccount(shard);
        if (allOperations != null) {
            return Payment.create(context, allOperations.drawOperation(account), 0);
        }
        long creditAccount = drawAccount(drawShard());
        long amount = 1L + random.nextInt(MAX_AMOUNT);
        LedgerOperation operation = account == creditAccount || context.drawChance(0.2)
                ? new LedgerOperation.Deposit(account, amount)
                : new LedgerOperation.Transfer(account, creditAccount, amount);
        // An occasional record spans several blocks, chunks and write-ahead log files.
        int maxMemoBytes = context.profile().maxMemoBytes() * (context.drawChance(0.005) ? 40 : 1);
        return Payment.create(context, operation, random.nextInt(maxMemoBytes));
    }

    private Request drawRead(int shard) {
        long generation = cluster.getLog(shard).getState().getLostGeneration();
        return switch (random.nextInt(5)) {
            case 0 -> allOperations == null ? new Request.Describe() : drawStatementRead(shard);
            case 1 ->
                new Request.Read(drawOffset(shard), random.nextInt(1, 20), random.nextInt(1, 4096), 0, generation);
            case 2 ->
                new Request.Read(cluster.getHistory(shard).getEndOffset(), 20, 4096, random.nextInt(200), generation);
            default -> cluster.getHistory(shard).getLedger().createBalanceQuery();
        };
    }

    private Request drawStatementRead(int shard) {
        long account = drawAccount(shard);
        String currency = LedgerModel.CURRENCIES.get(random.nextInt(LedgerModel.CURRENCIES.size()));
        long lastOffset = cluster.getHistory(shard).getStatements().getLastOffset(account, currency);
        return Request.ReadRecords.of(List.of(lastOffset), account, random.nextInt(1, 50), 0);
    }

    /** Resolves the newest request, which races its record, or any earlier one. */
    private void resolveIssuedId(List<RequestId> ids) {
        if (!ids.isEmpty()) {
            RequestId id = context.drawChance(0.4) ? ids.get(ids.size() - 1) : context.drawElement(ids);
            auditor.core.resolve(id, verdict -> {}, failure -> {});
        }
    }

    /** Posts the next credit of a pair, as a relay of the previous release does, or waits for the last one. */
    private void followCredit(int source, int destination) {
        List<LedgerModel.OwedCredit> owed =
                cluster.getHistory(source).getLedger().getOwedCredits(destination);
        int paidCount = cluster.getHistory(destination)
                .getLedger()
                .getPaidCredits(source)
                .size();
        if (relay != null
                && relay.hasCapacity()
                && paidCount < owed.size()
                && !cluster.getLog(destination).getState().hasMessages()) {
            relay.submitPayment(Payment.create(context, owed.get(paidCount).credit(), 0));
        } else if (!owed.isEmpty()) {
            Request.AwaitDelivery request = new Request.AwaitDelivery(destination, owed.size(), Generation.UNSPECIFIED);
            LedgerOperation.Credit credit = owed.get(owed.size() - 1).credit();
            auditor.core.call(source, request, reply -> checkDelivery(credit, request, reply));
        }
    }

    private void checkDelivery(LedgerOperation.Credit credit, Request.AwaitDelivery request, Reply reply) {
        boolean paid = cluster.getHistory(request.destinationShard())
                .getLedger()
                .getPaidCredits(credit.sourceShard())
                .contains(credit);
        if (reply instanceof Reply.Value && paid != MessageReplies.decodeVerdict(request, reply) instanceof Committed) {
            throw new Violation(
                    "verdict-true",
                    credit + " has paid=" + paid + ", but its delivery got "
                            + MessageReplies.decodeVerdict(request, reply));
        }
    }

    private void trimShard(int shard) {
        long offset = drawOffset(shard);
        long checkpoint = context.drawChance(0.2) ? Command.SetCheckpoint.DELETE : offset;
        auditor.core.call(
                shard,
                new Command.SetCheckpoint(
                        offset % 2 == 0 ? "reports" : LedgerOperation.Credit.RELAY_CONSUMER,
                        checkpoint,
                        Long.MAX_VALUE,
                        cluster.getLog(shard).getState().getLostGeneration()),
                reply -> auditor.core.call(shard, new Command.Trim(offset), trimmed -> {}));
    }

    private ClientOptions drawOptions() {
        long timeoutMillis = context.drawElement(List.of(100L, 500L, 2000L));
        return new ClientOptions(
                timeoutMillis,
                timeoutMillis * random.nextInt(1, 4),
                context.drawElement(List.of(TimeoutPolicy.values())),
                context.drawElement(List.of(Routing.values())));
    }

    private int drawShard() {
        return random.nextInt(context.profile().shardCount());
    }

    private long drawOffset(int shard) {
        return random.nextLong(cluster.getHistory(shard).getEndOffset() + 1);
    }

    private long drawAccount(int shard) {
        return cluster.getHistory(shard).getLedger().getAccount(random.nextInt(LedgerModel.ACCOUNTS_PER_SHARD));
    }
}
