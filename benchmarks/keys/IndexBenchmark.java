import com.sun.jna.Function;
import com.sun.jna.Platform;
import com.sun.management.ThreadMXBean;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.TimeSource;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.storage.disk.LocalDisk;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.StorageOptions;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.keys.KeyIndexes;
import io.fencelog.storage.keys.KeyLookup;
import io.fencelog.storage.keys.KeyRun;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Drives the key indexes of one node as a leader of all shards does, and checks every answer. It changes the key files in
 * DIRECTORY, so that no node can use them afterwards.
 *
 * <pre>
 * IndexBenchmark CLUSTER_YAML DIRECTORY SAMPLE_FILE KEY_MEMORY_MIB KEY_READERS STEP...
 * </pre>
 *
 * A step is {@code idle}, which waits for the background work, or KEYS,CACHE,RATE,SECONDS. KEYS is {@code random} or {@code ordered} to
 * look up and add new keys, {@code expiring} for random ones with a retention of 500,000 keys per shard, {@code absent} only to look random ones up, or {@code stored} to look up the sample. CACHE is {@code warm}, or
 * {@code cold} to evict all files above 4 MiB from the page cache every 100 ms. RATE 0 is a closed loop.
 */
public final class IndexBenchmark {
    private static final int MAX_PENDING_LOOKUPS = 2048;
    private static final int MAX_LOOKUPS_PER_ITERATION = 256;

    /** The new keys of one call, which all belong to one shard. */
    private static final int BATCH_KEYS = 16;

    /** The default {@code snapshotIntervalBytes}, in records of 128 bytes. */
    private static final int SNAPSHOT_INTERVAL_KEYS = 131_072;

    private static final long FIRST_MILLIS = 1_700_000_000_000L;
    private static final long ABSENT_OFFSET = -1;
    private static final int IDLE_MILLIS = 2000;
    private static final int MIN_EVICTED_FILE_BYTES = 4 << 20;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final int RETAINED_KEYS = 500_000;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final Path directory;
    private final StorageThreads threads;
    private final StorageContext context;
    private final KeyIndexes node;
    private final KeyIndex[] indexes;
    private final int[] addedKeyCounts;
    private final List<long[]> sample = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom();
    private final Histogram latencyMicros = new Histogram(2);
    private boolean areKeysExpiring;
    private long startedCount;
    private long finishedCount;
    private volatile boolean isCold;

    private IndexBenchmark(String[] arguments) throws IOException {
        ClusterConfig config = ConfigFile.load(Path.of(arguments[0]));
        directory = Path.of(arguments[1]);
        for (String line : Files.readAllLines(Path.of(arguments[2]))) {
            sample.add(Arrays.stream(line.split(" ")).mapToLong(Long::parseLong).toArray());
        }
        LocalDisk disk = new LocalDisk(directory);
        List<FileName> files = FileName.listFiles(disk);
        threads = new StorageThreads(Integer.parseInt(arguments[4]));
        context = new StorageContext(
                disk,
                StorageOptions.forHeap(1200 << 20).withKeyMemoryBytes(Long.parseLong(arguments[3]) << 20),
                threads.executors,
                TimeSource.SYSTEM,
                FileHeader.of(config.clusterId()),
                1 + files.stream().mapToInt(FileName::getGeneration).max().orElse(0));
        node = new KeyIndexes(context, random.nextLong(), () -> false, () -> Long.MAX_VALUE);
        indexes = new KeyIndex[config.shards()];
        addedKeyCounts = random.ints(indexes.length, 0, SNAPSHOT_INTERVAL_KEYS).toArray();
        long startNanos = System.nanoTime();
        Arrays.setAll(indexes, shard -> recoverIndex(shard, files));
        System.out.printf("open: seconds=%.2f%n", (System.nanoTime() - startNanos) / 1e9);
    }

    public static void main(String[] arguments) throws Exception {
        IndexBenchmark benchmark = new IndexBenchmark(arguments);
        Thread evictor = new Thread(benchmark::evictFilesWhileCold, "evictor");
        evictor.setDaemon(true);
        evictor.start();
        for (String step : Arrays.copyOfRange(arguments, 5, arguments.length)) {
            if (step.equals("idle")) {
                benchmark.waitUntilIdle();
            } else {
                benchmark.runStep(step);
            }
        }
    }

    private KeyIndex recoverIndex(int shard, List<FileName> allFiles) {
        List<FileName> files = allFiles.stream()
                .filter(name -> name.isKeyFile() && name.getShard() == shard)
                .toList();
        KeyIndex index = node.createIndex(new ReplicaId(shard, files.isEmpty() ? 1 : files.get(0).getIncarnation()), files);
        index.recover(files.stream()
                .filter(name -> name.kind() == FileName.Kind.KEYS)
                .mapToLong(KeyRun::getEndOrdinal)
                .max()
                .orElse(0));
        index.finishReplay();
        return index;
    }

