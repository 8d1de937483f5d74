package io.fencelog.replica.dataloss;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.serve.LeaderTask;
import io.fencelog.replica.serve.ProposalQueue;
import io.fencelog.replica.state.RecoveryStage;
import io.fencelog.replica.state.ShardState;
import io.fencelog.replica.transfer.LostKeyDonor;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores a replay marker for each absent key in the {@code lost-history} files of the running nodes. Such a request may have
 * been answered, so its retry must not count as new. Every step is idempotent, so each leader starts from the beginning.
 */
final class LostKeyImport implements LeaderTask {
    private static final long RETRY_MILLIS = 100;
    private static final long POLL_INTERVAL_MILLIS = 10_000;

    private final ReplicaCore replica;
    private final LostKeyDonor localDonor;
    private final ReplicaContext context;
    private final ShardState state;
    private final KeyRepairs repairs;
    private final SortedMap<Integer, Source> sourcesByNode = new TreeMap<>();
    private long nextUpdateMillis = Long.MIN_VALUE;

    /** The progress through the files of one node. */
    private final class Source {
        final long nonce = context.raft().random().nextLong();
        ChunkRequest.FetchLostKeys request = new ChunkRequest.FetchLostKeys(state.getLostGeneration(), 0, 0, 0);
        long dueMillis = Long.MIN_VALUE;
        boolean isComplete;
        boolean isAlive;
        long replyDeadlineMillis = Long.MIN_VALUE;

        /** A node that shares no shard with this one sends no heartbeats, so its replies count too. */
        boolean isRunning() {
            return isAlive || context.getNowMillis() < replyDeadlineMillis;
        }

        /** A node may return with other files. */
        void setAlive(boolean isAliveNow) {
            if (isAliveNow && !isAlive) {
                isComplete = false;
                dueMillis = Long.MIN_VALUE;
            }
            isAlive = isAliveNow;
        }
    }

    LostKeyImport(ReplicaCore replica, LostKeyDonor localDonor, ReplicaContext context, ProposalQueue proposals) {
        this.localDonor = localDonor;
        this.replica = replica;
        this.context = context;
        state = replica.getState();
        repairs = new KeyRepairs(replica, context, proposals);
    }

    @Override
    public void tick() {
        if (state.getLostGeneration() == 0
                || replica.isAwaitingGeneration()
                || replica.getShard() == ClusterMetadata.METADATA_SHARD
                || !state.supports(CommandType.STORE_KEY)) {
            return;
        }
        if (context.getNowMillis() >= nextUpdateMillis) {
            nextUpdateMillis = context.getNowMillis() + RETRY_MILLIS;
            updateSources();
        }
        repairs.tick();
        if (repairs.isIdle()) {
            sourcesByNode.forEach(this::fetchIfDue);
        }
    }

    void onReply(int senderId, CatchUpMessage.ChunkReply reply) {
        Source source = sourcesByNode.get(senderId);
        if (source != null && reply.nonce() == source.nonce) {
            storeChunk(source, reply.request(), reply.chunk());
        }
    }

    /** Returns why the shard must not open yet, or null. The files of {@code lostNodeIds} are awaited only while they run. */
    Reply.@Nullable Failure findOpeningRefusal(Set<Integer> lostNodeIds) {
        if (state.getRecoveryStage() == RecoveryStage.ORPHANS) {
            // Apply refuses this too, but the search may end before the entry.
            return new Reply.Failure(
                    ErrorCode.UNAVAILABLE,
                    "the shard has yet to identify the orphaned credits of generation=" + state.getLostGeneration());
        }
        boolean isOpen = state.getRecoveryStage() == RecoveryStage.OPEN
                && state.getKeys().isReconciled(state.getLostGeneration());
        if (isOpen || !state.supports(CommandType.STORE_KEY)) {
            return null;
        }
        updateSources();
        List<Integer> absentIds = findIncompleteIds(false)
                .filter(nodeId -> !lostNodeIds.contains(nodeId))
                .toList();
        if (!absentIds.isEmpty()) {
            return new Reply.Failure(
                    ErrorCode.UNAVAILABLE,
                    "nodes %s are unreachable, and may hold idempotency keys that shard=%d has lost; start them, or name them with --lost (lostNodes over HTTP) if their data is gone"
                            .formatted(absentIds, replica.getShard()));
        }
        List<Integer> pendingIds = findIncompleteIds(true).toList();
        return pendingIds.isEmpty() && repairs.isIdle()
                ? null
                : new Reply.Failure(
                        ErrorCode.UNAVAILABLE,
                        "shard=%d has yet to store the keys in the lost-history files of nodes %s; if this lasts, see their status and logs"
                                .formatted(replica.getShard(), pendingIds));
    }

    private Stream<Integer> findIncompleteIds(boolean isRunning) {
        return sourcesByNode.entrySet().stream()
                .filter(source ->
                        !source.getValue().isComplete && source.getValue().isRunning() == isRunning)
                .map(Map.Entry::getKey);
    }

    /** Any node may have held the shard, in the lost history or before a move. */
    private void updateSources() {
        Set<Integer> nodeIds = new TreeSet<>(replica.getMembership().getMembers());
        context.host().getMetadata().nodes().forEach(node -> nodeIds.add(node.id()));
        sourcesByNode.keySet().retainAll(nodeIds);
        for (int nodeId : nodeIds) {
            sourcesByNode
                    .computeIfAbsent(nodeId, unused -> new Source())
                    .setAlive(nodeId == context.raft().nodeId()
                            || context.raft().peers().isAlive(nodeId));
        }
    }

    private void fetchIfDue(int nodeId, Source source) {
        if (context.getNowMillis() < source.dueMillis) {
            return;
        }
        source.dueMillis = context.getNowMillis() + 2L * context.tuning().quorumTimeoutMillis();
        ChunkRequest.FetchLostKeys request = source.request;
        if (nodeId == context.raft().nodeId()) {
            localDonor.readKeys(request, chunk -> storeChunk(source, request, chunk));
        } else {
            context.network()
                    .send(
                            nodeId,
                            TrafficClass.BULK,
                            new CatchUpMessage.ChunkFetch(
                                    replica.getShard(),
                                    source.nonce,
                                    context.tuning().chunkBytes(),
                                    request));
        }
    }

    private void storeChunk(Source source, ChunkRequest request, Chunk chunk) {
        if (!request.equals(source.request)) {
            return;
        }
        source.replyDeadlineMillis =
                context.getNowMillis() + 2L * context.tuning().quorumTimeoutMillis();
        if (chunk.findNextRequest() instanceof ChunkRequest.FetchLostKeys next) {
            for (LostKeyDonor.SavedKey key : LostKeyDonor.decodeKeys(chunk)) {
                repairs.storeReplayMarker(key.id(), state.getTerms().hasTermAfter(key.index() - 1, key.term()));
            }
            source.isComplete = next.equals(request);
            source.request = next;
            source.dueMillis = context.getNowMillis() + (source.isComplete ? POLL_INTERVAL_MILLIS : 0);
        } else {
            source.isComplete = false;
            source.dueMillis = context.getNowMillis() + RETRY_MILLIS;
        }
    }
}
