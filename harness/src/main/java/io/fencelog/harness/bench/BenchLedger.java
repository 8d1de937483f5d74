package io.fencelog.harness.bench;

import io.fencelog.api.LogRecord;
import io.fencelog.api.MessageStream;
import io.fencelog.api.Never;
import io.fencelog.api.OffsetTrimmedException;
import io.fencelog.api.Outcome;
import io.fencelog.api.RecordPage;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.Unknown;
import io.fencelog.api.internal.Futures;
import io.fencelog.checker.LedgerReading;
import io.fencelog.checker.history.Event;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.bench.workload.GeneratorShare;
import io.fencelog.harness.bench.workload.KeyMode;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerTotals;
import io.fencelog.ledger.client.LedgerAudit;
import io.fencelog.protocol.Setting;
import io.fencelog.testkit.Polling;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The workload's accounts on the cluster: funds them, and records the balances and logs that the checker needs. */
final class BenchLedger {
    /** Covers the most popular account for weeks at the highest rates. */
    private static final long FUNDING_AMOUNT = 1_000_000_000_000_000L;

    private static final int FUNDING_PROGRESS_COUNT = 20_000_000;
    private static final Duration CREDIT_TIMEOUT = Duration.ofSeconds(60);

    /** Twice the time after which a node drops a queued call. */
    private static final Duration IDLE_DURATION = Duration.ofSeconds(2);

    /** The records at the end of each log whose writer the sample check verifies. */
    private static final int SAMPLED_RECORD_COUNT = 10_000;

    private final RunContext context;

    private List<ShardDescription> initialShards = List.of();
    private List<LedgerTotals> initialTotals = List.of();

    private interface BalanceEventFactory {
        Event createEvent(int shard, long account, long balance);
    }

    BenchLedger(RunContext context) {
        this.context = context;
    }

    /** Throws {@link IllegalStateException} unless every retained record is bench's own, or with the sample check the newest ones are. Writes nothing. */
    void checkOwnership(ScanPool pool) {
        String prefix = context.options.clientIdPrefix() + ".";
        String ownPrefix = prefix.substring(0, prefix.indexOf('.') + 1);
        String advice = "; bench moves money, so it needs a cluster of its own: run cluster up with another --dir";
        pool.runTasks(pool.describeShards(), (transport, shard) -> {
            if (shard.endOffset() > 0 && shard.trimOffset() == shard.endOffset()) {
                throw new IllegalStateException(
                        "all records of shard=" + shard.shard() + " are trimmed, so their writer is unknown" + advice);
            }
            long fromOffset = context.options.sampleCheck() ? shard.endOffset() - SAMPLED_RECORD_COUNT : 0;
            scanLog(transport, shard, Math.max(fromOffset, shard.trimOffset()), shard.endOffset(), record -> {
                if (!record.requestId().clientId().startsWith(ownPrefix)
                        && !KeyMode.isOwnKey(record.idempotencyKey(), prefix)
                        && !MessageStream.isStreamEpoch(record.requestId().epoch())) {
                    throw new IllegalStateException("the cluster holds a record that bench did not write: requestId="
                            + record.requestId() + " at offset=" + record.offset() + advice);
                }
            });
        });
    }

    void setRetention(long retentionBytes) {
        Futures.await(new ClusterAdmin(context.controlTransport)
                .setSetting(Setting.RETENTION_BYTES.getKey(), retentionBytes));
    }

    /** Waits until the transfers so far are credited. After a timeout, the checker reports those of this run that are not. */
    void awaitCredits(ScanPool pool) {
        List<LedgerTotals> sources = queryTotals(pool);
        Polling.pollCondition(() -> LedgerTotals.countUndelivered(sources, queryTotals(pool)) == 0, CREDIT_TIMEOUT);
    }

    /** Waits until the clients have seen the credits whose lag they measure. */
    void awaitSampledCredits() {
        Polling.pollCondition(() -> context.measurements.awaitedCreditCount.sum() == 0, CREDIT_TIMEOUT);
    }

