package io.fencelog.replica.confirm;

import io.fencelog.protocol.RaftMessage;
import io.fencelog.replica.core.Applier;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import java.util.Map;
import java.util.TreeMap;

/** Answers the queries of {@link UnconfirmedReplies}: it reports each advance of the apply until the queried index is reached. */
final class ResultReporter {
    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final Applier applier;

    /** A former leader may ask beside the current one. */
    private final Map<Integer, Long> queriedIndexesByNode = new TreeMap<>();

    private long reportedIndex;
    private long backlogStartMillis;

    ResultReporter(ReplicaCore replica, ReplicaContext context, Applier applier) {
        this.replica = replica;
        this.context = context;
        this.applier = applier;
    }

    void onQuery(int senderId, long index) {
        if (!hasOpenQuery()) {
            reportedIndex = applier.getAppliedIndex();
            backlogStartMillis = context.getNowMillis();
        }
        queriedIndexesByNode.merge(senderId, index, Math::max);
    }

    boolean hasOpenQuery() {
        return !queriedIndexesByNode.isEmpty();
    }

    void flush() {
        if (!hasOpenQuery()) {
            return;
        }
        long appliedIndex = applier.getAppliedIndex();
        if (appliedIndex == reportedIndex
                && appliedIndex >= replica.getRaft().getLog().getCommitIndex()) {
            // The queries wait for a commit, not for the apply.
            backlogStartMillis = context.getNowMillis();
        }
        int backlogMillis = (int) Math.min(Integer.MAX_VALUE, context.getNowMillis() - backlogStartMillis);
        RaftMessage report = new RaftMessage.ResultReport(
                replica.getShard(), 0, appliedIndex, applier.getResultsHash(), backlogMillis, replica.isStateCopied());
        queriedIndexesByNode.forEach((nodeId, queriedIndex) -> {
            if (appliedIndex > reportedIndex || appliedIndex >= queriedIndex) {
                context.raft().peers().send(nodeId, report);
            }
        });
        queriedIndexesByNode.values().removeIf(queriedIndex -> queriedIndex <= appliedIndex);
        reportedIndex = appliedIndex;
    }
}
