package io.fencelog.protocol;

import io.fencelog.api.Limits;
import io.fencelog.api.RequestId;

/**
 * The arithmetic of generations. A cluster starts in generation 0, and each operator action that may discard history
 * starts a later one. The discarded history may contain generations too, so only the wall clock can exceed them.
 *
 * <p>A generation forms the high bits of the counters that must not repeat a discarded value: epochs, the terms of an
 * affected shard, and metadata versions. They all stay below 2^53, which JSON parsers represent exactly.
 */
public final class Generation {
    /** Stands for the current generation, in a trim or a wait for a message. No read or checkpoint accepts it. */
    public static final long UNSPECIFIED = -1;

    public static final long MAX = (1L << 31) - 1;

    /** The lowest generation after 0. The counters of generation 0 predate this class, so they get more bits. */
    public static final long MIN = 1L << 20;

    private static final int COUNTER_BITS = 22;

    /** 2020-01-01T00:00:00Z, from which {@link #MAX} seconds reach the year 2088. */
    private static final long ORIGIN_MILLIS = 1_577_836_800_000L;

    private Generation() {}

    /**
     * Returns a generation above {@code previous} and above the current second. The caller waits for {@link
     * #getWaitMillis} before it uses the result, so that a later action gets a higher one without knowing this one.
     */
    public static long chooseNext(long previous, long wallMillis) {
        long generation = Math.max(Math.max(MIN, previous + 1), ofWallClock(wallMillis) + 1);
        Limits.checkRange("generation from the wall clock", generation, MIN, MAX);
        return generation;
    }

    /** Returns the time from {@code wallMillis} until the next second. */
    public static long getWaitMillis(long wallMillis) {
        return 1000L - Math.floorMod(wallMillis, 1000);
    }

    public static long ofWallClock(long wallMillis) {
        return (wallMillis - ORIGIN_MILLIS) / 1000;
    }

    /** Returns the wall-clock time at which {@code generation} began. */
    public static long getStartMillis(long generation) {
        return ORIGIN_MILLIS + generation * 1000;
    }

    /** Returns the first term or metadata version of {@code generation}. Its first epoch is one higher. */
    public static long getBase(long generation) {
        return generation << COUNTER_BITS;
    }

    /** Returns the epoch that a grant in {@code generation} issues after {@code epoch}. */
    public static long computeNextEpoch(long epoch, long generation) {
        return Math.max(epoch, getBase(generation)) + 1;
    }

    /** Returns the generation of an epoch, a term or a metadata version. */
    public static long of(long counter) {
        long generation = counter >> COUNTER_BITS;
        return generation < MIN ? 0 : generation;
    }

    /** Returns the generation of a request's epoch, or {@link #UNSPECIFIED} if the request has an idempotency key. */
    public static long ofRequest(RequestId id) {
        return KeyId.isKeyEpoch(id.epoch()) ? UNSPECIFIED : of(id.epoch());
    }

    /** Throws {@link IllegalArgumentException} unless a caller's {@code generation} is one. */
    public static void checkRange(long generation) {
        Limits.checkRange("generation", generation, 0, MAX);
    }
}
