package io.fencelog.raft;

import java.util.List;

/**
 * Consecutive entries through {@code lastIndex} that have one {@code term}, and at which the same {@code voters} are in effect.
 *
 * @param late whether the replica stored them in a later term
 */
public record LogRun(long term, long lastIndex, List<Integer> voters, boolean late) {}