    private void runTick() {
        node.tick(context.time.getMonotonicMillis());
        context.deleter.tick();
        context.scheduler.tick();
    }

    private void waitUntilIdle() throws Exception {
        long startMillis = context.time.getMonotonicMillis();
        long activeMillis = startMillis;
        for (long bytes = -1; context.time.getMonotonicMillis() < activeMillis + IDLE_MILLIS; ) {
            long endMillis = context.time.getMonotonicMillis() + 100;
            threads.runUntil(() -> context.time.getMonotonicMillis() >= endMillis, this::runTick);
            Map<String, Long> counters = readCounters();
            long newBytes = Stream.of("snapshot-writer rchar", "snapshot-writer wchar", "reader rchar")
                    .mapToLong(name -> counters.getOrDefault(name, 0L))
                    .sum();
            activeMillis = newBytes == bytes ? activeMillis : endMillis;
            bytes = newBytes;
        }
        System.gc();
        List<KeyIndex.Usage> usages = Arrays.stream(indexes).map(KeyIndex::getUsage).toList();
        System.out.printf(
                "idle: seconds=%.1f runs=%d diskMB=%d indexMemoryMB=%.1f processHeapMB=%.1f%n",
                (activeMillis - startMillis) / 1e3,
                usages.stream().mapToInt(KeyIndex.Usage::runCount).sum(),
                usages.stream().mapToLong(KeyIndex.Usage::diskBytes).sum() / 1_000_000,
                usages.stream().mapToLong(KeyIndex.Usage::memoryBytes).sum() / 1e6,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1e6);
    }

    private void runStep(String step) throws Exception {
        String[] fields = step.split(",");
        areKeysExpiring = fields[0].equals("expiring");
        isCold = fields[1].equals("cold");
        if (isCold) {
            evictFiles();
        }
        double rate = Double.parseDouble(fields[2]);
        long durationNanos = Long.parseLong(fields[3]) * 1_000_000_000;
        startedCount = 0;
        finishedCount = 0;
        latencyMicros.reset();
        Map<String, Long> before = readCounters();
        long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
        long loopNanos = THREADS.getCurrentThreadCpuTime();
        long startNanos = System.nanoTime();
        for (long nowNanos = startNanos; nowNanos - startNanos < durationNanos; nowNanos = System.nanoTime()) {
            long dueCount = rate == 0 ? Long.MAX_VALUE : (long) (rate * (nowNanos - startNanos) / 1e9);
            long endCount = node.getBacklogBytes() > 0 ? startedCount : Math.min(dueCount, finishedCount + MAX_PENDING_LOOKUPS);
            boolean isBehind = endCount > startedCount + MAX_LOOKUPS_PER_ITERATION;
            for (int count = 0; count < MAX_LOOKUPS_PER_ITERATION && startedCount + BATCH_KEYS <= endCount; count += BATCH_KEYS) {
                startBatch(fields[0], rate == 0 ? nowNanos : startNanos + (long) ((startedCount + BATCH_KEYS) * 1e9 / rate));
            }
            node.startSearches();
            threads.runIteration(isBehind ? 0 : 200, this::runTick);
        }
        threads.runUntil(() -> finishedCount == startedCount, this::runTick);
        double keyCount = finishedCount;
        System.out.printf(
                "%s: keys/s=%.0f p50us=%d p99us=%d runs=%d diskMB=%d; per key: loopNs=%.0f loopAllocatedB=%.0f",
                step,
                keyCount * 1e9 / (System.nanoTime() - startNanos),
                latencyMicros.getValueAtPercentile(50),
                latencyMicros.getValueAtPercentile(99),
                Arrays.stream(indexes).mapToInt(index -> index.getUsage().runCount()).sum(),
                Arrays.stream(indexes).mapToLong(index -> index.getUsage().diskBytes()).sum() / 1_000_000,
                (THREADS.getCurrentThreadCpuTime() - loopNanos) / keyCount,
                (THREADS.getCurrentThreadAllocatedBytes() - allocatedBytes) / keyCount);
        Map<String, Double> perKey = new TreeMap<>();
        readCounters().forEach((name, value) -> perKey.put(name, (value - before.getOrDefault(name, 0L)) / keyCount));
        System.out.printf(
                " readerNs=%.0f pageReads=%.3f devicePages=%.3f writerNs=%.0f writtenB=%.0f backgroundReadB=%.0f%n",
                perKey.getOrDefault("key-reader nanos", 0.0),
                perKey.getOrDefault("key-reader syscr", 0.0),
                perKey.getOrDefault("key-reader read_bytes", 0.0) / 4096,
                perKey.getOrDefault("snapshot-writer nanos", 0.0),
                perKey.getOrDefault("snapshot-writer wchar", 0.0),
                perKey.getOrDefault("snapshot-writer rchar", 0.0) + perKey.getOrDefault("reader rchar", 0.0));
        isCold = false;
    }

