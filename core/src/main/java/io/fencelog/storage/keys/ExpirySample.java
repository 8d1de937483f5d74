package io.fencelog.storage.keys;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Evenly spaced samples of the {@linkplain KeyEntries#getExpiryMillis expiries} of a run's entries, in constant memory. */
final class ExpirySample {
    private static final int MAX_SAMPLES = 1024;
    private static final int QUANTILE_COUNT = 64;

    private final long[] samples = new long[MAX_SAMPLES];
    private int sampleCount;
    private long entryCount;

    /** A power of two. */
    private long stride = 1;

    void addExpiry(long expiryMillis) {
        if ((entryCount++ & (stride - 1)) != 0) {
            return;
        }
        samples[sampleCount++] = expiryMillis;
        if (sampleCount == MAX_SAMPLES) {
            sampleCount /= 2;
            stride *= 2;
            for (int index = 0; index < sampleCount; index++) {
                samples[index] = samples[2 * index];
            }
        }
    }

    /** Returns the highest expiry of each of 64 equal parts, in ascending order. There must be a sample. */
    long[] computeQuantiles() {
        long[] sorted = Arrays.stream(samples, 0, sampleCount).sorted().toArray();
        return IntStream.rangeClosed(1, QUANTILE_COUNT)
                .mapToLong(part -> sorted[(part * sampleCount - 1) / QUANTILE_COUNT])
                .toArray();
    }
}
