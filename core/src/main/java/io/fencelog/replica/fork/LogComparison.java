package io.fencelog.replica.fork;

import io.fencelog.protocol.EntryDigest;

/**
 * Searches backward, from a committed entry that a peer lacks, for the first such entry. The step doubles until the logs
 * agree, and the search then bisects.
 */
final class LogComparison {
    private final long termMatchIndex;

    /** The logs agree at this index, or this replica has no entry there to keep. */
    private long lowIndex;

    private long conflictIndex;
    private long step = 1;
    private boolean isPrefixShared = true;

    /** {@code termMatchIndex} is the last index with equal committed terms, or 0. It is compared first. */
    LogComparison(long conflictIndex, long termMatchIndex) {
        this.conflictIndex = conflictIndex;
        this.termMatchIndex = termMatchIndex;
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
        if (lowIndex < termMatchIndex && termMatchIndex < conflictIndex) {
            return termMatchIndex;
        }
        return Math.max(conflictIndex - step, (lowIndex + conflictIndex) / 2);
    }

    /** Takes both digests at {@link #getNextIndex}. An entry that the peer does not store counts as lost, except at {@code termMatchIndex}. */
    void addDigests(EntryDigest own, EntryDigest peer) {
        if (getNextIndex() == termMatchIndex && !(own.isKnown() && peer.isKnown())) {
            lowIndex = termMatchIndex;
        } else if (!own.isKnown() || own.matches(peer)) {
            lowIndex = getNextIndex();
            isPrefixShared = own.isKnown();
        } else {
            conflictIndex = getNextIndex();
            step = Math.min(2 * step, conflictIndex);
        }
    }
}
