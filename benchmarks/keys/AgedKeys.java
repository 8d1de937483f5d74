import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.KeyCursor;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.TimeSource;
import io.fencelog.raft.LogBase;
import io.fencelog.replica.state.KeyState;
import io.fencelog.replica.state.ShardState;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.storage.DiskStorage;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.disk.LocalDisk;
import io.fencelog.storage.file.StorageOptions;
import io.fencelog.storage.keys.KeyChunk;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Adds the key runs of an old cluster to one node of a stopped ledger cluster that has no keys yet. The keys depend only on the
 * shard and the arguments, so all nodes get the same ones. They have no records.
 *
 * <pre>
 * AgedKeys CLUSTER_YAML NODE_ID KEYS_PER_SHARD random|ordered SAMPLE_FILE
 * </pre>
 */
public final class AgedKeys {
    /** The ID, the ordinal, the offset, a payload digest and a ledger result of one byte. */
    private static final int ENTRY_BYTES = 53;

    private static final int CHUNK_KEY_COUNT = 32_768;
    private static final int SAMPLE_INTERVAL = 10_000;
    private static final long HIGH_BITS_LIMIT = 1L << 56;
    private static final long FIRST_TIME_MILLIS = 1_600_000_000_000L;

    /** The size from which a run of ordered keys is not merged in 0.5.0. */
    private static final long MAX_ORDERED_RUN_KEY_COUNT = 4_000_000;

    private final StorageThreads threads = new StorageThreads(1);
    private final List<String> sample = new ArrayList<>();
    private final DiskStorage storage;
    private final int shardCount;
    private final boolean isOrdered;
    private ShardState state;
    private LogBase base;

    private AgedKeys(ClusterConfig config, NodeConfig node, boolean isOrdered) throws IOException {
        this.isOrdered = isOrdered;
        shardCount = config.shards();
        storage = DiskStorage.open(
                new LocalDisk(node.dataDirectory()),
                config.clusterId(),
                node.id(),
                StorageOptions.forHeap(1200 << 20),
                threads.executors,
                TimeSource.SYSTEM);
    }

    public static void main(String[] arguments) throws Exception {
        ClusterConfig config = ConfigFile.load(Path.of(arguments[0]));
        NodeConfig node = config.nodes().stream()
                .filter(candidate -> candidate.id() == Integer.parseInt(arguments[1]))
                .findFirst()
                .orElseThrow();
        AgedKeys tool = new AgedKeys(config, node, arguments[3].equals("ordered"));
        long startNanos = System.nanoTime();
        long keyCount = tool.addKeys(Long.parseLong(arguments[2]));
        Files.write(Path.of(arguments[4]), tool.sample);
        System.out.printf("node=%d stored %d keys in %.1f s%n", node.id(), keyCount, (System.nanoTime() - startNanos) / 1e9);
    }

    /** The metadata shard and the later shards stay unrecovered, so no tick may run. */
    private long addKeys(long keysPerShard) throws Exception {
        long keyCount = 0;
        for (Map.Entry<Integer, ShardStore> replica : storage.getShards().entrySet()) {
            if (replica.getKey() != ClusterMetadata.METADATA_SHARD) {
                recoverState(replica.getKey(), replica.getValue());
                importRuns(replica.getKey(), replica.getValue(), keysPerShard);
                saveSnapshot(replica.getValue(), keysPerShard);
                keyCount += keysPerShard;
            }
        }
        storage.close();
        return keyCount;
    }

    private void recoverState(int shard, ShardStore store) throws IOException {
        LedgerStateMachine machine = new LedgerStateMachine();
        machine.initialize(shard, shardCount);
        state = new ShardState(shard, shardCount, machine);
        base = LogBase.EMPTY;
        List<LogEntry> tail = store.recover(
                        (snapshotBase, input) -> {
                            base = snapshotBase;
                            state = ShardState.restore(shard, shardCount, machine, input);
                        },
                        applied -> applyEntry(applied.entry()))
                .tail();
        if (state.getKeys().getCount() > 0) {
            throw new IllegalStateException("shard=" + shard + " already has keys");
        }
        store.getKeyIndex().recover(0);
        store.getKeyIndex().finishReplay();
        // Only a format with keys stores their count. The founding entries raise it, and are committed on every replica.
        for (int position = 0; !state.hasKeys(); position++) {
            store.appendApplied(applyEntry(tail.get(position)));
        }
    }

