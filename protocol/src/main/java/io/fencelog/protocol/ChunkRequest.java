package io.fencelog.protocol;

/** A position in a shard's stored data, from which a peer or a backup fetches a {@link Chunk}. */
public sealed interface ChunkRequest extends BackupRequest.OfGeneration {
    /** Requests checksummed segment blocks with the applied entries from {@code fromIndex} through {@code toIndex}, from {@code fromOffset} on. */
    record FetchHistory(long generation, long fromIndex, long toIndex, long fromOffset) implements ChunkRequest {}

    /** Requests whole pages of a snapshot file. Position 0 leases a snapshot at {@code minIndex} or later, which may have to be written. */
    record FetchSnapshot(long generation, long minIndex, long leaseId, long position) implements ChunkRequest {}

    /** Requests checksummed entries of the key index. */
    record FetchKeys(long generation, KeyCursor cursor) implements ChunkRequest {}

    /**
     * Requests the IDs of the idempotency keys from before {@code generation} in a node's {@code lost-history} files.
     *
     * @param listingHash of the files that {@code fileIndex} refers to. If they have changed, the transfer starts again
     */
    record FetchLostKeys(long generation, long listingHash, int fileIndex, long position) implements ChunkRequest {}

    /** Like {@link FetchHistory}, for a peer that only compares the results of equal entries. So a recovering donor answers too. */
    record FetchResults(long generation, long fromIndex, long toIndex, long fromOffset) implements ChunkRequest {}
}
