package io.fencelog.protocol;

/**
 * The state hash of one replica at the {@link Command.CheckHash} in the entry with {@code index} and {@code term}.
 *
 * @param entryChecksum as in {@link EntryDigest}; it covers the timestamp, and so tells the checks of two histories apart
 */
public record StateDigest(long index, long term, int entryChecksum, long stateHash) {}
