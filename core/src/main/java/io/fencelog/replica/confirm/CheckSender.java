package io.fencelog.replica.confirm;

import io.fencelog.protocol.RaftMessage;
import io.fencelog.raft.Leader;
import io.fencelog.raft.Peers;
import io.fencelog.replica.core.QueryRunner;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Sends the checks of {@link UnconfirmedQueries} to the voters. If followers may commit before the leader, a check names an index that the
 * leader has yet to apply, and it runs the queries again there.
 */
final class CheckSender {
    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ConfirmationQuorum quorum;
    private final VoterSelector selector;
    private final QueryRunner queryRunner;

    /** The checks that have gone to no majority, because too many voters were silent or congested. They may have completed since. */
    private final Set<HeldCheck> unsentChecks = new LinkedHashSet<>();

    CheckSender(
            ReplicaCore replica,
            ReplicaContext context,
            ConfirmationQuorum quorum,
            VoterSelector selector,
            QueryRunner queryRunner) {
        this.replica = replica;
        this.context = context;
        this.quorum = quorum;
        this.selector = selector;
        this.queryRunner = queryRunner;
    }

    /** Sends the check to the voters that pass {@code filter}. */
    void sendCheck(HeldCheck held, IntPredicate filter) {
        RaftMessage.QueryCheck previous = held.check;
        long index = getCheckIndex();
        if (previous.index() != index) {
            held.askedIds.clear();
            held.check = new RaftMessage.QueryCheck(
                    previous.shard(),
                    previous.term(),
                    getCommitIndex(),
                    index,
                    previous.checkId(),
                    previous.answerHash(),
                    previous.recovery(),
                    previous.queries());
        }
        Peers peers = context.raft().peers();
        int ownId = context.raft().nodeId();
        // A delivery waits for its one page, which must not starve behind appends.
        boolean ignoresCongestion = previous.recovery() && !isMajorityReachable();
        boolean hasSkippedVoter = false;
        for (int nodeId : replica.getMembership().voters()) {
            if (nodeId == ownId || !filter.test(nodeId)) {
                continue;
            }
            if (ignoresCongestion ? peers.isAlive(nodeId) : selector.isReachable(nodeId)) {
                peers.send(nodeId, held.check);
                held.askedIds.addInt(nodeId);
                held.recipientIds.addInt(nodeId);
                selector.onRequestSent(nodeId, VoterSelector.Subject.QUERIES, previous.checkId());
            } else {
                hasSkippedVoter = true;
            }
        }
        if (hasSkippedVoter && !hasMajorityOfRecipients(held)) {
            unsentChecks.add(held);
        }
        if (!held.hasCurrentVote(ownId) && (filter.test(ownId) || index > getCommitIndex())) {
            held.askedIds.addInt(ownId);
            queryRunner.addCheck(held.check);
            replica.requestFlush();
        }
        held.sentMillis = context.time().getMonotonicMillis();
    }

    /** The oldest check without votes pauses all queries, so it must not wait for the interval after which a lost one is repeated. */
    void sendUnsentChecks(Predicate<HeldCheck> isOpen) {
        if (unsentChecks.isEmpty()) {
            return;
        }
        unsentChecks.removeIf(held -> !isOpen.test(held) || hasMajorityOfRecipients(held));
        if (isMajorityReachable()) {
            List.copyOf(unsentChecks).forEach(held -> sendCheck(held, nodeId -> true));
        }
    }

    void dropUnsentChecks() {
        unsentChecks.clear();
    }

    /** Returns the lowest index that no follower can have passed when a check arrives, so that all answer from one state, however often it changes. */
    long getCheckIndex() {
        Leader leader = replica.getRaft().getLeader();
        return Math.max(getCommitIndex(), leader == null ? 0 : leader.getDelegatedIndex());
    }

    long getCommitIndex() {
        return replica.getRaft().getLog().getCommitIndex();
    }

    private boolean hasMajorityOfRecipients(HeldCheck held) {
        return quorum.isMetBy(nodeId -> nodeId == context.raft().nodeId() || held.recipientIds.containsInt(nodeId));
    }

    private boolean isMajorityReachable() {
        return quorum.isMetBy(nodeId -> nodeId == context.raft().nodeId() || selector.isReachable(nodeId));
    }
}
