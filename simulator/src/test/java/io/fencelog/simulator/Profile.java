package io.fencelog.simulator;

import io.fencelog.replica.core.Tuning;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.StorageOptions;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The sizes and speeds of one simulation.
 *
 * @param zoneCount the nodes are in {@code zone-1}, {@code zone-2} and so on in turn; 0 for no zones
 * @param networkMicros the mean one-way latency
 * @param diskMicros the mean duration of a storage task
 * @param diskOutlierShare the share of storage tasks that take tens of milliseconds instead
 * @param requestIntervalMillis the mean time between two actions of one client
 * @param encodesMessages whether messages pass through the wire codec, which takes more CPU time
 */
record Profile(
        int nodeCount,
        int zoneCount,
        int replicaCount,
        int shardCount,
        Tuning tuning,
        StorageOptions storageOptions,
        long snapshotIntervalBytes,
        int networkMicros,
        int diskMicros,
        double diskOutlierShare,
        int clientCount,
        int requestIntervalMillis,
        int maxMemoBytes,
        boolean encodesMessages) {
    private static final Tuning DEFAULT_TUNING = Tuning.forHeap(1 << 30);

    /** Sizes at which a few hundred small writes roll, recycle, seal and scrub files. */
    private static final StorageOptions SMALL_FILES =
            new StorageOptions(64 << 10, 128 << 10, 16 << 10, 512, 8 << 10, 256 << 10, 16 << 10, 8 << 10, 1);

    private static final List<Integer> REPLICA_COUNTS = List.of(1, 2, 3, 3, 3, 3, 3, 3, 3, 4, 5, 5, 5, 5, 5, 5);

    static Profile draw(RandomGenerator random) {
        int replicaCount = REPLICA_COUNTS.get(random.nextInt(REPLICA_COUNTS.size()));
        int nodeCount = replicaCount + (random.nextInt(4) == 0 ? random.nextInt(1, 3) : 0);
        Tuning tuning = createTuning(
                drawSize(random, 200, 5000),
                // As in local clusters, only the largest layouts pace their proposals.
                nodeCount > replicaCount + 1 ? 10 : 0,
                drawSize(random, 4096, 1 << 20),
                drawSize(random, 32, 2000),
                drawSize(random, 512, 64 << 10),
                drawSize(random, 128, 8192),
                drawSize(random, 1024, 1 << 20));
        return new Profile(
                nodeCount,
                0,
                replicaCount,
                drawSize(random, 1, 5),
                tuning,
                drawStorageOptions(random),
                drawSize(random, 1024, 64 << 10),
                drawSize(random, 50, 5000),
                drawSize(random, 100, 5000),
                random.nextBoolean() ? 0 : random.nextDouble(0.04),
                random.nextInt(1, 4),
                drawSize(random, 15, 150),
                drawSize(random, 1, 1000),
                random.nextInt(10) == 0);
    }

    /** Returns five nodes whose chunks and log caches hold about as many seconds of load as those of a real cluster. */
    static Profile drawForChaos(RandomGenerator random) {
        Tuning tuning = createTuning(
                DEFAULT_TUNING.warmUpMillis(),
                0,
                DEFAULT_TUNING.maxUncommittedBytes(),
                DEFAULT_TUNING.maxWaitingCalls(),
                256 << 10,
                drawSize(random, 2048, 32 << 10),
                drawSize(random, 32 << 10, 256 << 10));
        return new Profile(5, 0, 5, 2, tuning, SMALL_FILES, 32 << 10, 200, 500, 0, 1, 100, 20, false);
    }

    /** Returns five nodes with five replicas per shard, small files and a small log cache. */
    static Profile createFixed(int shardCount) {
        return createFixed(shardCount, 16 << 20, 100_000, 0);
    }

    static Profile createFixed(
            int shardCount, long maxUncommittedBytes, int maxWaitingCalls, int proposalIntervalMillis) {
        Tuning tuning = createTuning(
                DEFAULT_TUNING.warmUpMillis(),
                proposalIntervalMillis,
                maxUncommittedBytes,
                maxWaitingCalls,
                16 << 10,
                1024,
                (32L << 10) * shardCount);
        return new Profile(5, 0, 5, shardCount, tuning, SMALL_FILES, 8192, 200, 500, 0, 2, 20, 200, true);
    }

    /** Returns five nodes with the production limits, which a backlog does not reach before flow control acts. */
    static Profile createForBacklogs(int shardCount) {
        StorageOptions files = StorageOptions.forHeap(64 << 20);
        return new Profile(5, 0, 5, shardCount, DEFAULT_TUNING, files, 16 << 20, 200, 500, 0, 2, 20, 200, false);
    }

    Profile withNodes(int nodeCount, int replicaCount) {
        return copy(nodeCount, replicaCount, tuning, storageOptions);
    }

    Profile withZones(int zoneCount) {
        return copy(nodeCount, zoneCount, replicaCount, tuning, storageOptions);
    }

    String getZone(int nodeId) {
        return zoneCount == 0 ? "" : "zone-" + ((nodeId - 1) % zoneCount + 1);
    }

    Profile withStorageOptions(StorageOptions options) {
        return copy(nodeCount, replicaCount, tuning, options);
    }

    Profile withLogCacheBytes(long logCacheBytes) {
        Tuning changed = createTuning(
                tuning.warmUpMillis(),
                tuning.proposalIntervalMillis(),
                tuning.maxUncommittedBytes(),
                tuning.maxWaitingCalls(),
                tuning.maxInFlightBytes(),
                tuning.chunkBytes(),
                logCacheBytes);
        return copy(nodeCount, replicaCount, changed, storageOptions);
    }

    Profile withMaxUncommittedBytes(long maxUncommittedBytes) {
        Tuning changed = createTuning(
                tuning.warmUpMillis(),
                tuning.proposalIntervalMillis(),
                maxUncommittedBytes,
                tuning.maxWaitingCalls(),
                tuning.maxInFlightBytes(),
                tuning.chunkBytes(),
                tuning.logCacheBytes());
        return copy(nodeCount, replicaCount, changed, storageOptions);
    }

    Profile withWarmUpMillis(int warmUpMillis) {
        Tuning changed = createTuning(
                warmUpMillis,
                tuning.proposalIntervalMillis(),
                tuning.maxUncommittedBytes(),
                tuning.maxWaitingCalls(),
                tuning.maxInFlightBytes(),
                tuning.chunkBytes(),
                tuning.logCacheBytes());
        return copy(nodeCount, replicaCount, changed, storageOptions);
    }

    Profile withTimeouts(int failureTimeoutMillis, int quorumTimeoutMillis) {
        Tuning changed = new Tuning(
                tuning.heartbeatMillis(),
                failureTimeoutMillis,
                quorumTimeoutMillis,
                tuning.warmUpMillis(),
                tuning.proposalIntervalMillis(),
                tuning.maxUncommittedBytes(),
                tuning.maxWaitingCalls(),
                tuning.maxInFlightBytes(),
                tuning.chunkBytes(),
                tuning.logCacheBytes(),
                tuning.maxStateBytes(),
                tuning.heapBytes());
        return copy(nodeCount, replicaCount, changed, storageOptions);
    }

    Profile withMaxStateBytes(long maxStateBytes) {
        Tuning changed = new Tuning(
                tuning.heartbeatMillis(),
                tuning.failureTimeoutMillis(),
                tuning.quorumTimeoutMillis(),
                tuning.warmUpMillis(),
                tuning.proposalIntervalMillis(),
                tuning.maxUncommittedBytes(),
                tuning.maxWaitingCalls(),
                tuning.maxInFlightBytes(),
                tuning.chunkBytes(),
                tuning.logCacheBytes(),
                maxStateBytes,
                tuning.heapBytes());
        return copy(nodeCount, replicaCount, changed, storageOptions);
    }

    private Profile copy(int nodeCount, int replicaCount, Tuning tuning, StorageOptions storageOptions) {
        return copy(nodeCount, zoneCount, replicaCount, tuning, storageOptions);
    }

    private Profile copy(int nodeCount, int zoneCount, int replicaCount, Tuning tuning, StorageOptions storageOptions) {
        return new Profile(
                nodeCount,
                zoneCount,
                replicaCount,
                shardCount,
                tuning,
                storageOptions,
                snapshotIntervalBytes,
                networkMicros,
                diskMicros,
                diskOutlierShare,
                clientCount,
                requestIntervalMillis,
                maxMemoBytes,
                encodesMessages);
    }

    int getToleratedFailures() {
        return (replicaCount - 1) / 2;
    }

    /** Keeps the production timeouts, on which the promise of writes within 5 seconds depends. */
    private static Tuning createTuning(
            int warmUpMillis,
            int proposalIntervalMillis,
            long maxUncommittedBytes,
            int maxWaitingCalls,
            int maxInFlightBytes,
            int chunkBytes,
            long logCacheBytes) {
        return new Tuning(
                DEFAULT_TUNING.heartbeatMillis(),
                DEFAULT_TUNING.failureTimeoutMillis(),
                DEFAULT_TUNING.quorumTimeoutMillis(),
                warmUpMillis,
                proposalIntervalMillis,
                maxUncommittedBytes,
                maxWaitingCalls,
                maxInFlightBytes,
                chunkBytes,
                logCacheBytes,
                DEFAULT_TUNING.maxStateBytes(),
                DEFAULT_TUNING.heapBytes());
    }

    private static StorageOptions drawStorageOptions(RandomGenerator random) {
        int walFileBytes = drawSize(random, 4, 32) * Disk.PAGE_BYTES;
        int segmentBytes = drawSize(random, 1024, 32 << 10);
        return new StorageOptions(
                walFileBytes,
                (long) walFileBytes * random.nextInt(1, 5),
                segmentBytes,
                drawSize(random, 128, 1024),
                random.nextInt(1, 5) * Disk.PAGE_BYTES,
                4L * walFileBytes,
                drawSize(random, 1024, 64 << 10),
                segmentBytes / 2,
                1);
    }

    /** Draws uniformly on a logarithmic scale, so that small sizes are as likely as large ones. */
    private static int drawSize(RandomGenerator random, int minimum, int end) {
        return (int) (minimum * Math.pow((double) end / minimum, random.nextDouble()));
    }
}
