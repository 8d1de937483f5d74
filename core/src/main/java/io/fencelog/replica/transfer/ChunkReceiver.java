package io.fencelog.replica.transfer;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.replica.core.CopyQueue;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.storage.file.DiskWork;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one kind of data from peers. A fetch asks for a window of chunks, which the donor streams, and the next fetch
 * overlaps with their writes. So the donor's disk, the network and this disk work at once.
 *
 * <p>Invariant: chunks are stored in order, each at the request that its predecessor named. So lost, repeated and
 * reordered replies only cost time.
 */
abstract class ChunkReceiver {

    /** The paced fetches of all shards together ask for the bytes that the transfer limit allows in this time. */
    private static final int WINDOW_MILLIS = 25;

    private static final int MAX_CHUNKS_PER_FETCH = 32;

    final ReplicaCore replica;
    final CatchUp catchUp;
    final ReplicaContext context;
    private final DiskWork kind;
    private final long timeoutMillis;

    private int unstoredCount;
    private @Nullable ChunkRequest nextRequest;
    private boolean isFetching;

    /** What the scheduler has been charged for the current fetch, less what has arrived. No chunk exhausts that of an unpaced fetch. */
    private long prepaidBytes;

    private int donorId;
    private int failureCount;
    private long nonce;
    private long progressMillis;
    private long silenceMillis;
    private long sampleMillis;
    private long nextSendMillis = Long.MIN_VALUE;

    ChunkReceiver(ReplicaCore replica, CatchUp catchUp, ReplicaContext context, DiskWork kind, long timeoutMillis) {
        this.catchUp = catchUp;
        this.replica = replica;
        this.context = context;
        this.kind = kind;
        this.timeoutMillis = timeoutMillis;
        progressMillis = context.getNowMillis();
    }

    abstract boolean isDataMissing();

    /** Returns the start of the missing data. {@code round} rises whenever all donors have failed. */
    abstract ChunkRequest createRequest(int round);

    /** {@code chunk} is empty after a timeout too. {@code callback} receives false to continue with another donor. */
    abstract void storeChunk(int senderId, ChunkRequest request, Chunk chunk, Consumer<Boolean> callback);

    List<Integer> findDonorIds() {
        return replica.findLivePeerIds();
    }

    /** Returns the {@code maxBytes} of a fetch that may start now, or 0. */
    int acquireWindow() {
        return acquirePacedWindow();
    }

    private int acquirePacedWindow() {
        if (!context.scheduler().isDue(kind)) {
            return 0;
        }
        int windowBytes = computeWindowBytes(context.scheduler().getTransferLimit() / 1000 * WINDOW_MILLIS);
        context.scheduler().chargeBytes(kind, windowBytes);
        prepaidBytes = windowBytes;
        return windowBytes;
    }

    /**
     * Like {@link #acquireWindow}, for the few replicas at the head of the node's {@link CopyQueue}. The first fetch of a transfer does
     * not queue, so a small gap closes at once, and one that no donor can fill blocks no other shard.
     */
    final int acquireQueuedWindow() {
        return nextRequest == null || catchUp.requestCopyTurn() ? acquirePacedWindow() : 0;
    }

    /** Keeps the donor's state for a transfer that waits for the scheduler. */
    final void probeDonor() {
        if (nextRequest != null) {
            sendFetch(0);
        }
    }

    /** Returns this shard's share of {@code nodeWindowBytes}, within the node's memory for unstored chunks. */
    final int computeWindowBytes(long nodeWindowBytes) {
        int chunkBytes = context.tuning().chunkBytes();
        long shareBytes =
                Math.min(nodeWindowBytes, context.tuning().logCacheBytes() / 4) / Math.max(1, countSharingReplicas());
        return chunkBytes * (int) Math.max(1, Math.min(MAX_CHUNKS_PER_FETCH, shareBytes / chunkBytes));
    }

    private int countSharingReplicas() {
        int fetchingCount = context.host().countFetchingReplicas();
        return catchUp.hasCopyTurn() ? Math.min(fetchingCount, CopyQueue.MAX_ACTIVE_SHARDS) : fetchingCount;
    }

    /** Returns whether a fetch is running, or one that continues it is due. */
    final boolean isTransferring() {
        return nextRequest != null;
    }

    final boolean isFetching() {
        return isFetching;
    }

    /**
     * Returns the time since a fetch began or a chunk arrived. During a fetch, it omits the round trip, and the time in which the
     * donor's connection delivered data: a chunk that is queued there is not lost.
     */
    final long getIdleMillis() {
        return isFetching
                ? silenceMillis - context.raft().peers().getRoundTripMillis(donorId)
                : context.getNowMillis() - progressMillis;
    }

