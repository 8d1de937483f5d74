package io.fencelog.replica.core;

import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;

/** Receives the events that a node counts. Called on the event loop, so no method may block. */
public interface ReplicaMetrics {
    /** Adds {@code amount} to the counter of {@code event}. */
    void count(Event event, long amount);

    default void countNeverVerdicts(Reply reply) {
        if (reply instanceof Reply.Verdicts verdicts) {
            for (RecordVerdict verdict : verdicts.verdicts()) {
                if (verdict.status() == RecordVerdict.Status.NEVER) {
                    count(Event.NEVER_VERDICTS, 1);
                }
            }
        }
    }

    /** Records the time from a leader's proposal of one entry to its application. */
    void recordCommitLatency(long nanos);

    /** Starts a timer if {@code request}, which may be invalid, is one of the sampled appends. */
    default StageTimer startTimer(Request request) {
        return StageTimer.NONE;
    }

    /** What is counted. */
    enum Event {
        /** This node won an election that no leadership transfer started. */
        ELECTIONS,
        /** This node became leader through a transfer. */
        LEADER_TRANSFERS,
        COMMITTED_RECORDS,
        NEVER_VERDICTS,
        REFUSED_CALLS,
        FORWARDED_CALLS,
        TRUNCATED_ENTRIES,
        REJOINS,
        PEER_RECOVERIES,
        SNAPSHOTS_SAVED,
        SNAPSHOTS_INSTALLED,
        EXPIRED_PINS,
        CATCH_UP_BYTES,
        /** Missing records that were trimmed before this node could fetch them. */
        CATCH_UP_COMPACTED_RECORDS
    }
}
