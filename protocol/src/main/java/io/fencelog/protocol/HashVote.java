package io.fencelog.protocol;

/**
 * One replica's part of a {@link PeerMessage.HashReport}.
 *
 * @param copied whether the state derives from a peer's snapshot, and has not had a majority since
 * @param soleVoter whether the shard has no other voter, which could confirm the hash
 */
public record HashVote(StateDigest digest, boolean copied, boolean soleVoter) {}
