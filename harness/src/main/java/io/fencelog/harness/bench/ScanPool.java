package io.fencelog.harness.bench;

import io.fencelog.api.ShardDescription;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.bench.context.BenchTarget;
import io.fencelog.harness.bench.context.RunContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Worker threads and their transports, for the bulk work before and after the load. */
final class ScanPool implements AutoCloseable {
    private static final int WORKER_COUNT = Math.min(12, Runtime.getRuntime().availableProcessors());

    /** A transport connects to every node, and each connection takes two file descriptors in the fault proxy. */
    private static final int CONNECTION_BUDGET = 600;

    private static final Duration DEADLINE = Duration.ofSeconds(20);

    private final List<FencelogTransport> transports = new ArrayList<>();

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
