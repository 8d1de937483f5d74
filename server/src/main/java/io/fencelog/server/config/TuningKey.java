package io.fencelog.server.config;

import io.fencelog.api.Limits;

/** Overrides one component of {@link io.fencelog.replica.core.Tuning} or of the storage options. The keys belong to the {@code tuning} section. */
public enum TuningKey implements NumericKey {
    HEARTBEAT_MILLIS("heartbeatMillis", 5, 10_000),
    FAILURE_TIMEOUT_MILLIS("failureTimeoutMillis", 20, 60_000),
    QUORUM_TIMEOUT_MILLIS("quorumTimeoutMillis", 20, 60_000),
    WARM_UP_MILLIS("warmUpMillis", 0, 3_600_000),
    PROPOSAL_INTERVAL_MILLIS("proposalIntervalMillis", 0, 100),
    MAX_UNCOMMITTED_BYTES("maxUncommittedBytes", 2 << 20, 1L << 40),
    MAX_WAITING_CALLS("maxWaitingCalls", 1, Integer.MAX_VALUE),
    MAX_IN_FLIGHT_BYTES("maxInFlightBytes", 1024, 32 << 20),
    CHUNK_BYTES("chunkBytes", 1024, 512 << 10),
    LOG_CACHE_BYTES("logCacheBytes", 0, 1L << 40),
    MAX_STATE_BYTES("maxStateBytes", 64 << 10, 1L << 44),
    KEY_MEMORY_BYTES("keyMemoryBytes", 64 << 10, 1L << 44);

    private final String key;
    private final long minimum;
    private final long maximum;

    TuningKey(String key, long minimum, long maximum) {
        this.key = key;
        this.minimum = minimum;
        this.maximum = maximum;
    }

    @Override
    public String getKey() {
        return key;
    }

    @Override
    public void checkValue(long value) {
        Limits.checkRange("tuning." + key, value, minimum, maximum);
    }
}
