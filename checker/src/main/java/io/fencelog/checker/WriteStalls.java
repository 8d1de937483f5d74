package io.fencelog.checker;

import static io.fencelog.checker.FaultTimeline.toMillis;

import io.fencelog.checker.history.Answer;
import io.fencelog.checker.history.Event;
import java.util.BitSet;

/** Finds the intervals in which one shard had pending writes and committed none. It keeps three bits for each millisecond. */
final class WriteStalls {
    private static final int MAX_STALL_MILLIS = 5000;
    private static final int CLIENT_TIMEOUT_MILLIS = 2000;

    /** Extends each write's interval, so that a never verdict and the resend after it count as one stall. */
    private static final int RESEND_MILLIS = 20;

    private final BitSet pendingMillis = new BitSet();
    private final BitSet commitMillis = new BitSet();

    /** When the writes were sent that committed within {@link #CLIENT_TIMEOUT_MILLIS}. */
    private final BitSet timelySendMillis = new BitSet();

    void addWrite(Event.Write write) {
        pendingMillis.set(toMillis(write.invokeMicros()), toMillis(write.completeMicros()) + RESEND_MILLIS);
        if (write.answer().state() == Answer.State.COMMITTED) {
            commitMillis.set(toMillis(write.completeMicros()));
            if (toMillis(write.completeMicros() - write.invokeMicros()) <= CLIENT_TIMEOUT_MILLIS) {
                timelySendMillis.set(toMillis(write.invokeMicros()));
            }
        }
    }

    /** A write that has timed out still waits during the Resolve that permits its resend. */
    void addResolve(Event.Resolve resolve) {
        if (resolve.answer().state() == Answer.State.NEVER) {
            pendingMillis.set(toMillis(resolve.invokeMicros()), toMillis(resolve.completeMicros()) + RESEND_MILLIS);
        }
    }

    /** Reports each interval of over 5 s with a majority, pending writes and no commit, and returns the milliseconds of the longest of any length. Runs after every write is added. */
    int checkStalls(Event.ShardStart start, FaultTimeline faults, Violations violations) {
        // An impaired leader can commit continuously, but so late that every client has timed out.
        BitSet lateMillis = faults.getCertainImpairment();
        lateMillis.and(pendingMillis);
        lateMillis.andNot(timelySendMillis);
        reportStalls(start, faults, violations, lateMillis, "none within " + CLIENT_TIMEOUT_MILLIS + " ms");

        BitSet stalledMillis = (BitSet) pendingMillis.clone();
        stalledMillis.andNot(commitMillis);
        return reportStalls(start, faults, violations, stalledMillis, "none");
    }

    private int reportStalls(
            Event.ShardStart start,
            FaultTimeline faults,
            Violations violations,
            BitSet stalledMillis,
            String acknowledgedWrites) {
        int maxDurationMillis = 0;
        stalledMillis.andNot(faults.getPossibleOutage(start.nodeIds()));
        int fromMillis = stalledMillis.nextSetBit(0);
        while (fromMillis >= 0) {
            int endMillis = stalledMillis.nextClearBit(fromMillis);
            int durationMillis = endMillis - fromMillis - (pendingMillis.get(endMillis) ? 0 : RESEND_MILLIS);
            maxDurationMillis = Math.max(maxDurationMillis, durationMillis);
            if (durationMillis > MAX_STALL_MILLIS) {
                violations.add(
                        Promise.WRITE_AVAILABILITY,
                        "shard=%d had a majority and pending writes, but acknowledged %s for %d ms from %d ms; the limit is %d ms"
                                .formatted(
                                        start.shard(),
                                        acknowledgedWrites,
                                        durationMillis,
                                        fromMillis,
                                        MAX_STALL_MILLIS));
            }
            fromMillis = stalledMillis.nextSetBit(endMillis);
        }
        return maxDurationMillis;
    }
}
