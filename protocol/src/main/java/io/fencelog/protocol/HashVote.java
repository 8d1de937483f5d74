package io.fencelog.protocol;

/**
 * One replica's part of a {@link PeerMessage.HashReport}.
 *
 * @param copied whether the state derives from a peer's snapshot, and has not had a majority since
 * @param confirmed whether a peer has reported an equal digest to the sender, or the shard has no other voter
 * @param replayMismatch whether the replay at start-up computed other results than the replica had stored
 * @param outvoted whether the replica has halted for good, because a majority agreed on other results
 */
public record HashVote(
        StateDigest digest, boolean copied, boolean confirmed, boolean replayMismatch, boolean outvoted) {}
