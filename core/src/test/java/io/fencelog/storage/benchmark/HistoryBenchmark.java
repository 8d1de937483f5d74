package io.fencelog.storage.benchmark;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.raft.LogBase;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.segment.ExportedHistory;
import io.fencelog.storage.segment.HistoryGap;
import io.fencelog.storage.snapshot.SnapshotPin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.LongArrayList;

/** Times lookups in one shard's history, its transfer to another directory, and start-up. See benchmarks/storage.sh. */
public final class HistoryBenchmark {
    private static final long HISTORY_BYTES = Long.getLong("historyBytes", 2_000_000_000L);
    private static final int RECORDS_PER_ENTRY = Integer.getInteger("records", 1);
    private static final int CHUNK_BYTES = Integer.getInteger("chunkBytes", 256 << 10);
    private static final int MAX_BACKLOG_BYTES = 8 << 20;

    private HistoryBenchmark() {}

    /** The only argument is a directory. If it exists, only its start-up is timed. */
    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        if (Files.exists(directory)) {
            timeStartUp(directory);
            return;
        }
        try (BenchmarkNode receiver = new BenchmarkNode(directory, nanos -> {});
                BenchmarkNode donor = new BenchmarkNode(directory.resolve("donor"), nanos -> {})) {
            EntryGenerator generator = new EntryGenerator(RECORDS_PER_ENTRY);
            ShardStore source = donor.storage.createShard(0);
            writeHistory(donor, source, generator);
            timeLookups(donor, source, generator);
            timeTransfer(donor, source, receiver);
        }
    }

    private static void timeStartUp(Path directory) throws IOException {
        long startNanos = System.nanoTime();
        try (BenchmarkNode node = new BenchmarkNode(directory, nanos -> {})) {
            long openMillis = getMillisSince(startNanos);
            AtomicLong replayedCount = new AtomicLong();
            for (ShardStore store : node.storage.getShards().values()) {
                store.recover((base, state) -> {}, entry -> replayedCount.incrementAndGet());
            }
            System.out.printf(
                    "open %d ms; with replay of %d entries on one thread %d ms%n",
                    openMillis, replayedCount.get(), getMillisSince(startNanos));
        }
    }

    private static void writeHistory(BenchmarkNode node, ShardStore store, EntryGenerator generator)
            throws InterruptedException {
        for (long bytes = 0; bytes < HISTORY_BYTES; ) {
            AppliedEntry applied = generator.createNext();
            store.appendApplied(applied);
            bytes += applied.entry().data().length;
            while (node.storage.getBacklogBytes() > MAX_BACKLOG_BYTES) {
                node.runIteration(Long.MAX_VALUE);
            }
        }
        AppliedEntry last = generator.createNext();
        store.appendApplied(last);
        node.awaitCallback(callback -> store.saveSnapshot(
                new LogBase(last.entry().index(), 1, Membership.EMPTY), last.getEndOffset(), output -> {}, callback));
    }

    private static void timeLookups(BenchmarkNode node, ShardStore store, EntryGenerator generator)
            throws InterruptedException {
        LongArrayList nanos = new LongArrayList();
        for (long index : new SplittableRandom()
                .longs(2000, 1, store.getSnapshot().index())
                .toArray()) {
            long startNanos = System.nanoTime();
            List<AppliedEntry> found = node.awaitResult(callback -> store.readBySequence(
                    EntryGenerator.getSession(index), generator.getFirstSequence(index), 1, callback));
            nanos.addLong(System.nanoTime() - startNanos);
            if (found.size() != 1 || found.get(0).entry().index() != index) {
                throw new AssertionError("the lookup of index=" + index + " returned " + found);
            }
        }
        System.out.println("lookup by sequence, p50/p99/p99.9/max us: " + WriteBenchmark.formatPercentiles(nanos));
    }

    private static void timeTransfer(BenchmarkNode donor, ShardStore source, BenchmarkNode receiver)
            throws InterruptedException {
        ShardStore target = receiver.storage.createShard(0);
        try (SnapshotPin pin = source.pinSnapshot()) {
            byte[] file = donor.awaitResult(callback -> pin.read(0, CHUNK_BYTES, callback));
            target.receiveSnapshot(0, file, () -> {});
        }
        receiver.<Boolean>awaitResult(callback -> target.loadReceivedSnapshot((base, state) -> {}, callback));
        target.installReceivedSnapshot();
        long startNanos = System.nanoTime();
        long bytes = 0;
        while (!target.getGaps().isEmpty()) {
            HistoryGap gap = target.getGaps().get(0);
            ExportedHistory exported = donor.awaitResult(callback ->
                    source.exportHistory(gap.fromIndex(), gap.toIndex(), gap.fromOffset(), CHUNK_BYTES, callback));
            byte[] chunk = exported.chunk();
            receiver.awaitCallback(callback -> target.importHistory(chunk, callback));
            bytes += chunk.length;
        }
        System.out.printf(
                "transfer of %d MB, one chunk at a time: %d ms%n", bytes / 1_000_000, getMillisSince(startNanos));
    }

    private static long getMillisSince(long startNanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
