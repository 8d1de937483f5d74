package io.fencelog.raft;

import io.fencelog.protocol.RaftMessage;
import org.jspecify.annotations.Nullable;

/**
 * Detects a leader that commits nothing, from its answers to a recovering replica's probes. The replica's own commit index
 * would also stand still behind a bad link of its own.
 */
final class LeaderStall {
    private static final long TIMEOUT_MILLIS = 1000;

    /** The earliest answer whose last entry is not known to be committed. */
    private RaftMessage.@Nullable ProbeReply pending;

    private long pendingMillis;

    /** Returns whether an entry of {@code leaderId} has stayed uncommitted for the timeout and two round trips. */
    boolean detectStall(PeerProbes probes, int leaderId, long term) {
        RaftMessage.ProbeReply answer = probes.getAnswers().get(leaderId);
        if (answer == null || answer.term() != term || !answer.leaderKnown()) {
            return false;
        }
        long probeMillis = probes.getElapsedMillis() - probes.getAnswerAgeMillis(leaderId);
        if (pending == null || pending.term() != term || answer.commitIndex() >= pending.lastIndex()) {
            pending = answer;
            pendingMillis = probeMillis;
        }
        return probeMillis - pendingMillis >= TIMEOUT_MILLIS + 2 * probes.getRoundTripMillis(leaderId);
    }
}
