package io.fencelog.raft;

import io.fencelog.protocol.Membership;
import java.util.List;
import java.util.function.IntPredicate;

/** What a node's placement policies may do with a shard that it leads. */
public interface Leadership {
    /** Returns when this replica became the leader. */
    long getStartMillis();

    /** Returns whether {@code nodeId} is a live, recovered follower with the recent log and every retained record. */
    boolean isCaughtUp(int nodeId);

    /**
     * Returns whether a majority of {@code voterIds} is caught up, has fsynced the latest membership, and holds every
     * retained record and key. The leader counts on the same conditions: it can win an election with a gap.
     */
    boolean hasCompleteMajority(List<Integer> voterIds);

    /** Returns when {@code nodeId} last stored entries much later than the majority did, or 0 if it never has. */
    long getLastLagMillis(int nodeId);

    /** Returns the voters that do not answer, or that have not stored what was committed one to two seconds ago. */
    List<Integer> findLaggingVoters();

    /** Returns the followers whose lag keeps growing although appends are slowed for them. */
    List<Integer> findFollowersFallingBehind();

    /** Starts a transfer to a caught-up voter. Returns false if there is none, or if a transfer has just failed. */
    boolean transferTo(int nodeId);

    /**
     * Steps down in the next tick if a transfer has just failed, or the round trip is too long for one. Requires that the
     * recovered voters which pass {@code isHealthy} are a majority without this replica.
     */
    void stepDownIfTransferFails(IntPredicate isHealthy);

    /**
     * Returns whether the term fence and the last membership are committed. An earlier change could form a majority
     * that does not overlap with that of an uncommitted one.
     */
    boolean canChangeMembership();

    /**
     * Delegates no commit to followers for a while, and returns whether this leader has committed all that it delegated. So the majority of a
     * delegated commit is always one of the latest membership.
     */
    boolean tryEndDelegation();

    /** Appends a membership that differs from the current one by at most one voter. Requires both of the above. */
    void changeMembership(Membership membership);
}
