package io.fencelog.raft;

import io.fencelog.protocol.NodeInfo;

/** The state that a replica has in one role and term. {@link RoleTransitions} makes all transitions. */
sealed interface Role permits Follower, Candidate, Leader {
    /** Returns the leader that this replica is in contact with, or {@link NodeInfo#NO_NODE}. */
    int getLeaderId();

    void tick();

    /** Sends what the inputs since the last call made due. */
    default void flush() {}
}
