package io.fencelog.raft;

import io.fencelog.protocol.Membership;
import java.util.List;

/**
 * A replica from which its shard could continue in a new generation.
 *
 * @param voters the latest ones in its log
 * @param opening whether it leads, but has yet to log the generation of its term
 * @param recovered whether it runs and has recovered, so that it votes without the answers of a majority
 */
public record Survivor(
        int nodeId,
        int shard,
        long term,
        long commitIndex,
        LogStatus log,
        List<Integer> voters,
        boolean opening,
        boolean recovered) {
    /** Returns the latest voters, and whether two of them are being swapped. */
    public Membership getMembership() {
        List<LogRun> runs = log.runs();
        return new Membership(
                0,
                voters,
                List.of(),
                !runs.isEmpty() && runs.get(runs.size() - 1).swapping());
    }
}
