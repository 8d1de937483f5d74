package io.fencelog.node.divergence;

import io.fencelog.protocol.HashVote;
import io.fencelog.protocol.StateDigest;
import io.fencelog.raft.LogBase;
import io.fencelog.replica.core.StateVerifier.Confirmation;
import io.fencelog.replica.state.HashCheck;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The votes for each hash check of one replica after the last that a majority confirmed, so that a voter may lag by any time. */
final class OpenHashChecks {
    private static final int MAX_CHECKS = 32;
    private static final Comparator<StateDigest> LOG_ORDER = Comparator.comparingLong(StateDigest::term)
            .thenComparingLong(StateDigest::index)
            .thenComparingInt(StateDigest::entryChecksum);

    /** Identifies the state that the own votes describe, which a peer's snapshot replaces. */
    final HashCheck ownCheck;

    /** Whether these votes have halted the replica. */
    boolean rejected;

    private final NavigableMap<StateDigest, Map<Integer, HashVote>> votesByCheck = new TreeMap<>(LOG_ORDER);
    private final Map<StateDigest, List<Integer>> initialVotersByCheck = new TreeMap<>(LOG_ORDER);
    private StateDigest confirmed = new StateDigest(0, 0, 0, 0);

    OpenHashChecks(HashCheck ownCheck) {
        this.ownCheck = ownCheck;
    }

    void addVote(int nodeId, HashVote vote, List<Integer> voterIds) {
        if (LOG_ORDER.compare(vote.digest(), confirmed) > 0) {
            initialVotersByCheck.putIfAbsent(vote.digest(), voterIds);
            votesByCheck
                    .computeIfAbsent(vote.digest(), unused -> new HashMap<>())
                    .put(nodeId, vote);
        }
        if (votesByCheck.size() > MAX_CHECKS) {
            evictCheck();
        }
        initialVotersByCheck.keySet().retainAll(votesByCheck.keySet());
    }

    /** Returns the shard's voters at the first vote for the open check of {@code digest}. */
    List<Integer> getInitialVoters(StateDigest digest) {
        return Objects.requireNonNull(initialVotersByCheck.get(digest));
    }

    void removeVotes(int nodeId) {
        votesByCheck.values().forEach(votesByNode -> votesByNode.remove(nodeId));
    }

    /** Returns the votes of each check by node, newest check first. */
    Collection<Map<Integer, HashVote>> getVotes() {
        return votesByCheck.descendingMap().values();
    }

    /** A state hash covers all earlier results, so any check from {@code snapshotBase} on confirms the snapshot. */
    Confirmation findConfirmation(int donorId, LogBase snapshotBase) {
        Confirmation confirmation = Confirmation.NONE;
        for (Map<Integer, HashVote> votesByNode : votesByCheck
                .tailMap(new StateDigest(snapshotBase.index(), snapshotBase.term(), Integer.MIN_VALUE, 0))
                .values()) {
            HashVote donorVote = votesByNode.get(donorId);
            List<HashVote> equalVotes = votesByNode.values().stream()
                    .filter(vote -> donorVote != null && vote.digest().equals(donorVote.digest()))
                    .toList();
            if (equalVotes.stream().filter(vote -> !vote.copied()).count() > 1) {
                return Confirmation.INDEPENDENT;
            }
            confirmation = equalVotes.size() > 1 || equalVotes.stream().anyMatch(HashVote::confirmed)
                    ? Confirmation.DEPENDENT
                    : confirmation;
        }
        return confirmation;
    }

    void confirmThrough(StateDigest digest) {
        confirmed = digest;
        votesByCheck.headMap(digest, true).clear();
    }

    /** Keeps the gaps between checks proportional to their distance from the newest, so that a lagging voter reaches one. */
    private void evictCheck() {
        List<StateDigest> checks = List.copyOf(votesByCheck.keySet());
        long newestIndex = votesByCheck.lastKey().index();
        IntStream.range(1, checks.size() - 1)
                .boxed()
                .min(Comparator.comparingDouble(
                        position -> (double) (checks.get(position + 1).index()
                                        - checks.get(position - 1).index())
                                / (newestIndex - checks.get(position).index())))
                .ifPresent(position -> votesByCheck.remove(checks.get(position)));
    }
}
