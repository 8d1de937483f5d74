package io.fencelog.replica.core;

import io.fencelog.raft.LogBase;
import java.util.OptionalLong;

/** What the state hashes that nodes exchange show about the replicas of a shard. */
public interface StateVerifier {
    /** How other voters' hashes confirm a donor's, at a hash check that covers its snapshot. Ordered by strength. */
    enum Confirmation {
        NONE,
        /** One of the states may derive from the other, or the shard needs no second replica to commit. */
        DEPENDENT,
        INDEPENDENT
    }

    Confirmation findConfirmation(int shard, int donorId, LogBase snapshotBase);

    /** Returns whether a peer has reported another hash than this node's, and no majority has decided. */
    boolean isDisputed(int shard);

    /** Stores that the state of {@code shard} derives from a peer's. Must precede the write that installs the snapshot. */
    void markStateAsCopied(int shard, long snapshotIndex);

    /** Returns whether no majority has confirmed the state of {@code shard} since {@link #markStateAsCopied}. */
    boolean isStateCopied(int shard);

    /** Returns whether no majority decided between the hashes of all voters for one entry, and none has confirmed a later one. */
    boolean isTied(int shard);

    /** Returns whether the stored results differ from their replay or from most voters', and no majority has decided. */
    boolean hasDisputedResults(int shard);

    /** Returns the index through which a peer has the same results, as far as this or an earlier boot has noted one. */
    OptionalLong findCheckedIndex(int shard);

    /** Halts this node's replica of {@code shard} in the next tick, and after every restart. */
    void markResultsAsWrong(int shard);
}
