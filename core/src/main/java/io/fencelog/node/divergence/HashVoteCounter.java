package io.fencelog.node.divergence;

import io.fencelog.protocol.HashVote;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Counts the voters' state hashes for one entry. A state from an unconfirmed snapshot may repeat its donor's error, so it adds
 * no vote to a hash that already has one. Majorities are of the votes that remain, including those not yet reported.
 */
final class HashVoteCounter {
    private final Map<Long, Integer> independentCountsByHash = new HashMap<>();
    private int unreportedCount;

    HashVoteCounter(List<Integer> voterIds, Map<Integer, HashVote> votesByNode) {
        unreportedCount = voterIds.size();
        voterIds.stream().map(votesByNode::get).filter(Objects::nonNull).forEach(this::addVote);
    }

    private void addVote(HashVote vote) {
        unreportedCount--;
        independentCountsByHash.merge(vote.digest().stateHash(), vote.copied() ? 0 : 1, Integer::sum);
    }

    boolean isConfirmed(long stateHash) {
        return isMajority(countVotes(stateHash));
    }

    /**
     * Returns whether other hashes, which need not be equal, have a majority. Copies count only against another copy, so a
     * replica that computed its state is outvoted only by two or more that computed theirs.
     */
    boolean isOutvoted(HashVote vote) {
        return isMajority(independentCountsByHash.keySet().stream()
                .filter(stateHash -> stateHash != vote.digest().stateHash())
                .mapToInt(vote.copied() ? this::countVotes : independentCountsByHash::get)
                .sum());
    }

    boolean isAnyHashConfirmed() {
        return independentCountsByHash.keySet().stream().anyMatch(this::isConfirmed);
    }

    /** Returns whether a hash is confirmed that two or more replicas have computed. */
    boolean hasIndependentMajority() {
        return independentCountsByHash.values().stream().anyMatch(count -> count > 1 && isMajority(count));
    }

    private boolean isMajority(int voteCount) {
        return 2 * voteCount > countReportedVotes() + unreportedCount;
    }

    private int countReportedVotes() {
        return independentCountsByHash.keySet().stream()
                .mapToInt(this::countVotes)
                .sum();
    }

    private int countVotes(long stateHash) {
        Integer independentCount = independentCountsByHash.get(stateHash);
        return independentCount == null ? 0 : Math.max(1, independentCount);
    }
}