    private AppliedEntry applyEntry(LogEntry entry) {
        Membership membership = entry.kind() == LogEntry.Kind.MEMBERSHIP ? Membership.decode(entry.data()) : base.membership();
        base = new LogBase(entry.index(), entry.term(), membership);
        return state.apply(entry, null);
    }

    /** Writes the runs that merges would have left: up to six of each size, and each size a seventh of the previous one. */
    private void importRuns(int shard, ShardStore store, long keyCount) throws InterruptedException {
        SplittableRandom random = new SplittableRandom(shard);
        long flushKeyCount = random.nextInt(6000, 16_000);
        store.getKeyIndex().skipTo(keyCount);
        for (long fromOrdinal = 0; fromOrdinal < keyCount; ) {
            long limit = Math.min(keyCount - fromOrdinal, isOrdered ? MAX_ORDERED_RUN_KEY_COUNT : Long.MAX_VALUE);
            long runKeyCount = Math.min(flushKeyCount, limit);
            while (7 * runKeyCount <= limit) {
                runKeyCount *= 7;
            }
            importRun(shard, store, fromOrdinal, fromOrdinal + runKeyCount, random);
            fromOrdinal += runKeyCount;
        }
    }

    /** Draws uniform IDs in ascending order, by their exponential gaps. The next chunk is drawn while one is written. */
    private void importRun(int shard, ShardStore store, long fromOrdinal, long endOrdinal, SplittableRandom random)
            throws InterruptedException {
        CompletableFuture<Boolean> written = CompletableFuture.completedFuture(true);
        KeyId id = KeyId.MIN;
        for (long ordinal = fromOrdinal; ordinal < endOrdinal; ) {
            KeyCursor start = new KeyCursor(fromOrdinal, endOrdinal, id);
            ByteBuffer entries = LittleEndian.wrap(new byte[ENTRY_BYTES * (int) Math.min(CHUNK_KEY_COUNT, endOrdinal - ordinal)]);
            for (; entries.hasRemaining(); ordinal++) {
                double gapShare = -Math.expm1(-random.nextExponential() / (endOrdinal - ordinal));
                id = isOrdered
                        ? new KeyId(FIRST_TIME_MILLIS + ordinal, random.nextLong(HIGH_BITS_LIMIT), random.nextLong() >>> 5)
                        : new KeyId(
                                KeyTimes.NO_TIME,
                                id.highBits() + 1 + (long) (gapShare * (HIGH_BITS_LIMIT - id.highBits())),
                                random.nextLong() >>> 5);
                putEntry(entries, id, ordinal, random);
                if (ordinal % SAMPLE_INTERVAL == 0) {
                    sample.add(shard + " " + id.timeMillis() + " " + id.highBits() + " " + id.lowBits() + " " + ordinal);
                }
            }
            byte[] chunk = new KeyChunk(start, id, ordinal == endOrdinal, 0, entries.array()).encode();
            awaitSuccess(written);
            written = new CompletableFuture<>();
            store.getKeyIndex().getTransfer().importChunk(chunk, written::complete);
        }
        awaitSuccess(written);
    }

    /** The offset equals the ordinal. */
    private static void putEntry(ByteBuffer entries, KeyId id, long ordinal, SplittableRandom random) {
        putInt48(entries, id.timeMillis()).putLong(id.highBits()).putLong(id.lowBits());
        putInt48(putInt48(putInt48(entries, ordinal), ordinal), random.nextLong());
        entries.putShort((short) (0x8000 | 11)).putLong(random.nextLong()).putShort((short) 0).put((byte) 0);
    }

    private static ByteBuffer putInt48(ByteBuffer output, long value) {
        return output.putInt((int) value).putShort((short) (value >> Integer.SIZE));
    }

    private void saveSnapshot(ShardStore store, long keyCount) throws Exception {
        Field count = KeyState.class.getDeclaredField("count");
        count.setAccessible(true);
        count.setLong(state.getKeys(), keyCount);
        CompletableFuture<Boolean> saved = new CompletableFuture<>();
        store.saveSnapshot(base, state.getEndOffset(), state.snapshot(), () -> saved.complete(store.getSnapshot() != null));
        awaitSuccess(saved);
    }

    private void awaitSuccess(CompletableFuture<Boolean> result) throws InterruptedException {
        threads.runUntil(result::isDone, storage::flush);
        if (!result.join()) {
            throw new IllegalStateException("cannot write the keys; check the free space");
        }
    }
}
