package io.fencelog.harness.bench.load;

import io.fencelog.api.Committed;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.bench.workload.Transfer;
import io.fencelog.harness.bench.workload.TransferFactory;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.ledger.LedgerTotals;
import io.fencelog.ledger.client.LedgerAudit;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/** Measures how long payees wait for their money, and how many transfers are in transit. Thread-safe. */
public final class CreditMonitor {
    private static final int TRANSFERS_PER_SAMPLE = 100;
    private static final long MIN_INTERVAL_MICROS = 250_000;
    /** An answer grows with the number of shards, so larger clusters are asked less often. */
    private static final long INTERVAL_MICROS_PER_SHARD = 5000;

    private final RunContext context;

    public CreditMonitor(RunContext context) {
        this.context = context;
    }

    /** Waits for the credit of a posted transfer, records the time since its intended send time, and runs {@code listener}. */
    void measureLag(ClientSlot slot, Transfer transfer, Committed committed, Runnable listener) {
        LedgerResult result = LedgerResult.decode(committed.result());
        LedgerOperation.Credit credit = result.needsCredit()
                ? new LedgerOperation.Credit(
                        committed.requestId().shard(), result.pairNumber(), transfer.creditAccount(), transfer.amount())
                : null;
        LedgerOutcome.Posted posted = new LedgerOutcome.Posted(committed.requestId(), committed.offset(), credit);
        slot.getClient()
                .thenCompose(client -> credit == null
                        ? CompletableFuture.completedFuture(null)
                        : new LedgerClient(client).postCredit(posted))
                .whenComplete((unused, failure) -> {
                    if (failure == null) {
                        context.measurements.recordCredit(Transfer.readIntendedMicros(transfer.payload()));
                        listener.run();
                    } else {
                        context.scheduleRetry(() -> measureLag(slot, transfer, committed, listener));
                    }
                });
    }

    static boolean isSampled(Transfer transfer, Committed committed) {
        return transfer.card() == null
                && transfer.id() / TransferFactory.MAX_FACTORIES % TRANSFERS_PER_SAMPLE == 0
                && !committed.detailsTrimmed()
                && LedgerResult.decode(committed.result()).isPosted();
    }

    /** Reads every shard's pair counters until the load ends. A shard that does not answer keeps its last counters. */
    public void sampleUncredited() {
        FencelogTransport transport = context.controlTransport;
        int shardCount = transport.getShardCount();
        long intervalMicros = Math.max(MIN_INTERVAL_MICROS, INTERVAL_MICROS_PER_SHARD * shardCount);
        Map<Integer, LedgerTotals> totalsByShard = new ConcurrentSkipListMap<>();
        Set<Integer> queriedShards = ConcurrentHashMap.newKeySet();
        do {
            if (totalsByShard.size() == shardCount) {
                List<LedgerTotals> totals = List.copyOf(totalsByShard.values());
                context.measurements.maxUncreditedCount.accumulateAndGet(
                        LedgerTotals.countUndelivered(totals, totals), Math::max);
            }
            IntStream.range(0, shardCount)
                    .filter(queriedShards::add)
                    .forEach(shard -> LedgerAudit.queryTotals(transport, shard)
                            .thenAccept(totals -> totalsByShard.put(shard, totals))
                            .whenComplete((unused, failure) -> queriedShards.remove(shard)));
        } while (context.clock.awaitMicros(context.clock.getMicros() + intervalMicros));
    }
}
