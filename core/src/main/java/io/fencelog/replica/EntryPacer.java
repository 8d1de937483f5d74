package io.fencelog.replica;

import io.fencelog.protocol.TimeSource;
import io.fencelog.raft.Leader;
import io.fencelog.raft.RaftLog;
import java.util.concurrent.TimeUnit;

/**
 * Lets a busy leader start entries and checks of queries only a few times within the duration of a commit. Each costs every replica
 * packets, an fsync and an apply, however few records it has. See journal/paced-entries.md.
 *
 * <p>Intervals are powers of two and start at their multiples, so the shards of a node share their packets and fsyncs.
 */
final class EntryPacer {
    /** With this many, an acknowledgement or a tick soon wakes the event loop, so what waits needs no timer. */
    private static final int MIN_UNCOMMITTED_ENTRIES = 3;

    /** A command waits for at most this fraction of a commit. */
    private static final int INTERVALS_PER_COMMIT = 4;

    /** About ten transfers. With smaller entries, a node has the processor time for twice their packets. */
    private static final int SMALL_ENTRY_BYTES = 2 << 10;

    /** Keeps a stall from delaying the commands after it. */
    private static final long MAX_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The inverse weight of a sample in {@link #commitNanos}. */
    private static final int SMOOTHING_DIVISOR = 4;

    private final TimeSource time;
    private final RaftLog log;

    private final Leader leader;
    private long commitNanos;
    private long intervalNanos = 1;
    private long nextStartNanos;
    private boolean isHolding;

    /** The entry whose commit is being timed, or 0. */
    private long timedIndex;

    private long timedSinceNanos;
    private long timedBytes;

    EntryPacer(TimeSource time, RaftLog log, Leader leader) {
        this.leader = leader;
        this.time = time;
        this.log = log;
    }

    /** Begins a flush, and decides {@link #isHolding} for it. */
    void beginFlush() {
        isHolding = false;
        if (log.getLastIndex() - log.getCommitIndex() >= MIN_UNCOMMITTED_ENTRIES) {
            long nowNanos = time.getMonotonicNanos();
            isHolding = nowNanos < nextStartNanos;
            if (!isHolding) {
                nextStartNanos = (nowNanos / intervalNanos + 1) * intervalNanos;
            }
        }
    }

    /** Returns the recent mean time from a proposal to its commit. */
    long getCommitNanos() {
        return commitNanos;
    }

    boolean isHolding() {
        return isHolding;
    }

    /** Follows the proposals and the commit of a flush. The last index was {@code previousIndex} before them. */
    void timeCommit(long previousIndex) {
        if (timedIndex != 0 && timedIndex <= log.getCommitIndex()) {
            long sampleNanos = Math.min(MAX_COMMIT_NANOS, time.getMonotonicNanos() - timedSinceNanos);
            commitNanos += (sampleNanos - commitNanos) / SMOOTHING_DIVISOR;
            updateInterval();
            timedIndex = 0;
        }
        if (timedIndex == 0 && log.getLastIndex() > previousIndex) {
            timedIndex = log.getLastIndex();
            timedSinceNanos = time.getMonotonicNanos();
            timedBytes = log.getBytesBetween(previousIndex, timedIndex);
        }
    }

    /** Halves the interval while the entries are small, and a commit exceeds the round trip by so little that packets cannot be queueing. */
    private void updateInterval() {
        intervalNanos = Long.highestOneBit(commitNanos / INTERVALS_PER_COMMIT + 1);
        if (timedBytes < SMALL_ENTRY_BYTES
                && commitNanos - TimeUnit.MILLISECONDS.toNanos(leader.getMajorityBaseRoundTripMillis())
                        < intervalNanos) {
            intervalNanos = Math.max(1, intervalNanos / 2);
        }
    }
}