    final void advanceTransfer() {
        if (isFetching && !context.network().isReceiving(donorId, RaftMessage.LogFetch.getAnswerClass(nonce))) {
            silenceMillis += context.getNowMillis() - sampleMillis;
        }
        sampleMillis = context.getNowMillis();
        if (isFetching && getIdleMillis() >= timeoutMillis) {
            onReply(new CatchUpMessage.ChunkReply(
                    replica.getShard(), nonce, true, Objects.requireNonNull(nextRequest), Chunk.UNAVAILABLE));
        } else if (context.getNowMillis() < nextSendMillis || replica.getHaltReason() != null) {
            return;
        } else if (isFetching) {
            // Repeating the fetch itself would add copies of its chunks to a link that is already slow.
            sendFetch(0);
        } else if (nextRequest != null) {
            if (unstoredCount
                    <= computeWindowBytes(Long.MAX_VALUE) / context.tuning().chunkBytes()) {
                tryStartFetch(nextRequest);
            }
        } else if (unstoredCount == 0 && isDataMissing()) {
            List<Integer> donorIds = findDonorIds();
            if (!donorIds.isEmpty()) {
                // Each shard starts with another donor, so that the transfers of a node spread over its peers.
                donorId = donorIds.get(Math.floorMod(replica.getShard() + failureCount, donorIds.size()));
                tryStartFetch(createRequest(failureCount / donorIds.size()));
            }
        }
    }

    final void onReply(CatchUpMessage.ChunkReply reply) {
        if (!isFetching || reply.nonce() != nonce || !reply.request().equals(nextRequest)) {
            return;
        }
        if (reply.chunk().isEmpty() && !reply.isLast()) {
            // The answer to a probe cannot overtake the chunk on their connection, so the chunk or its fetch was lost.
            nonce = createNonce();
            sendFetch(context.tuning().chunkBytes());
            return;
        }
        context.metrics()
                .count(ReplicaMetrics.Event.CATCH_UP_BYTES, reply.chunk().bytes().length);
        // A chunk has whole entries, so with large records it exceeds any window.
        prepaidBytes -= reply.chunk().bytes().length;
        if (prepaidBytes < 0) {
            context.scheduler().chargeBytes(kind, -prepaidBytes);
            prepaidBytes = 0;
        }
        nextRequest = reply.chunk().findNextRequest();
        isFetching = !reply.isLast() && nextRequest != null;
        recordProgress();
        nextSendMillis = progressMillis + (isFetching ? context.tuning().failureTimeoutMillis() : 0);
        storeReply(reply);
        advanceTransfer();
    }

    private void tryStartFetch(ChunkRequest request) {
        prepaidBytes = Long.MAX_VALUE;
        int windowBytes = acquireWindow();
        if (windowBytes > 0) {
            nextRequest = request;
            isFetching = true;
            nonce = createNonce();
            recordProgress();
            sendFetch(windowBytes);
        }
    }

    /** As in a {@link RaftMessage.LogFetch}, the nonce selects the connection. */
    private long createNonce() {
        return RaftMessage.LogFetch.createNonce(context.raft().random().nextLong(), catchUp.getFetchClass());
    }

    private void recordProgress() {
        progressMillis = context.getNowMillis();
        sampleMillis = progressMillis;
        silenceMillis = 0;
    }

    private void sendFetch(int maxBytes) {
        nextSendMillis = context.getNowMillis() + context.tuning().failureTimeoutMillis();
        context.network()
                .send(
                        donorId,
                        RaftMessage.LogFetch.getAnswerClass(nonce),
                        new CatchUpMessage.ChunkFetch(
                                replica.getShard(), nonce, maxBytes, Objects.requireNonNull(nextRequest)));
    }

    /** Several useless chunks of one donor count as one failure, or the rotation could skip the same donor forever. */
    private void storeReply(CatchUpMessage.ChunkReply reply) {
        int earlierFailureCount = failureCount;
        unstoredCount++;
        storeChunk(donorId, reply.request(), reply.chunk(), isStored -> {
            unstoredCount--;
            if (!isStored && failureCount == earlierFailureCount) {
                nextRequest = null;
                isFetching = false;
                failureCount++;
                nextSendMillis = context.getNowMillis() + 2L * context.tuning().heartbeatMillis();
            }
            advanceTransfer();
        });
    }
}