    private void startBatch(String keys, long dueNanos) {
        if (keys.equals("stored")) {
            for (int count = 0; count < BATCH_KEYS; count++) {
                long[] stored = sample.get(random.nextInt(sample.size()));
                startLookup((int) stored[0], new KeyId(stored[1], stored[2], stored[3]), stored[4], false, dueNanos);
            }
            return;
        }
        int shard = random.nextInt(indexes.length);
        KeyId[] ids = new KeyId[BATCH_KEYS];
        Arrays.setAll(ids, index -> new KeyId(
                keys.equals("ordered") ? System.currentTimeMillis() - random.nextInt(50) : KeyTimes.NO_TIME,
                random.nextLong() >>> 8,
                random.nextLong() >>> 5));
        indexes[shard].prefetchKeys(ids);
        for (KeyId id : ids) {
            startLookup(shard, id, ABSENT_OFFSET, !keys.equals("absent"), dueNanos);
        }
    }

    /** Timing every lookup would take as long as the lookup. */
    private void startLookup(int shard, KeyId id, long expectedOffset, boolean addsKey, long dueNanos) {
        boolean isTimed = startedCount++ % 64 == 63;
        indexes[shard].lookUpKey(id, lookup -> {
            if (expectedOffset == ABSENT_OFFSET
                    ? lookup != KeyLookup.Missing.ABSENT
                    : !(lookup instanceof KeyLookup.Settled settled && settled.offset() == expectedOffset)) {
                throw new IllegalStateException("id=" + id + " has the wrong lookup=" + lookup);
            }
            finishedCount++;
            if (isTimed) {
                latencyMicros.recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1000);
            }
            if (addsKey) {
                addKey(shard, id);
            }
        });
    }

    private void addKey(int shard, KeyId id) {
        KeyIndex index = indexes[shard];
        byte[] payloadHash = new byte[16];
        random.nextBytes(payloadHash);
        KeyLookup.Settled verdict = new KeyLookup.Settled(2L * addedKeyCounts[shard], payloadHash, new byte[1]);
        // Each key of a shard advances its clock by 1 ms.
        long timeMillis = FIRST_MILLIS + addedKeyCounts[shard];
        index.addKey(id, areKeysExpiring ? verdict.withTimes(timeMillis, timeMillis) : verdict);
        if (areKeysExpiring) {
            index.setHorizonMillis(timeMillis - RETAINED_KEYS);
        }
        if (++addedKeyCounts[shard] % SNAPSHOT_INTERVAL_KEYS == 0) {
            long keyCount = index.startFlush();
            index.awaitFlush(keyCount, isFlushed -> index.setSnapshotKeyCount(keyCount));
        }
    }

    private void evictFilesWhileCold() {
        try {
            while (true) {
                Thread.sleep(100);
                if (isCold) {
                    evictFiles();
                }
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private void evictFiles() {
        for (File file : directory.toFile().listFiles()) {
            int descriptor = file.length() > MIN_EVICTED_FILE_BYTES ? invokeFunction("open", file.getPath(), 0) : -1;
            if (descriptor >= 0) {
                invokeFunction("posix_fadvise", descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
                invokeFunction("close", descriptor);
            }
        }
    }

    private static int invokeFunction(String name, Object... arguments) {
        return Function.getFunction(Platform.C_LIBRARY_NAME, name).invokeInt(arguments);
    }

    /** Returns the kernel's I/O counters and processor time, summed by thread name. */
    private static Map<String, Long> readCounters() throws IOException {
        Map<String, Long> counters = new TreeMap<>();
        try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
            for (Path task : tasks.collect(Collectors.toList())) {
                try {
                    String thread = Files.readString(task.resolve("comm")).strip();
                    for (String line : Files.readAllLines(task.resolve("io"))) {
                        String[] fields = line.split(": ");
                        counters.merge(thread + " " + fields[0], Long.parseLong(fields[1]), Long::sum);
                    }
                    String nanos = Files.readString(task.resolve("schedstat")).split(" ")[0];
                    counters.merge(thread + " nanos", Long.parseLong(nanos), Long::sum);
                } catch (IOException expected) {
                    // A compiler thread has ended.
                }
            }
        }
        return counters;
    }
}
