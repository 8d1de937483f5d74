package io.fencelog.replica.dataloss;

import java.util.List;

/**
 * The progress of a leader's {@link OrphanSearch}.
 *
 * @param identifiedCount the orphans so far that name their request
 * @param unidentifiedCount the orphans so far that are trimmed, or name no request
 * @param pendingShards the shards with which orphans or redeliveries are outstanding, except the unreachable ones
 * @param unreachableShards the shards for which every attempt has failed for some seconds
 */
public record OrphanStatus(
        long identifiedCount, long unidentifiedCount, List<Integer> pendingShards, List<Integer> unreachableShards) {
    /** Returns what the shard waits for, and what an operator can do. */
    public String describeProgress() {
        String counts =
                "the search for orphaned credits has identifiedCount=%d, unidentifiedCount=%d, pendingShards=%s and unreachableShards=%s"
                        .formatted(identifiedCount, unidentifiedCount, pendingShards, unreachableShards);
        return pendingShards.isEmpty() && !isComplete()
                ? counts + "; to go on without the others, see `fencelog keys reconcile --skip-orphans`"
                : counts;
    }

    boolean isComplete() {
        return unidentifiedCount == 0 && pendingShards.isEmpty() && unreachableShards.isEmpty();
    }
}
