package io.fencelog.raft;

import java.util.List;

/**
 * Consecutive entries through {@code lastIndex} that have one {@code term}, and at which the same {@code voters} are in effect.
 *
 * @param late whether the replica stored them in a later term
 * @param lateAssumed whether {@code late} is set only because the release that stored them did not record it
 * @param swapping see {@link io.fencelog.protocol.Membership#isSwapping}
 */
public record LogRun(
        long term, long lastIndex, List<Integer> voters, boolean late, boolean lateAssumed, boolean swapping) {
    public LogRun(long term, long lastIndex, List<Integer> voters, boolean late, boolean lateAssumed) {
        this(term, lastIndex, voters, late, lateAssumed, false);
    }

    public LogRun(long term, long lastIndex, List<Integer> voters, boolean late) {
        this(term, lastIndex, voters, late, false);
    }
}
