package io.fencelog.node;

import io.fencelog.protocol.HashVote;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the voters' state hashes for one entry. A state from an unconfirmed snapshot may repeat its donor's error, so it adds
 * no vote to a hash that already has one. Majorities are of the votes that remain, including those not yet reported.
 */
final class HashVoteCounter {
    private final Map<Long, Integer> independentCountsByHash = new HashMap<>();
    private int unreportedCount;

    HashVoteCounter(int voterCount) {
        unreportedCount = voterCount;
    }

    void addVote(HashVote vote) {
        unreportedCount--;
        independentCountsByHash.merge(vote.digest().stateHash(), vote.copied() ? 0 : 1, Integer::sum);
    }

    boolean isConfirmed(long stateHash) {
        return isMajority(countVotes(stateHash));
    }

    /** Returns whether other hashes, which need not be equal, have a majority. */
    boolean isOutvoted(long stateHash) {
        return isMajority(countReportedVotes() - countVotes(stateHash));
    }

    /** Returns whether every voter has reported, and {@code stateHash} has exactly half of the votes. */
    boolean isTied(long stateHash) {
        return unreportedCount == 0 && 2 * countVotes(stateHash) == countReportedVotes();
    }

    boolean isAnyHashConfirmed() {
        return independentCountsByHash.keySet().stream().anyMatch(this::isConfirmed);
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
