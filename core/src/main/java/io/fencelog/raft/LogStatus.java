package io.fencelog.raft;

/**
 * The end of a replica's log, by which the survivors of a shard are compared.
 *
 * @param trusted whether there is no evidence that the replica has lost data
 */
public record LogStatus(boolean trusted, long lastTerm, long lastIndex) {}
