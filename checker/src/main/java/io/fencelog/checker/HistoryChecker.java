package io.fencelog.checker;

import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.HistoryFileReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Runs every check on a history file. */
public final class HistoryChecker {
    /** An upper estimate of the heap that checking a shard needs for each byte of its events. */
    private static final int HEAP_BYTES_PER_FILE_BYTE = 5;

    /** Bounds the shards that are in memory at once on a machine with many cores. */
    private static final int MAX_THREADS = 10;

    private final HistoryFileReader history;
    private final Set<Integer> shards;
    private final FaultTimeline faults;
    private final Violations violations = new Violations();
    private final CreditCheck creditCheck;
    private final AtomicLong operationCount = new AtomicLong();
    private final AtomicLong logRecordCount = new AtomicLong();
    private final AtomicLong balanceCount = new AtomicLong();
    private final AtomicLong checkedBalanceCount = new AtomicLong();
    private final AtomicLong unsettledCount = new AtomicLong();
    private final AtomicLong maxStallMillis = new AtomicLong();

    private HistoryChecker(HistoryFileReader history) {
        this.history = history;
        shards = history.getShards();
        creditCheck = new CreditCheck(history, shards.size(), violations);
        faults = new FaultTimeline(history.readAll(Event.NO_SHARD, Event.NodeFault.class));
    }

    /** Checks {@code file}, or throws {@link IllegalArgumentException} if it is not a complete history. */
    public static CheckReport checkFile(Path file) throws IOException {
        try (HistoryFileReader history = new HistoryFileReader(file)) {
            if (history.getShards().isEmpty()) {
                throw new IllegalArgumentException("history file=" + file + " has no events of any shard");
            }
            return new HistoryChecker(history).checkHistory();
        }
    }

    private CheckReport checkHistory() {
        ExecutorService pool = Executors.newFixedThreadPool(computeThreadCount());
        try {
            shards.stream()
                    .map(shard -> CompletableFuture.runAsync(() -> checkShard(shard), pool))
                    .toList()
                    .forEach(CompletableFuture::join);
        } catch (CompletionException e) {
            throw e.getCause() instanceof IllegalArgumentException formatError ? formatError : e;
        } finally {
            pool.shutdownNow();
        }
        checkedBalanceCount.addAndGet(creditCheck.checkCredits());
        history.readEach(
                Event.NO_SHARD,
                Event.AuditViolation.class,
                audit -> violations.add(Promise.LEDGER, "the audit found that " + audit.message()));
        long maxStatusMicros = new StatusCheck(faults, violations)
                .checkProbes(history.readAll(Event.NO_SHARD, Event.StatusProbe.class));
        return new CheckReport(
                operationCount.get(),
                logRecordCount.get(),
                creditCheck.countCredits(),
                checkedBalanceCount.get(),
                balanceCount.get() - checkedBalanceCount.get(),
                unsettledCount.get(),
                maxStatusMicros / 1e3,
                maxStallMillis.get(),
                violations.countAll(),
                violations.getCounts(),
                violations.getExamples());
    }

    private int computeThreadCount() {
        Runtime runtime = Runtime.getRuntime();
        long shardHeapBytes = HEAP_BYTES_PER_FILE_BYTE
                * shards.stream().mapToLong(history::getByteCount).max().orElseThrow();
        long fittingShardCount = Math.max(1, runtime.maxMemory() / 2 / shardHeapBytes);
        return (int) Math.min(fittingShardCount, Math.min(MAX_THREADS, runtime.availableProcessors()));
    }

    private void checkShard(int shard) {
        Event.ShardStart start = history.readAll(shard, Event.ShardStart.class).stream()
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the history has no initial state of shard=" + shard));
        RequestTable table = new RequestTable(violations);
        QuorumCheck quorumCheck = new QuorumCheck(start, faults, violations);
        List<Event.Read> reads = history.readAll(shard, Event.Read.class);
        reads.forEach(quorumCheck::checkRead);
        logRecordCount.addAndGet(history.readEach(shard, Event.Logged.class, table::addLogged));
        operationCount.addAndGet(history.readEach(shard, Event.Write.class, write -> {
            table.addWrite(write);
            quorumCheck.addWrite(write);
        }));
        operationCount.addAndGet(history.readEach(shard, Event.Resolve.class, resolve -> {
            table.addResolve(resolve);
            quorumCheck.addResolve(resolve);
        }));
        operationCount.addAndGet(history.readEach(shard, Event.NodeRead.class, quorumCheck::checkNodeRead));
        operationCount.addAndGet(reads.size());
        unsettledCount.addAndGet(table.countUnsettled());
        maxStallMillis.accumulateAndGet(quorumCheck.checkStalls(), Math::max);
        quorumCheck.checkWrites(table);
        table.checkLoggedWereSent();
        table.checkTransfersCommitOnce();

        List<Event.ShardEnd> ends = history.readAll(shard, Event.ShardEnd.class);
        if (ends.isEmpty()) {
            violations.add(Promise.DURABILITY, "the final log of shard=" + shard + " could not be read");
        } else if (ends.get(0).toOffset() < start.toOffset()) {
            violations.add(Promise.DURABILITY, "the log is shorter than at the start", start, ends.get(0));
        } else {
            checkLog(new ObservedLog(start, ends.get(0), table, violations), reads);
        }
    }

    private void checkLog(ObservedLog log, List<Event.Read> reads) {
        int shard = log.getStart().shard();
        log.checkOrder();

        LedgerModel model = new LedgerModel(log, creditCheck, violations);
        model.loadBalances(history);
        ReadCheck readCheck = new ReadCheck(log, reads, model);
        model.replayLog(readCheck::addVersion);
        balanceCount.addAndGet(history.readEach(
                shard,
                Event.FinalBalance.class,
                balance -> readCheck.setTrimmedAmount(balance.account(), model.checkFinalBalance(balance))));
        balanceCount.addAndGet(history.readEach(shard, Event.FinalCurrencyBalance.class, model::checkFinalBalance));
        readCheck.checkReads(violations);
        checkedBalanceCount.addAndGet(model.getCheckedBalanceCount());

        SubscriptionCheck subscriptionCheck = new SubscriptionCheck(log, violations);
        operationCount.addAndGet(history.readEach(shard, Event.Delivery.class, subscriptionCheck::checkDelivery));
        history.readEach(shard, Event.SubscriptionEnd.class, subscriptionCheck::checkEnd);
    }
}
