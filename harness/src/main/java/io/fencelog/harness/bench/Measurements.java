package io.fencelog.harness.bench;

import io.fencelog.api.internal.Futures;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The counters and latencies of one run. Counters include the warm-up unless they say otherwise. Thread-safe. */
final class Measurements {
    private static final long SLOW_COMMIT_MICROS = 2_000_000;

    /** Every scheduled transfer; the timeline takes it once a second. */
    final LatencyRecorder timelineLatency = new LatencyRecorder();

    // The operations whose intended send time is after the warm-up.
    final LatencyRecorder commitLatency = new LatencyRecorder();
    final LatencyRecorder creditLag = new LatencyRecorder();
    final LatencyRecorder readLatency = new LatencyRecorder();
    final LatencyRecorder resolveLatency = new LatencyRecorder();
    final LatencyRecorder subscriberLag = new LatencyRecorder();
    final LatencyRecorder sendLag = new LatencyRecorder();
    final LongAdder slowCommitCount = new LongAdder();

    /** The commits that were acknowledged between the warm-up and the end of the load. */
    final LongAdder measuredCommitCount = new LongAdder();

    final LongAdder commitCount = new LongAdder();
    final LongAdder neverCount = new LongAdder();
    final LongAdder refusedCount = new LongAdder();
    final LongAdder unsentCount = new LongAdder();
    final LongAdder failedReadCount = new LongAdder();
    final LongAdder failedResolveCount = new LongAdder();
    final LongAdder trimmedSubscriptionCount = new LongAdder();
    final LongAdder clientRestartCount = new LongAdder();
    /** The sampled transfers whose credit no client has seen yet. */
    final LongAdder awaitedCreditCount = new LongAdder();

    final AtomicLong maxUncreditedCount = new AtomicLong();

    private final RunClock clock;
    private final AtomicReference<@Nullable String> firstError = new AtomicReference<>();

    Measurements(RunClock clock) {
        this.clock = clock;
    }

    void recordCommit(long intendedMicros) {
        commitCount.increment();
        if (intendedMicros == Transfer.UNSCHEDULED) {
            return;
        }
        long nowMicros = clock.getMicros();
        timelineLatency.recordMicros(nowMicros - intendedMicros);
        if (clock.isMeasured(nowMicros)) {
            measuredCommitCount.increment();
        }
        if (clock.isMeasured(intendedMicros)) {
            commitLatency.recordMicros(nowMicros - intendedMicros);
            if (nowMicros - intendedMicros > SLOW_COMMIT_MICROS) {
                slowCommitCount.increment();
            }
        }
    }

    /** Records the time since {@code intendedMicros}, unless that is in the warm-up. */
    void recordSince(LatencyRecorder recorder, long intendedMicros) {
        if (clock.isMeasured(intendedMicros)) {
            recorder.recordMicros(clock.getMicros() - intendedMicros);
        }
    }

    void recordError(Throwable failure) {
        if (firstError.get() == null) {
            firstError.compareAndSet(null, Futures.unwrapFailure(failure).toString());
        }
    }

    @Nullable
    String getFirstError() {
        return firstError.get();
    }
}
