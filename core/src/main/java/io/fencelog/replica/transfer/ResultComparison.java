package io.fencelog.replica.transfer;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ChunkRequest.FetchResults;
import io.fencelog.protocol.EntryDigest;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.storage.file.DamagedFileException;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compares the stored results that no peer's state hash has confirmed with those of the donor of a snapshot. */
final class ResultComparison extends ComparisonReceiver {
    enum Outcome {
        PENDING,
        /** All results that both replicas store are equal. */
        EQUAL,
        DIFFERENT,
        DONOR_FAILED
    }

    private final FetchResults range;
    private Outcome outcome;
    private boolean hasLastChunk;
    private int pendingChunkCount;
    private final long timeoutMillis;

    /** The donor has trimmed the records of the range below this offset. */
    private long firstDonorOffset = Long.MAX_VALUE;

    private @Nullable KeyComparison keys;

    ResultComparison(
            ReplicaCore replica,
            CatchUp catchUp,
            ReplicaContext context,
            int donorId,
            FetchResults range,
            long timeoutMillis) {
        super(replica, catchUp, context, donorId, timeoutMillis);
        this.range = range;
        this.timeoutMillis = timeoutMillis;
        boolean isEmpty = range.fromIndex() > range.toIndex()
                || range.fromOffset() >= replica.getState().getEndOffset();
        outcome = isEmpty ? Outcome.EQUAL : Outcome.PENDING;
    }

    /** Compares the records, and then the keys of those that the donor has trimmed. */
    Outcome advanceComparison() {
        advanceTransfer();
        if (outcome == Outcome.EQUAL && keys == null) {
            keys = new KeyComparison(replica, catchUp, context, donorId, range, firstDonorOffset, timeoutMillis);
        }
        return keys == null ? outcome : keys.advanceComparison();
    }

    void dispatchReply(CatchUpMessage.ChunkReply reply) {
        (keys == null ? this : keys).onReply(reply);
    }

    /** Returns for how long a chunk of the donor has been outstanding, or 0 if none is. */
    long getWaitedMillis() {
        ChunkReceiver receiver = keys == null ? this : keys;
        return receiver.isFetching() ? receiver.getIdleMillis() : 0;
    }

    long getLastIndex() {
        return range.toIndex();
    }

    @Override
    boolean isDataMissing() {
        return outcome == Outcome.PENDING;
    }

    @Override
    ChunkRequest createRequest(int round) {
        return range;
    }

    /** Nothing is written, so the disk scheduler does not pace the fetches. */
    @Override
    int acquireWindow() {
        return computeWindowBytes(Long.MAX_VALUE);
    }

    @Override
    void storeChunk(int senderId, ChunkRequest request, Chunk chunk, Consumer<Boolean> callback) {
        NavigableMap<Long, AppliedEntry> entriesByOffset = new TreeMap<>();
        // The empty chunk of a timeout has no term.
        if (chunk.isEmpty() ? chunk.term() == 0 : !tryDecodeChunk(chunk.bytes(), entriesByOffset)) {
            setOutcome(Outcome.DONOR_FAILED);
        }
        if (!entriesByOffset.isEmpty()) {
            firstDonorOffset = Math.min(firstDonorOffset, entriesByOffset.firstKey());
        }
        hasLastChunk |= chunk.findNextRequest() == null;
        pendingChunkCount++;
        compareEntries(entriesByOffset, () -> {
            pendingChunkCount--;
            if (hasLastChunk && pendingChunkCount == 0) {
                setOutcome(Outcome.EQUAL);
            }
            callback.accept(isDataMissing());
        });
    }

    private boolean tryDecodeChunk(byte[] chunk, NavigableMap<Long, AppliedEntry> entriesByOffset) {
        try {
            decodeEntries(chunk).stream()
                    .filter(applied -> applied.recordCount() > 0
                            && applied.entry().index() >= range.fromIndex()
                            && applied.entry().index() <= range.toIndex())
                    .forEach(applied -> entriesByOffset.put(applied.firstOffset(), applied));
            return true;
        } catch (DamagedFileException e) {
            return false;
        }
    }

    /** Other entries at the same offsets are a conflict of histories, and no divergence. */
    private void compareEntries(NavigableMap<Long, AppliedEntry> entriesByOffset, Runnable callback) {
        if (entriesByOffset.isEmpty() || !isDataMissing() || replica.getHaltReason() != null) {
            callback.run();
            return;
        }
        long fromOffset = entriesByOffset.firstKey();
        int recordCount = Math.toIntExact(entriesByOffset.values().stream()
                .mapToLong(AppliedEntry::recordCount)
                .sum());
        replica.getStore()
                .readByOffset(fromOffset, recordCount, context.tuning().chunkBytes(), stored -> {
                    for (AppliedEntry own : stored) {
                        AppliedEntry other = entriesByOffset.remove(own.firstOffset());
                        if (other != null
                                && !Arrays.equals(own.results(), other.results())
                                && EntryDigest.of(own.entry()).equals(EntryDigest.of(other.entry()))) {
                            setOutcome(Outcome.DIFFERENT);
                        }
                    }
                    entriesByOffset.remove(fromOffset);
                    compareEntries(entriesByOffset, callback);
                });
    }

    private void setOutcome(Outcome next) {
        outcome = isDataMissing() ? next : outcome;
    }
}
