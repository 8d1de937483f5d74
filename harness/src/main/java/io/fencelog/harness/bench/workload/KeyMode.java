package io.fencelog.harness.bench.workload;

import io.fencelog.protocol.KeyTimes;
import java.util.HexFormat;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys of a workload's transfers. Their last eight digits are a hash of the first component of the client ID
 * prefix, by which a later run recognizes the records as its own.
 */
public enum KeyMode {
    NONE,
    /** UUIDv4. */
    RANDOM,
    /** UUIDv7. */
    ORDERED,
    /** UUIDv4, sent with {@code createdAtMillis}. */
    TIMED;

    /** Returns a new key. It does not depend on the workload's seed, because two runs may have the same. */
    public String createKey(String clientIdPrefix) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        long variantAndRandomBits = (Long.MIN_VALUE | (random.nextLong() >>> 2)) & (-1L << Integer.SIZE);
        UUID key = new UUID(
                (random.nextLong() & ~0xF000L) | 0x4000,
                variantAndRandomBits | Integer.toUnsignedLong(hashOwner(clientIdPrefix)));
        return this == ORDERED ? KeyTimes.createOrderedKey(System.currentTimeMillis(), key) : key.toString();
    }

    public static boolean isOwnKey(@Nullable String key, String clientIdPrefix) {
        return key != null && key.endsWith(HexFormat.of().toHexDigits(hashOwner(clientIdPrefix)));
    }

    private static int hashOwner(String clientIdPrefix) {
        int dotIndex = clientIdPrefix.indexOf('.');
        return (dotIndex < 0 ? clientIdPrefix : clientIdPrefix.substring(0, dotIndex)).hashCode();
    }
}