    /** Waits until the logs stop growing. A request that its client abandoned can still commit from a node's queue. */
    void awaitIdleLogs(ScanPool pool) {
        long deadlineMicros = context.clock.getMicros() + TimeUnit.MICROSECONDS.convert(CREDIT_TIMEOUT);
        boolean grown = true;
        while (grown && context.clock.getMicros() < deadlineMicros) {
            long recordCount = countRecords(pool);
            grown = Polling.pollCondition(() -> countRecords(pool) != recordCount, IDLE_DURATION);
        }
    }

    private static long countRecords(ScanPool pool) {
        return pool.describeShards().stream()
                .mapToLong(ShardDescription::endOffset)
                .sum();
    }

    /** Deposits into every account of this generator's share that is not funded yet, and returns their number. */
    long fundAccounts(ScanPool pool) {
        Map<FencelogTransport, FencelogClient> clients = new ConcurrentHashMap<>();
        AtomicInteger clientCount = new AtomicInteger();
        AtomicLong fundedCount = new AtomicLong();
        GeneratorShare share = context.options.getShare();
        int accountCount = context.workload.data().accounts();
        LongStream ownAccounts = LongStream.rangeClosed(1, share.getSize(accountCount))
                .map(number -> share.getStart(accountCount) + number);
        pool.readBalances(ownAccounts, (transport, shard, accounts, balances) -> {
            long[] unfunded = IntStream.range(0, accounts.length)
                    .filter(index -> balances[index] < FUNDING_AMOUNT / 2)
                    .mapToLong(index -> accounts[index])
                    .toArray();
            if (unfunded.length > 0) {
                FencelogClient client = clients.computeIfAbsent(
                        transport,
                        unused -> Futures.await(transport.connectClient(
                                context.options.createClientId("funding-" + clientCount.getAndIncrement()))));
                RunContext.awaitAll(LongStream.of(unfunded)
                        .mapToObj(account -> fundAccount(client, account))
                        .toList());
                long count = fundedCount.addAndGet(unfunded.length);
                if (count % FUNDING_PROGRESS_COUNT < unfunded.length) {
                    context.reportProgress(String.format(Locale.ROOT, "%,d accounts are funded", count));
                }
            }
        });
        return fundedCount.get();
    }

    /** Records the balances from which the checker replays the log, and returns the shards as they are afterwards. */
    List<ShardDescription> recordInitialState(ScanPool pool) {
        awaitCredits(pool);
        initialShards = pool.describeShards();
        initialTotals = queryTotals(pool);
        recordBalances(pool, Event.InitialBalance::new);
        return recordShardStarts(pool);
    }

    /** Like {@link #recordInitialState}, for the sample check. */
    LedgerReading readInitialSample(ScanPool pool) {
        initialShards = pool.describeShards();
        LedgerReading reading = readSample(pool);
        recordShardStarts(pool);
        return reading;
    }

    /** Waits for the credits of the transfers so far, and reads the sums and the sampled balances. */
    LedgerReading readSample(ScanPool pool) {
        List<ShardDescription> before = pool.describeShards();
        awaitCredits(pool);
        List<LedgerTotals> totals = queryTotals(pool);
        Map<Long, Long> sampledBalances = new ConcurrentHashMap<>();
        pool.readBalances(
                LongStream.of(context.selectCheckedAccounts()),
                (transport, shard, accounts, balances) -> IntStream.range(0, accounts.length)
                        .forEach(index -> sampledBalances.put(accounts[index], balances[index])));
        return new LedgerReading(
                pool.describeShards().stream()
                        .map(after -> createReading(before.get(after.shard()), after, totals.get(after.shard())))
                        .toList(),
                sampledBalances);
    }

    private static LedgerReading.Shard createReading(
            ShardDescription before, ShardDescription after, LedgerTotals totals) {
        return new LedgerReading.Shard(
                before.endOffset(),
                after.endOffset(),
                totals.balanceSum().add(totals.externalBalance()).longValue(),
                LedgerReading.hashSentCounts(totals.pairs().stream()
                        .mapToLong(LedgerTotals.Pair::sentCount)
                        .toArray()));
    }

