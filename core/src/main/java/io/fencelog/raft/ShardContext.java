package io.fencelog.raft;

import io.fencelog.protocol.EntrySlice;
import io.fencelog.protocol.RaftMessage;
import java.util.List;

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

    /** Stores a peer's {@code entries}, as {@link RaftLog#merge} describes. */
    void mergeEntries(List<EntrySlice> entries) {
        for (EntrySlice entry : entries) {
            state.markIfLate(entry, log);
        }
        long truncatedCount = log.merge(entries);
        if (truncatedCount > 0) {
            owner.onTruncated(truncatedCount);
        }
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
