package io.fencelog.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A position in a shard's stored data, from which a peer or a backup fetches a {@link Chunk}. */
public sealed interface ChunkRequest extends BackupRequest.OfGeneration {
    /** Requests checksummed segment blocks with the applied entries from {@code fromIndex} through {@code toIndex}, from {@code fromOffset} on. */
    record FetchHistory(long generation, long fromIndex, long toIndex, long fromOffset) implements ChunkRequest {}

    /** Requests whole pages of a snapshot file. Position 0 leases a snapshot at {@code minIndex} or later, which may have to be written. */
    record FetchSnapshot(long generation, long minIndex, long leaseId, long position) implements ChunkRequest {}

    /** Requests checksummed entries of the key index. With {@link Generation#UNSPECIFIED}, the receiver checks the term of each chunk. */
    record FetchKeys(long generation, KeyCursor cursor) implements ChunkRequest {}

    /**
     * Requests the IDs of the idempotency keys from before {@code generation} in a node's {@code lost-history} files.
     *
     * @param listingHash of the files that {@code fileIndex} refers to. If they have changed, the transfer starts again
     */
    record FetchLostKeys(long generation, long listingHash, int fileIndex, long position) implements ChunkRequest {}

    /** Like {@link FetchHistory}, for a peer that only compares the results of equal entries. So a recovering donor answers too. */
    record FetchResults(long generation, long fromIndex, long toIndex, long fromOffset) implements ChunkRequest {}

    /**
     * Requests the committed terms of a leader with which the sender's log conflicts. The chunk is empty unless that leader lacks
     * or has abandoned records or keys. Its index is the number of gaps in the leader's keys that the sender has yet to deny having.
     */
    record FetchTerms(long generation) implements ChunkRequest {}

    /** Asks a leader how many keys its entries before {@code endIndex} have settled. The chunk's index is a lower bound of that. */
    record CountKeys(long generation, long endIndex) implements ChunkRequest {}

    /**
     * Asks whether a peer's key index has another result for any of {@code rows}.
     *
     * @param rows per key: 3 int64 of its {@link KeyId}, int64 offset, int32 CRC32C of the result (little-endian)
     */
    record CompareKeys(long generation, byte[] rows) implements ChunkRequest {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof CompareKeys request
                    && generation == request.generation
                    && Arrays.equals(rows, request.rows);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(rows);
        }
    }
}
