package io.fencelog.protocol;

/** The state hash of one replica at the {@link Command.CheckHash} in the entry with {@code index} and {@code term}. */
public record StateDigest(long index, long term, long stateHash) {}
