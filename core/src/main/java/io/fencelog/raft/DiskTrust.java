package io.fencelog.raft;

/**
 * Whether a replica's stored data is trusted and, if not, why. The constants run from best to worst. An untrusted
 * replica becomes a voter only through a committed Rejoin.
 */
public enum DiskTrust {
    /** There is no evidence of loss. */
    INTACT,
    /** The directory was copied or restored, so it is consistent but may be old. */
    COPIED,
    /** The directory was empty or damaged, or a peer saw writes that it lacks. */
    LOST;

    /** Returns whether the replica may recover from its peers, without a leader. */
    public boolean isTrusted() {
        return this == INTACT;
    }
}
