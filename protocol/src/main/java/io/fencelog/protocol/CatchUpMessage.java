package io.fencelog.protocol;

/** Bulk transfer between two replicas of one shard. The receiver pulls, and each reply echoes {@code nonce}. */
public sealed interface CatchUpMessage extends PeerMessage {
    int shard();

    long nonce();

    /** Requests consecutive chunks from {@code request} on, until they have about {@code maxBytes}. With {@code maxBytes} 0, it probes whether the donor still serves that fetch. */
    record ChunkFetch(int shard, long nonce, int maxBytes, ChunkRequest request) implements CatchUpMessage {}

    /** Carries the chunk at {@code request}. Further replies to the same fetch follow unless {@code isLast}. An empty chunk that is not the last answers a probe: nothing more follows. */
    record ChunkReply(int shard, long nonce, boolean isLast, ChunkRequest request, Chunk chunk)
            implements CatchUpMessage {}

    /** Requests the digest of the entry at {@code index}, which the sender knew to be committed in {@code term}. */
    record DigestFetch(int shard, long nonce, long term, long index, boolean confirmationRequired)
            implements CatchUpMessage {}

    /**
     * Answers a {@link DigestFetch}.
     *
     * @param lastTerm the term of the sender's last entry
     * @param authoritative whether a majority has confirmed, as the fetch required, that the sender leads its term or a later one
     * @param hasAbandonedData whether the sender counts as complete without some retained records or keys
     */
    record DigestReply(
            int shard,
            long nonce,
            long lastTerm,
            boolean authoritative,
            boolean hasAllKeys,
            boolean hasAbandonedData,
            EntryDigest digest,
            LogExtent extent)
            implements CatchUpMessage {}

    /**
     * Explains why a {@link DigestReply} has no digest.
     *
     * @param gapToIndex the last index of the sender's gap that contains the fetched index, or 0 without such a gap
     * @param gapEndOffset the offset after that gap
     * @param committedTerm the lowest term in which the sender knows of a committed entry at or after the fetched index, or 0
     */
    record LogExtent(long lastIndex, long commitIndex, long gapToIndex, long gapEndOffset, long committedTerm) {}
}
