package io.fencelog.replica;

import io.fencelog.protocol.EntryDigest;

/**
 * Searches backward, from a committed entry that a peer lacks, for the first such entry. The step doubles until the logs
 * agree, and the search then bisects.
 */
final class LogComparison {
    /** The logs agree at this index, or this replica has no entry there to keep. */
    private long lowIndex;

    private long conflictIndex;
    private long step = 1;
    private boolean isPrefixShared = true;

    LogComparison(long conflictIndex) {
        this.conflictIndex = conflictIndex;
    }

    boolean isFinished() {
        return lowIndex + 1 == conflictIndex;
    }

    long getFirstConflictIndex() {
        return conflictIndex;
    }

    /** Returns false if this replica no longer stores the entry before the first conflict, which may be lost too. */
    boolean isPrefixShared() {
        return isPrefixShared;
    }

    long getNextIndex() {
        return Math.max(conflictIndex - step, (lowIndex + conflictIndex) / 2);
    }

    /** Takes both digests at {@link #getNextIndex}. An entry that the peer has trimmed may be lost too, so it is kept. */
    void addDigests(EntryDigest own, EntryDigest peer) {
        if (!own.isKnown() || own.matches(peer)) {
            lowIndex = getNextIndex();
            isPrefixShared = own.isKnown();
        } else {
            conflictIndex = getNextIndex();
            step = Math.min(2 * step, conflictIndex);
        }
    }
}
