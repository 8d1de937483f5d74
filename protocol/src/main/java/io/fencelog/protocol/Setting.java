package io.fencelog.protocol;

import io.fencelog.api.Limits;
import java.util.Arrays;

/** Cluster-wide configuration that changes without a restart. */
public enum Setting {
    /** The bytes of records that each shard retains; 0 retains all. */
    RETENTION_BYTES("retentionBytes", 0, 0, Long.MAX_VALUE),
    /** The least log bytes between two snapshots of a shard. */
    SNAPSHOT_INTERVAL_BYTES("snapshotIntervalBytes", 16 << 20, 1024, 1L << 40),
    /** The rate at which one node fetches snapshots and segments. */
    CATCH_UP_BYTES_PER_SECOND("catchUpBytesPerSecond", 300 << 20, 1024, 1L << 40),
    /** 1 moves leaders to their preferred nodes; 0 leaves them where they are elected. */
    LEADER_BALANCING("leaderBalancing", 1, 0, 1),
    /** How long an idempotency key that can expire is kept; 0 keeps every key. */
    KEY_RETENTION_MILLIS("idempotencyKeyRetentionMillis", 0, 0, 1L << 45),
    /** 1 requires a time for each new idempotency key, in the key or as {@code createdAtMillis}, so that all of them expire. */
    REQUIRE_KEY_TIME("requireKeyTime", 0, 0, 1),
    /** The latest {@link Command.RecordKeyLoss#lossMillis} despite which absent idempotency keys count as new. */
    ACCEPTED_KEY_LOSS_MILLIS("acceptedKeyLossMillis", 0, 0, 1L << 45);

    private final String key;
    private final long defaultValue;
    private final long minimum;
    private final long maximum;

    Setting(String key, long defaultValue, long minimum, long maximum) {
        this.key = key;
        this.defaultValue = defaultValue;
        this.minimum = minimum;
        this.maximum = maximum;
    }

    /** Returns the setting named {@code key}, or throws {@link IllegalArgumentException} with the valid keys. */
    public static Setting fromKey(String key) {
        return Arrays.stream(values())
                .filter(candidate -> candidate.getKey().equals(key))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("setting=\"%.64s\" is unknown; expected one of %s"
                        .formatted(
                                key.replaceAll("[^ -~]", "?"),
                                Arrays.stream(values()).map(Setting::getKey).toList())));
    }

    public String getKey() {
        return key;
    }

    public long getDefaultValue() {
        return defaultValue;
    }

    /** Throws {@link IllegalArgumentException} if {@code value} is out of range. */
    public void checkValue(long value) {
        Limits.checkRange(key, value, minimum, maximum);
    }
}
