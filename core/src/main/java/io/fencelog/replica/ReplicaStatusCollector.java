package io.fencelog.replica;

import io.fencelog.api.internal.MachineFailures;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.raft.Leadership;
import io.fencelog.raft.Raft;
import io.fencelog.raft.RaftLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the immutable status of a replica. */
final class ReplicaStatusCollector {
    private ReplicaStatusCollector() {}

    static ReplicaStatus collectStatus(int nodeId, Replica replica, long uncommittedRecordCount) {
        Raft raft = replica.getRaft();
        RaftLog log = raft.getLog();
        Reply.ShardInfo info = replica.getState().describe();
        return new ReplicaStatus(
                replica.getShard(),
                getRole(nodeId, replica),
                raft.getTerm(),
                replica.getHaltReason() == null ? raft.getLeaderId() : NodeInfo.NO_NODE,
                log.getCommitIndex(),
                replica.getAppliedIndex(),
                uncommittedRecordCount,
                replica.countWaitingRequests(),
                info.trimOffset(),
                info.endOffset(),
                replica.getSnapshots().getLatest().index(),
                replica.countMissingRecords(),
                replica.getCatchUp().getLostRecords().findLostGaps(),
                getStateHash(replica),
                replica.getState().getFormatVersion(),
                log.getMembership().voters(),
                log.getMembership().learners(),
                info.checkpoints(),
                info.generation(),
                raft.getLogStatus(),
                KeyStatus.of(replica),
                findProblem(replica),
                findLaggingVoters(replica));
    }

    /** Returns 0 if the state machine throws. The next hash check then halts the shard, with the reason. */
    private static long getStateHash(Replica replica) {
        try {
            return replica.getState().getStateHash();
        } catch (Throwable exception) {
            MachineFailures.rethrowIfFatal(exception);
            return 0;
        }
    }

    /** No voter has shown that it keeps up until the leader serves. */
    private static List<Integer> findLaggingVoters(Replica replica) {
        Leadership leader = replica.findLeadership();
        if (leader != null) {
            return leader.findLaggingVoters();
        }
        return replica.isLeading() ? replica.getMembership().voters() : List.of();
    }

    private static ReplicaRole getRole(int nodeId, Replica replica) {
        Raft raft = replica.getRaft();
        if (raft.getLog().getMembership().learners().contains(nodeId)) {
            return ReplicaRole.LEARNER;
        }
        if (raft.isRecovering()) {
            return ReplicaRole.RECOVERING;
        }
        if (replica.isLeading()) {
            return ReplicaRole.LEADER;
        }
        return raft.isCandidate() ? ReplicaRole.CANDIDATE : ReplicaRole.FOLLOWER;
    }

    private static @Nullable String findProblem(Replica replica) {
        Raft raft = replica.getRaft();
        if (replica.getHaltReason() != null) {
            return replica.getHaltReason();
        }
        String loss = replica.getCatchUp().getLostRecords().findProblem();
        if (loss != null && raft.getLeaderId() != NodeInfo.NO_NODE) {
            return loss;
        }
        if (replica.isLeading() && replica.isAwaitingGeneration()) {
            return replica.hasAllKeys()
                    ? "starting a new generation, which needs the learners and a metadata shard whose replicas are all upgraded"
                    : "starting a new generation without some idempotency keys; if no node has them, see `fencelog unsafe-recover`";
        }
        List<Integer> conflictingIds = raft.getConflicts().getPeerIds();
        if (!conflictingIds.isEmpty()) {
            return "committed entries of this replica conflict with the logs of nodes " + conflictingIds;
        }
        if (replica.isLeading() && !replica.hasAllKeys()) {
            return "the leader lacks idempotency keys; if no node has them, see `fencelog keys reconcile --abandon-before`";
        }
        if (replica.isServing() && replica.getKeyIndex().needsRestoration()) {
            return "restoring abandoned idempotency keys from the records, once all replicas are upgraded; absent keys wait for that";
        }
        if (replica.isServing() && replica.getState().needsSpellingScan()) {
            return "reading the idempotency keys of release 0.4.0 from the records; absent UUIDs and ULIDs wait for that";
        }
        Leadership leader = replica.findLeadership();
        List<Integer> slowIds = leader == null ? List.of() : leader.findFollowersFallingBehind();
        if (!slowIds.isEmpty()) {
            return "nodes " + slowIds
                    + " cannot catch up with the appends to this shard; lower the load, or replace them";
        }
        if (raft.getLeaderId() != NodeInfo.NO_NODE) {
            return raft.isRecovering() || replica.countMissingRecords() > 0 || !replica.hasAllKeys()
                    ? "catching up"
                    : replica.getSnapshots().getFailure();
        }
        return switch (raft.getDiskTrust()) {
            case INTACT -> "no leader with a majority is reachable";
            case COPIED ->
                "the data directory was copied or restored, so the replica is untrusted; it waits for the leader of a trusted majority; if a majority was copied, see `fencelog confirm-copy`";
            case LOST ->
                "the replica is new or has lost data, so it is untrusted; it waits for the leader of a trusted majority; if a majority has lost data, see `fencelog unsafe-recover`";
        };
    }
}
