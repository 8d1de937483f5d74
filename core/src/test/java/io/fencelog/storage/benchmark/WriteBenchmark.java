package io.fencelog.storage.benchmark;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.raft.LogBase;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.TestEntries;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;

/** Open-loop writes to one node's storage, timed from intended arrival to durability. See benchmarks/storage.sh. */
public final class WriteBenchmark {
    private static final int SHARD_COUNT = Integer.getInteger("shards", 41);
    private static final int ENTRIES_PER_SECOND = Integer.getInteger("rate", 25_000);
    private static final int RECORDS_PER_ENTRY = Integer.getInteger("records", 1);
    private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(Integer.getInteger("warmUp", 8));
    private static final long MEASURED_NANOS = TimeUnit.SECONDS.toNanos(Integer.getInteger("seconds", 12));
    private static final long RETENTION_BYTES = Long.getLong("retentionBytes", 256 << 20);

    /** Overwrites one log index and applies nothing, which leaves the WAL without background work. */
    private static final boolean IS_WAL_ONLY = Boolean.getBoolean("walOnly");

    /** Per shard; 0 for no snapshots. */
    private static final long SNAPSHOT_INTERVAL_NANOS =
            TimeUnit.SECONDS.toNanos(Integer.getInteger("snapshotSeconds", 60));

    private static final byte[] SNAPSHOT_STATE =
            TestEntries.createBytes(1, Integer.getInteger("snapshotBytes", 6 << 20));
    private static final long MAX_BACKLOG_BYTES = 128 << 20;

    private final BenchmarkNode node;
    private final List<Shard> shards = new ArrayList<>();
    private final Queue<Write> writes = new ArrayDeque<>();
    private final LongArrayList latencyNanos = new LongArrayList();
    private final SplittableRandom random = new SplittableRandom();
    private long measuredBytes;
    private long refusedCount;

    private record Write(long writeId, long arrivalNanos, Shard shard, AppliedEntry applied) {}

    private static final class Shard {
        final EntryGenerator generator = new EntryGenerator(RECORDS_PER_ENTRY);
        final ShardStore store;
        long nextSnapshotNanos;
        long nextTrimNanos = System.nanoTime();

        Shard(ShardStore store, long nextSnapshotNanos) {
            this.store = store;
            this.nextSnapshotNanos = nextSnapshotNanos;
        }
    }

    private WriteBenchmark(BenchmarkNode node) {
        this.node = node;
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            shards.add(new Shard(
                    node.storage.createShard(shard), System.nanoTime() + random.nextLong(SNAPSHOT_INTERVAL_NANOS + 1)));
        }
    }

    /** The only argument is a new directory. */
    public static void main(String[] arguments) throws Exception {
        long startNanos = System.nanoTime() + WARM_UP_NANOS;
        LongArrayList syncNanos = new LongArrayList();
        WriteBenchmark benchmark;
        try (BenchmarkNode node = new BenchmarkNode(Path.of(arguments[0]), nanos -> {
            if (System.nanoTime() >= startNanos) {
                syncNanos.addLong(nanos);
            }
        })) {
            benchmark = new WriteBenchmark(node);
            benchmark.runLoad(startNanos);
        }
        System.out.printf(
                "p50/p99/p99.9/max us: fsync %s durable %s; %d fsyncs/s, %d MB/s, %d refused%n",
                formatPercentiles(syncNanos),
                formatPercentiles(benchmark.latencyNanos),
                syncNanos.size() * 1_000_000_000L / MEASURED_NANOS,
                benchmark.measuredBytes * 1000 / MEASURED_NANOS,
                benchmark.refusedCount);
    }

    static String formatPercentiles(LongArrayList nanos) {
        long[] sorted = nanos.toLongArray();
        Arrays.sort(sorted);
        return Stream.of(0.5, 0.99, 0.999, 1.0)
                .map(share -> Long.toString(sorted[(int) (share * (sorted.length - 1))] / 1000))
                .collect(Collectors.joining("/"));
    }

    private void runLoad(long startNanos) throws InterruptedException {
        long arrivalNanos = System.nanoTime();
        while (arrivalNanos < startNanos + MEASURED_NANOS) {
            for (long nowNanos = System.nanoTime();
                    arrivalNanos <= nowNanos;
                    arrivalNanos += (long) (random.nextExponential() * 1e9 / ENTRIES_PER_SECOND)) {
                if (node.storage.getBacklogBytes() < MAX_BACKLOG_BYTES) {
                    appendEntry(arrivalNanos);
                } else if (arrivalNanos >= startNanos) {
                    refusedCount++;
                }
            }
            node.runIteration(arrivalNanos);
            completeWrites(startNanos);
        }
        while (!writes.isEmpty()) {
            node.runIteration(Long.MAX_VALUE);
            completeWrites(startNanos);
        }
    }

    private void appendEntry(long arrivalNanos) {
        Shard shard = shards.get(random.nextInt(SHARD_COUNT));
        AppliedEntry applied = shard.generator.createNext();
        LogEntry entry = IS_WAL_ONLY
                ? new LogEntry(1, 1, LogEntry.Kind.COMMANDS, applied.entry().data())
                : applied.entry();
        writes.add(new Write(shard.store.appendEntry(entry), arrivalNanos, shard, applied));
    }

    private void completeWrites(long startNanos) {
        long nowNanos = System.nanoTime();
        while (!writes.isEmpty() && writes.element().writeId <= node.storage.getDurableWriteId()) {
            Write write = writes.remove();
            if (write.arrivalNanos >= startNanos) {
                latencyNanos.addLong(nowNanos - write.arrivalNanos);
                measuredBytes += write.applied.entry().data().length;
            }
            if (!IS_WAL_ONLY) {
                applyEntry(write.shard, write.applied, nowNanos);
            }
        }
    }

    private static void applyEntry(Shard shard, AppliedEntry applied, long nowNanos) {
        ShardStore store = shard.store;
        store.appendApplied(applied);
        if (SNAPSHOT_INTERVAL_NANOS > 0 && nowNanos >= shard.nextSnapshotNanos) {
            shard.nextSnapshotNanos += SNAPSHOT_INTERVAL_NANOS;
            store.saveSnapshot(
                    new LogBase(applied.entry().index(), 1, Membership.EMPTY),
                    applied.getEndOffset(),
                    output -> output.write(SNAPSHOT_STATE),
                    () -> {});
        }
        if (nowNanos >= shard.nextTrimNanos) {
            shard.nextTrimNanos += TimeUnit.SECONDS.toNanos(1);
            store.setTrimOffset(store.findRetentionOffset(RETENTION_BYTES));
        }
    }
}
