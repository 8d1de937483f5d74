package io.fencelog.harness.bench.context;

import io.fencelog.api.RequestId;
import io.fencelog.api.internal.Futures;
import io.fencelog.harness.bench.workload.Transfer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The counters and latencies of one run. Counters include the warm-up unless they say otherwise. Thread-safe. */
public final class Measurements {
    private static final long SLOW_COMMIT_MICROS = 2_000_000;

    /** Every scheduled transfer; the timeline takes it once a second. */
    public final LatencyRecorder timelineLatency = new LatencyRecorder();

    /** Every sampled credit; the timeline takes it once a second. */
    public final LatencyRecorder timelineCreditLag = new LatencyRecorder();

    // The operations whose intended send time is after the warm-up.
    public final LatencyRecorder commitLatency = new LatencyRecorder();
    public final LatencyRecorder creditLag = new LatencyRecorder();
    public final LatencyRecorder readLatency = new LatencyRecorder();
    public final LatencyRecorder resolveLatency = new LatencyRecorder();
    public final LatencyRecorder subscriberLag = new LatencyRecorder();
    public final LatencyRecorder sendLag = new LatencyRecorder();
    public final LatencyRecorder clientWait = new LatencyRecorder();
    public final LatencyRecorder roundTrip = new LatencyRecorder();
    public final LongAdder slowCommitCount = new LongAdder();
    public final List<ShardWaits> shardWaits;

    /** The commits that were acknowledged between the warm-up and the end of the load. */
    public final LongAdder measuredCommitCount = new LongAdder();

    public final LongAdder commitCount = new LongAdder();
    public final LongAdder neverCount = new LongAdder();
    public final LongAdder refusedCount = new LongAdder();
    public final LongAdder unsentCount = new LongAdder();
    public final LongAdder failedReadCount = new LongAdder();
    public final LongAdder failedResolveCount = new LongAdder();
    public final LongAdder trimmedSubscriptionCount = new LongAdder();
    public final LongAdder clientRestartCount = new LongAdder();
    /** The sampled transfers whose credit no client has seen yet. */
    public final LongAdder awaitedCreditCount = new LongAdder();

    public final AtomicLong maxUncreditedCount = new AtomicLong();

    // The longest loop iterations after the warm-up.
    public final AtomicLong maxClientIterationNanos = new AtomicLong();
    public final AtomicLong maxNodeIterationMillis = new AtomicLong();

    private final RunClock clock;
    private final Map<RequestId, Long> sampledSendMicros = new ConcurrentHashMap<>();
    private final AtomicReference<@Nullable String> firstError = new AtomicReference<>();

    Measurements(RunClock clock, int shardCount) {
        this.clock = clock;
        shardWaits = Stream.generate(ShardWaits::new).limit(shardCount).toList();
    }

    public void recordCommit(int shard, long intendedMicros) {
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
            shardWaits.get(shard).histogram().recordValue(nowMicros - intendedMicros);
            if (nowMicros - intendedMicros > SLOW_COMMIT_MICROS) {
                slowCommitCount.increment();
                shardWaits.get(shard).backlogEndSecond().accumulate(clock.toSecond(nowMicros));
            }
        }
    }

    void recordSampledSend(RequestId id) {
        sampledSendMicros.put(id, clock.getMicros());
    }

    /** Splits the wait of an append that has just ended at its last transmission, if it was sampled. */
    public void recordStages(RequestId id, Transfer transfer, long invokeMicros) {
        Long sendMicros = sampledSendMicros.remove(id);
        // A repetition through another transport has the same ID, and may have been sent earlier.
        if (sendMicros != null
                && sendMicros >= invokeMicros
                && clock.isMeasured(Transfer.readIntendedMicros(transfer.payload()))) {
            clientWait.recordMicros(sendMicros - invokeMicros);
            roundTrip.recordMicros(clock.getMicros() - sendMicros);
        }
    }

    public void recordCredit(long intendedMicros) {
        if (intendedMicros != Transfer.UNSCHEDULED) {
            timelineCreditLag.recordMicros(clock.getMicros() - intendedMicros);
            recordSince(creditLag, intendedMicros);
        }
    }

    public void recordRefusal(int shard, long intendedMicros) {
        refusedCount.increment();
        if (clock.isMeasured(intendedMicros)) {
            shardWaits.get(shard).refusedCount().increment();
        }
    }

    /** Records the time since {@code intendedMicros}, unless that is in the warm-up. */
    public void recordSince(LatencyRecorder recorder, long intendedMicros) {
        if (clock.isMeasured(intendedMicros)) {
            recorder.recordMicros(clock.getMicros() - intendedMicros);
        }
    }

    /** Returns the durations of the whole run. Called once, after it. */
    public Map<LatencyKind, Histogram> takeHistograms() {
        return Map.of(
                LatencyKind.COMMIT, commitLatency.takeHistogram(),
                LatencyKind.CREDIT_LAG, creditLag.takeHistogram(),
                LatencyKind.READ, readLatency.takeHistogram(),
                LatencyKind.RESOLVE, resolveLatency.takeHistogram(),
                LatencyKind.SUBSCRIBER_LAG, subscriberLag.takeHistogram(),
                LatencyKind.SEND_LAG, sendLag.takeHistogram(),
                LatencyKind.CLIENT_WAIT, clientWait.takeHistogram(),
                LatencyKind.ROUND_TRIP, roundTrip.takeHistogram());
    }

    public void recordError(Throwable failure) {
        if (firstError.get() == null) {
            firstError.compareAndSet(null, Futures.unwrapFailure(failure).toString());
        }
    }

    @Nullable
    public String getFirstError() {
        return firstError.get();
    }
}
