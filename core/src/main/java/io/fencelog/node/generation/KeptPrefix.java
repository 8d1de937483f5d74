package io.fencelog.node.generation;

import io.fencelog.protocol.Membership;
import io.fencelog.raft.LogRun;
import io.fencelog.raft.Survivor;
import java.util.List;

/**
 * Decides how much of the best log a generation keeps: through the last entry that a survivor knows to be committed, or that
 * a majority of its voters stored in its own term (Raft section 5.4.2). Any later entry may have been answered as never.
 */
final class KeptPrefix {
    private KeptPrefix() {}

    /** {@code survivors} are all surveyed replicas of one shard, {@code best} included. */
    static long findKeptIndex(Survivor best, List<Survivor> survivors) {
        long keptIndex = 0;
        for (Survivor survivor : survivors) {
            long index = survivor.commitIndex();
            // A leader counts the voters of its latest membership, so each membership can commit the entries before it.
            for (LogRun run : survivor.log().runs()) {
                index = Math.max(index, Math.min(run.lastIndex(), findMajorityIndex(run, survivors)));
            }
            keptIndex = Math.max(keptIndex, Math.min(index, findMatchIndex(best, survivor)));
        }
        return keptIndex;
    }

    /**
     * Returns the last index at which both logs have the same term, so that they are equal through it (Raft section 5.3).
     * The result may be lower if that index precedes a commit index, where the runs begin.
     */
    private static long findMatchIndex(Survivor best, Survivor other) {
        long matchIndex = 0;
        for (LogRun bestRun : best.log().runs()) {
            for (LogRun otherRun : other.log().runs()) {
                if (bestRun.term() == otherRun.term()) {
                    matchIndex = Math.max(matchIndex, Math.min(bestRun.lastIndex(), otherRun.lastIndex()));
                }
            }
        }
        return matchIndex;
    }

    /** Returns the last index that {@code nodeId} can have acknowledged to the leader of {@code term}, or 0.
     * Entries that are only assumed to be late count through {@code uncontestedIndex}. */
    private static long findAcknowledgedIndex(int nodeId, long term, long uncontestedIndex, List<Survivor> survivors) {
        return survivors.stream()
                .filter(survivor -> survivor.nodeId() == nodeId)
                .flatMap(survivor -> survivor.log().runs().stream())
                .filter(run -> run.term() == term && (!run.late() || run.lateAssumed()))
                .mapToLong(run -> run.late() ? Math.min(run.lastIndex(), uncontestedIndex) : run.lastIndex())
                .max()
                .orElse(0);
    }

    /**
     * Returns the last index of the term of {@code run} that every log with a later term holds, or 0 if a voter's log is
     * unknown. If a majority holds such an entry, no voter without it can be elected, so it was never replaced.
     */
    private static long findUncontestedIndex(LogRun run, List<Survivor> survivors) {
        List<Integer> surveyedIds = survivors.stream()
                .filter(survivor -> survivor.log().lastIndex() > 0)
                .map(Survivor::nodeId)
                .toList();
        if (!surveyedIds.containsAll(run.voters())) {
            return 0;
        }
        return survivors.stream()
                .filter(survivor -> survivor.log().lastTerm() > run.term())
                .mapToLong(survivor -> survivor.log().runs().stream()
                        .filter(other -> other.term() == run.term())
                        .mapToLong(LogRun::lastIndex)
                        .max()
                        .orElse(0))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private static long findMajorityIndex(LogRun run, List<Survivor> survivors) {
        long uncontestedIndex = findUncontestedIndex(run, survivors);
        long[] indexes = run.voters().stream()
                .mapToLong(nodeId -> findAcknowledgedIndex(nodeId, run.term(), uncontestedIndex, survivors))
                .toArray();
        return indexes.length == 0
                ? 0
                : new Membership(0, run.voters(), List.of(), run.swapping()).selectQuorumValue(indexes);
    }
}