    private List<ShardDescription> recordShardStarts(ScanPool pool) {
        List<ShardDescription> shards = pool.describeShards();
        for (ShardDescription after : shards) {
            int shard = after.shard();
            context.recorder.recordEvent(new Event.ShardStart(
                    shard,
                    context.controlTransport.getMetadata().getPlacement(shard),
                    initialShards.get(shard).endOffset(),
                    after.endOffset()));
        }
        return shards;
    }

    void recordAudit(ScanPool pool) {
        Futures.await(LedgerAudit.run(pool.getFirstTransport()))
                .violations()
                .forEach(message -> context.recorder.recordEvent(new Event.AuditViolation(message)));
    }

    /** Records the pair counters, every balance, and every retained record since {@link #recordInitialState}. */
    void recordFinalState(ScanPool pool) {
        recordCreditRanges(queryTotals(pool));
        List<ShardDescription> before = pool.describeShards();
        recordBalances(pool, Event.FinalBalance::new);
        pool.runTasks(pool.describeShards(), (transport, after) -> {
            int shard = after.shard();
            long retainedOffset = scanLog(
                    transport,
                    after,
                    initialShards.get(shard).endOffset(),
                    after.endOffset(),
                    context.recorder::recordLogged);
            context.recorder.recordEvent(
                    new Event.ShardEnd(shard, retainedOffset, before.get(shard).endOffset(), after.endOffset()));
        });
    }

    private void recordCreditRanges(List<LedgerTotals> finalTotals) {
        for (int shard = 0; shard < finalTotals.size(); shard++) {
            for (int source = 0; source < finalTotals.size(); source++) {
                context.recorder.recordEvent(new Event.CreditRange(
                        shard,
                        source,
                        initialTotals.get(shard).pairs().get(source).creditedCount(),
                        finalTotals.get(shard).pairs().get(source).creditedCount()));
            }
        }
    }

    private static List<LedgerTotals> queryTotals(ScanPool pool) {
        FencelogTransport transport = pool.getFirstTransport();
        return Futures.await(
                Futures.collectShards(transport.getShardCount(), shard -> LedgerAudit.queryTotals(transport, shard)));
    }

    private static CompletableFuture<Outcome> fundAccount(FencelogClient client, long account) {
        LedgerOperation deposit = new LedgerOperation.Deposit(account, FUNDING_AMOUNT);
        return client.append(deposit.getKey(), deposit.encode()).thenCompose(outcome -> {
            if (outcome instanceof Unknown) {
                throw new IllegalStateException(
                        "cannot fund account=" + account + ": no majority answered requestId=" + outcome.requestId());
            }
            return outcome instanceof Never ? fundAccount(client, account) : CompletableFuture.completedFuture(outcome);
        });
    }

    private void recordBalances(ScanPool pool, BalanceEventFactory factory) {
        pool.readBalances(
                LongStream.rangeClosed(1, context.workload.data().accounts()),
                (transport, shard, accounts, balances) -> {
                    for (int index = 0; index < accounts.length; index++) {
                        context.recorder.recordEvent(factory.createEvent(shard, accounts[index], balances[index]));
                    }
                    context.recorder.spillHistory();
                });
    }

    /** Reads the retained records of a range, and returns the offset from which none was skipped as trimmed. */
    private long scanLog(
            FencelogTransport transport,
            ShardDescription shard,
            long fromOffset,
            long endOffset,
            Consumer<LogRecord> consumer) {
        long retainedOffset = fromOffset;
        long offset = fromOffset;
        while (offset < endOffset) {
            try {
                RecordPage page = Futures.await(transport.read(
                        shard.shard(),
                        offset,
                        (int) Math.min(endOffset - offset, Integer.MAX_VALUE),
                        shard.generation()));
                if (page.records().isEmpty()) {
                    break; // The log has shrunk; the checker reports the missing offsets.
                }
                page.records().forEach(consumer);
                context.recorder.spillHistory();
                offset = page.nextOffset();
            } catch (OffsetTrimmedException e) {
                retainedOffset = e.getFirstRetainedOffset();
                offset = retainedOffset;
            }
        }
        return retainedOffset;
    }
}
