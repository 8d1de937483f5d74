package io.fencelog.node.divergence;

import io.fencelog.node.core.Interval;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.HashVote;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.StateDigest;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.raft.LogBase;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.PeerNetwork;
import io.fencelog.replica.core.StateVerifier;
import io.fencelog.replica.state.HashCheck;
import io.fencelog.storage.NodeValue;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges each replica's latest state hash with its peers, and halts a replica of this node once other hashes
 * for the same entry have a majority in a {@link HashVoteCounter}.
 * So a minority of wrong replicas halts no correct one, whichever of them leads. Reports repeat, so a lost one needs no retry.
 */
public final class DivergenceDetector implements StateVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(DivergenceDetector.class);

    /** A fraction of the time between two hash checks, so that every check is reported and compared. */
    private static final int REPORT_INTERVAL_MILLIS = 250;

    /** Keeps the reports of a node with many replicas more frequent than the checks of a leader with few. */
    private static final int MAX_REPORT_FACTOR = 3;

    private final int ownId;
    private final ReplicaSet replicas;
    private final PeerNetwork network;
    private final OutvotedReplicas outvoted;
    private final Interval reportInterval = new Interval(REPORT_INTERVAL_MILLIS);

    /** The shards whose state derives from a peer's snapshot, and has not had a majority since. */
    private final StoredShardSet unconfirmedCopies;

    /** Stored, because neither the loss of a voter nor a restart shows which side is right. */
    private final StoredShardSet tiedShards;

    private final ReplayMismatches mismatches;

    private final Map<Integer, PeerMessage.HashReport> latestReportsByPeer = new HashMap<>();
    private final Map<Integer, OpenHashChecks> checksByShard = new HashMap<>();
    private final Map<Integer, String> problemsByShard = new TreeMap<>();
    private final Set<Integer> minorityShards = new HashSet<>();
    private final CheckedIndexes checkedIndexes;
    private boolean hasUnsharedMismatch;

    public DivergenceDetector(NodeContext context) {
        ownId = context.nodeId();
        replicas = context.replicas();
        network = context.network();
        checkedIndexes = new CheckedIndexes(context.storage());
        outvoted = new OutvotedReplicas(context.storage(), replicas);
        unconfirmedCopies = new StoredShardSet(context.storage(), NodeValue.UNCONFIRMED_COPIES);
        tiedShards = new StoredShardSet(context.storage(), NodeValue.TIED_SHARDS);
        mismatches = new ReplayMismatches(context.storage());
    }

    @Override
    public Confirmation findConfirmation(int shard, int donorId, LogBase snapshotBase) {
        if (shard == ClusterMetadata.METADATA_SHARD) {
            return Confirmation.DEPENDENT;
        }
        OpenHashChecks checks = checksByShard.get(shard);
        return checks == null ? Confirmation.NONE : checks.findConfirmation(donorId, snapshotBase);
    }

    @Override
    public boolean isDisputed(int shard) {
        return problemsByShard.containsKey(shard);
    }

    @Override
    public void markResultsAsWrong(int shard) {
        outvoted.addShard(shard);
    }

    @Override
    public boolean isTied(int shard) {
        return tiedShards.contains(shard);
    }

    @Override
    public boolean hasDisputedResults(int shard) {
        return mismatches.isUndecided(shard) || (isTied(shard) && minorityShards.contains(shard));
    }

    @Override
    public OptionalLong findCheckedIndex(int shard) {
        return checkedIndexes.findIndex(shard);
    }

    @Override
    public void markStateAsCopied(int shard, long snapshotIndex) {
        if (shard != ClusterMetadata.METADATA_SHARD) {
            checkedIndexes.setIndex(shard, snapshotIndex);
            unconfirmedCopies.setMember(shard, true);
        }
    }

    @Override
    public boolean isStateCopied(int shard) {
        return unconfirmedCopies.contains(shard);
    }

    /** Precedes every other input. */
    public void onReplicasLoaded() {
        replicas.getAll().forEach(mismatches::addReplica);
    }

    public void onReport(int senderId, PeerMessage.HashReport report) {
        latestReportsByPeer.put(senderId, report);
        report.votesByShard().forEach((shard, vote) -> {
            Replica replica = replicas.find(shard);
            if (replica != null) {
                getChecks(replica)
                        .addVote(senderId, vote, replica.getMembership().voters());
            }
        });
    }

    /** A restart may give the peer other states, so its earlier reports no longer count. */
    public void onPeerDisconnected(int nodeId) {
        latestReportsByPeer.remove(nodeId);
        checksByShard.values().forEach(checks -> checks.removeVotes(nodeId));
    }

    public void tick(long nowMillis, Set<Integer> peerIds) {
        outvoted.tick();
        tiedShards.removeDeletedShards(replicas);
        mismatches.removeDeletedShards(replicas);
        if (!reportInterval.tryRestart(nowMillis, Math.min(MAX_REPORT_FACTOR, replicas.getSweepFactor()))) {
            return;
        }
        problemsByShard.clear();
        minorityShards.clear();
        hasUnsharedMismatch = false;
        checksByShard.keySet().removeIf(shard -> replicas.find(shard) == null);
        SortedMap<Integer, HashVote> votesByShard = new TreeMap<>();
        for (Replica replica : replicas.getAll()) {
            StateDigest digest = replica.getState().getHashCheck().findDigest();
            if (digest != null && replica.getShard() != ClusterMetadata.METADATA_SHARD) {
                HashVote vote = new HashVote(
                        digest,
                        unconfirmedCopies.contains(replica.getShard()),
                        replica.getMembership().getMajority() == 1 || isReportedByPeer(replica.getShard(), digest),
                        mismatches.hasMismatch(replica.getShard()),
                        outvoted.contains(replica.getShard()));
                if (vote.confirmed() && !vote.replayMismatch()) {
                    checkedIndexes.setIndex(replica.getShard(), digest.index());
                }
                votesByShard.put(replica.getShard(), vote);
                OpenHashChecks checks = getChecks(replica);
                checks.addVote(ownId, vote, replica.getMembership().voters());
                compareWithVoters(replica, checks);
            }
            reportStoredProblem(replica);
        }
        checkedIndexes.saveIfDue(nowMillis);
        PeerMessage.HashReport report = new PeerMessage.HashReport(votesByShard);
        peerIds.forEach(peerId -> network.send(peerId, TrafficClass.CONTROL, report));
    }

    /** Returns whether a member's latest report has no hash for the shard of {@code replica}, as after a snapshot was loaded. */
    public boolean isDigestMissing(Replica replica) {
        return replica.getMembership().getMembers().stream()
                .map(latestReportsByPeer::get)
                .anyMatch(report -> report != null && !report.votesByShard().containsKey(replica.getShard()));
    }

    /** Describes the differences that no majority has decided. */
    public Collection<String> getProblems() {
        return problemsByShard.values();
    }

    /**
     * Returns whether most voters differ from a replica of this node, but cannot outvote it because some are copies, or whether a
     * voter lacks its undecided replay mismatch.
     */
    public boolean hasMinorityReplica() {
        return !minorityShards.isEmpty() || hasUnsharedMismatch;
    }

    private void reportStoredProblem(Replica replica) {
        int shard = replica.getShard();
        if (replica.getHaltReason() == null && isTied(shard)) {
            problemsByShard.putIfAbsent(
                    shard,
                    "the replicas of shard=" + shard + " have different states, and no majority has decided their tie");
        } else if (replica.getHaltReason() == null && mismatches.isUndecided(shard)) {
            problemsByShard.putIfAbsent(
                    shard,
                    "the stored results of shard=" + shard
                            + " differ from their replay, and no majority has decided; start the other voters");
        }
    }

    /** The receiver of this node's snapshot may have no link to that peer. */
    private boolean isReportedByPeer(int shard, StateDigest digest) {
        return latestReportsByPeer.values().stream()
                .map(report -> report.votesByShard().get(shard))
                .anyMatch(vote -> vote != null && vote.digest().equals(digest));
    }

    /** An earlier check has shown such a peer to be wrong, so its hash makes no tie with a donor and its copy. */
    private boolean isOutvotedPeer(int peerId, int shard) {
        PeerMessage.HashReport report = latestReportsByPeer.get(peerId);
        HashVote vote = report == null ? null : report.votesByShard().get(shard);
        return vote != null && vote.outvoted();
    }

    private OpenHashChecks getChecks(Replica replica) {
        HashCheck ownCheck = replica.getState().getHashCheck();
        return checksByShard.compute(
                replica.getShard(),
                (shard, checks) ->
                        checks != null && checks.ownCheck == ownCheck ? checks : new OpenHashChecks(ownCheck));
    }

    /** Includes a replica that has halted for another reason, because its stored results may be wrong too. */
    private void compareWithVoters(Replica replica, OpenHashChecks checks) {
        HashVote disputed = null;
        for (Map<Integer, HashVote> votesByNode : checks.getVotes()) {
            HashVote ownVote = votesByNode.get(ownId);
            if (ownVote == null) {
                continue;
            }
            if (checks.rejected || tryDecideCheck(replica, checks, ownVote, votesByNode)) {
                break;
            }
            if (checks.ownCheck.differsFromLoggedHash()
                    || votesByNode.values().stream()
                            .anyMatch(vote -> !vote.digest().equals(ownVote.digest()))) {
                disputed = ownVote;
            }
        }
        if (disputed != null && replica.getHaltReason() == null) {
            problemsByShard.put(
                    replica.getShard(),
                    "the replicas of shard=%d have different states, and no majority has confirmed this node's %s%s"
                            .formatted(
                                    replica.getShard(),
                                    disputed.copied() ? "copied " : "",
                                    describeDigest(disputed.digest())));
        }
    }

    /** Returns whether the votes for one check have confirmed or halted {@code replica}. */
    private boolean tryDecideCheck(
            Replica replica, OpenHashChecks checks, HashVote ownVote, Map<Integer, HashVote> votesByNode) {
        StateDigest digest = ownVote.digest();
        int shard = replica.getShard();
        Membership membership = replica.getMembership();
        SortedMap<Integer, String> otherHashesByNode = new TreeMap<>();
        List<Integer> countedIds =
                selectCountedVoters(membership.voters(), checks.getInitialVoters(digest), votesByNode);
        HashVoteCounter votes = new HashVoteCounter(countedIds, votesByNode);
        int consistentCount = 0;
        int mismatchCount = 0;
        for (int voterId : countedIds) {
            HashVote vote = votesByNode.get(voterId);
            if (vote != null && !digest.equals(vote.digest())) {
                otherHashesByNode.put(voterId, "%016x".formatted(vote.digest().stateHash()));
            } else if (vote != null && membership.voters().contains(voterId)) {
                consistentCount += vote.replayMismatch() ? 0 : 1;
                mismatchCount += vote.replayMismatch() ? 1 : 0;
            }
        }
        if (votes.isOutvoted(ownVote)) {
            haltReplica(replica, digest, otherHashesByNode);
            // Without a majority that agrees, every replica may halt, and a restart must be able to repair the shard.
            if (votes.isAnyHashConfirmed()) {
                outvoted.addShard(shard);
            }
        } else if (votes.isConfirmed(digest.stateHash())) {
            unconfirmedCopies.setMember(shard, false);
            if (digest.equals(checks.ownCheck.findDigest())) {
                tiedShards.setMember(shard, false);
            }
            if (membership.voters().size() - mismatchCount < membership.getMajority()) {
                mismatches.markAsCommon(shard);
            }
            if (!mismatches.isUndecided(shard)) {
                checkedIndexes.setIndex(shard, digest.index());
            } else if (consistentCount >= membership.getMajority()) {
                // The halt is permanent, so the voters without a mismatch must be a quorum.
                outvoted.addShard(shard);
            } else {
                // The check stays open for the voters that have not reported.
                hasUnsharedMismatch |= consistentCount > 0 && replica.getHaltReason() == null;
                return true;
            }
            checks.confirmThrough(digest);
        } else {
            if (votesByNode.keySet().containsAll(membership.voters())
                    && !votes.isAnyHashConfirmed()
                    && !otherHashesByNode.keySet().stream().allMatch(peerId -> isOutvotedPeer(peerId, shard))) {
                tiedShards.setMember(shard, true);
            }
            if (otherHashesByNode.size() >= membership.getMajority()) {
                minorityShards.add(shard);
            }
            return false;
        }
        return true;
    }

    /**
     * Returns {@code voterIds}, unless only {@code initialVoterIds} decide between different hashes. A peer may have halted by
     * their votes just before a membership change, and would otherwise keep the remaining voters in a tie.
     */
    private static List<Integer> selectCountedVoters(
            List<Integer> voterIds, List<Integer> initialVoterIds, Map<Integer, HashVote> votesByNode) {
        boolean isUndecided =
                votesByNode.values().stream().map(HashVote::digest).distinct().count() > 1
                        && !new HashVoteCounter(voterIds, votesByNode).isAnyHashConfirmed();
        return isUndecided && new HashVoteCounter(initialVoterIds, votesByNode).hasIndependentMajority()
                ? initialVoterIds
                : voterIds;
    }

    private void haltReplica(Replica replica, StateDigest digest, Map<Integer, String> otherHashesByNode) {
        String reason = "shard=%d halted: %s differs from the majority's, which are by node %s;"
                        .formatted(replica.getShard(), describeDigest(digest), otherHashesByNode)
                + " check that the state machine is deterministic, then restart this node on an empty directory";
        LOG.error("{}", reason);
        getChecks(replica).rejected = true;
        replica.halt(reason);
    }

    private static String describeDigest(StateDigest digest) {
        return "stateHash=%016x at index=%d".formatted(digest.stateHash(), digest.index());
    }
}
