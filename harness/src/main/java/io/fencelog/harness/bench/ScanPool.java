package io.fencelog.harness.bench;

import io.fencelog.api.ShardDescription;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.bench.context.BenchTarget;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Worker threads and their transports, for the bulk work before and after the load. */
final class ScanPool implements AutoCloseable {
    private static final int WORKER_COUNT = Math.min(12, Runtime.getRuntime().availableProcessors());

    /** A transport connects to every node, and each connection takes two file descriptors in the fault proxy. */
    private static final int CONNECTION_BUDGET = 600;

    private static final Duration DEADLINE = Duration.ofSeconds(20);

    /** Bounds the account numbers in memory to about 100 MiB. */
    private static final int MAX_QUEUED_BATCHES = 2048;

    private final List<FencelogTransport> transports = new ArrayList<>();

    /** Receives the balances of some accounts of one shard, on a worker thread. */
    interface BalanceConsumer {
        void accept(FencelogTransport transport, int shard, long[] accounts, long[] balances);
    }

    private record AccountBatch(int shard, LongArrayList accounts) {}

    ScanPool(BenchTarget target) {
        try {
            do {
                transports.add(target.createClientBuilder()
                        .deadline(DEADLINE)
                        .callbackExecutor(Runnable::run)
                        .connectTransport());
            } while (transports.size() < WORKER_COUNT
                    && transports.size()
                                    * transports.get(0).getMetadata().nodes().size()
                            < CONNECTION_BUDGET);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    FencelogTransport getFirstTransport() {
        return transports.get(0);
    }

    List<ShardDescription> describeShards() {
        FencelogTransport transport = transports.get(0);
        return Futures.await(Futures.collectShards(transport.getShardCount(), transport::describe));
    }

    /** Reads the balances in batches. Consecutive ones belong to different shards, so that the workers spread over the leaders. */
    void readBalances(LongStream accounts, BalanceConsumer consumer) {
        int shardCount = getFirstTransport().getShardCount();
        List<AccountBatch> batches = new ArrayList<>();
        @Nullable AccountBatch[] openBatches = new AccountBatch[shardCount];
        accounts.forEachOrdered(account -> {
            int shard = Accounts.getShard(account, shardCount);
            AccountBatch batch = openBatches[shard];
            if (batch == null || batch.accounts.size() == LedgerQuery.MAX_ACCOUNTS) {
                if (batches.size() >= MAX_QUEUED_BATCHES + shardCount) {
                    readBatches(batches, consumer);
                    batches.clear();
                    Arrays.fill(openBatches, null);
                }
                batch = new AccountBatch(shard, new LongArrayList());
                openBatches[shard] = batch;
                batches.add(batch);
            }
            batch.accounts.addLong(account);
        });
        readBatches(batches, consumer);
    }

    private void readBatches(List<AccountBatch> batches, BalanceConsumer consumer) {
        runTasks(batches, (transport, batch) -> {
            long[] accounts = batch.accounts.toLongArray();
            byte[] answer = Futures.await(transport.query(batch.shard, LedgerQuery.encodeBalances(accounts)));
            consumer.accept(transport, batch.shard, accounts, LedgerQuery.decodeBalances(answer));
        });
    }

    /** Runs a blocking action for every task, and stops at the first failure, which it throws. */
    <T> void runTasks(List<T> tasks, BiConsumer<FencelogTransport, T> action) {
        Queue<T> remaining = new ConcurrentLinkedQueue<>(tasks);
        RunContext.awaitAll(IntStream.range(0, WORKER_COUNT)
                .mapToObj(workerIndex -> transports.get(workerIndex % transports.size()))
                .map(transport -> RunContext.startThread("scan", () -> {
                    try {
                        for (T task = remaining.poll(); task != null; task = remaining.poll()) {
                            action.accept(transport, task);
                        }
                    } finally {
                        remaining.clear();
                    }
                }))
                .toList());
    }

    @Override
    public void close() {
        transports.forEach(FencelogTransport::close);
    }
}
