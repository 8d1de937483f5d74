package io.fencelog.raft;

import io.fencelog.protocol.RaftMessage;

/**
 * What the roles and the recovery of one replica share.
 *
 * @param bootId random per instance, not per process: a replica can be deleted and created again without a restart
 */
record ShardContext(
        int shard,
        long bootId,
        RaftContext node,
        RaftOwner owner,
        RaftLog log,
        DurableState state,
        LogConflicts conflicts) {
    int getNodeId() {
        return node.nodeId();
    }

    long getNowMillis() {
        return node.getNowMillis();
    }

    Peers getPeers() {
        return node.peers();
    }

    long getTerm() {
        return state.getTerm();
    }

    /**
     * Drops {@code message} while the disk is stalled: replies would satisfy the CheckQuorum of a leader that cannot
     * commit, or offer a donor that cannot read.
     */
    void send(int nodeId, RaftMessage message) {
        if (!owner.isDiskStalled()) {
            state.sendWhenDurable(nodeId, message);
        }
    }
}
