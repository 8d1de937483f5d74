package io.fencelog.client;

import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** The I/O threads of one transport. Each has its own connections, windows and backlogs, and they share the append buffer. Thread-safe. */
final class IoLoops {
    private final List<IoLoop> loops;
    private final AtomicInteger clientCount = new AtomicInteger();

    private IoLoops(List<IoLoop> loops) {
        this.loops = List.copyOf(loops);
    }

    /** Blocks until every loop is connected, all of them to the cluster that the first has found. */
    static IoLoops start(TransportConfig config, int threadCount) {
        IoLoop.Shared shared = new IoLoop.Shared();
        List<IoLoop> loops = new ArrayList<>(List.of(IoLoop.start(config, shared)));
        ClusterMetadata metadata = loops.get(0).getMetadata();
        TransportConfig pinned = config.withCluster(
                metadata.clusterId(), ClusterIdentity.of(metadata).instanceId());
        try {
            while (loops.size() < threadCount) {
                loops.add(IoLoop.start(pinned, shared));
            }
        } catch (RuntimeException e) {
            loops.forEach(IoLoop::stop);
            throw e;
        }
        return new IoLoops(loops);
    }

    IoLoop getFirstLoop() {
        return loops.get(0);
    }

    /** A shard's calls without a session share one loop, so they leave in their order and in few frames. */
    IoLoop getLoop(int shard) {
        return loops.get(Math.floorMod(shard, loops.size()));
    }

    /** Returns the loop for the next client, which keeps it for all shards. */
    IoLoop selectClientLoop() {
        return loops.get(Math.floorMod(clientCount.getAndIncrement(), loops.size()));
    }

    long getSentRecordCount() {
        return loops.stream().mapToLong(IoLoop::getSentRecordCount).sum();
    }

    long takeMaxIterationNanos() {
        return loops.stream().mapToLong(IoLoop::takeMaxIterationNanos).max().orElseThrow();
    }

    AppendBacklog describeBacklog() {
        return AppendBudget.describeBacklog(
                loops.stream().map(IoLoop::getBudget).toList());
    }

    /** Refuses new appends, waits for the outcomes of the others, closes all clients, and stops. */
    void close() {
        loops.forEach(IoLoop::startClosing);
        loops.forEach(IoLoop::awaitClosed);
    }
}
