package io.fencelog.replica.confirm;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.raft.Leadership;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import java.util.function.IntPredicate;
import org.agrona.collections.IntHashSet;

/**
 * Decides whether the voters that have computed the same output suffice to release it: a majority, with two states that were
 * computed independently. A copied state may repeat its donor's error, so copies suffice only if no other voter is caught up.
 */
final class ConfirmationQuorum {
    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final IntHashSet copiedPeerIds = new IntHashSet();

    ConfirmationQuorum(ReplicaCore replica, ReplicaContext context) {
        this.replica = replica;
        this.context = context;
    }

    boolean isDataShard() {
        return replica.getShard() != ClusterMetadata.METADATA_SHARD;
    }

    boolean needsPeers() {
        return isDataShard() && replica.getMembership().getMajority() > 1;
    }

    /** Precedes the count of each report. */
    void setCopied(int peerId, boolean isCopied) {
        if (isCopied) {
            copiedPeerIds.add(peerId);
        } else {
            copiedPeerIds.remove(peerId);
        }
    }

    boolean isMetBy(IntPredicate hasMatched) {
        int matchCount = 0;
        int independentCount = 0;
        for (int nodeId : replica.getMembership().voters()) {
            if (hasMatched.test(nodeId)) {
                matchCount++;
                independentCount += isCopied(nodeId) ? 0 : 1;
            }
        }
        return matchCount >= replica.getMembership().getMajority()
                && (independentCount >= 2
                        || replica.getMembership().voters().stream()
                                .allMatch(nodeId -> hasMatched.test(nodeId) || !canReport(nodeId)));
    }

    boolean isCopied(int nodeId) {
        return nodeId == context.raft().nodeId() ? replica.isStateCopied() : copiedPeerIds.contains(nodeId);
    }

    private boolean canReport(int nodeId) {
        Leadership leadership = replica.findLeadership();
        return leadership == null || nodeId == context.raft().nodeId() || leadership.isCaughtUp(nodeId);
    }
}
