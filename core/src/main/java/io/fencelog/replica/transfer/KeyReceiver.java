package io.fencelog.replica.transfer;

import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ChunkRequest.FetchKeys;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyCursor;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.storage.file.DiskWork;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/** Fills the gaps in this replica's key index from its peers. */
final class KeyReceiver extends ChunkReceiver {
    /** The index imports one chunk at a time. The head is running. */
    private final Queue<Runnable> imports = new ArrayDeque<>();

    private final Map<KeyCursor, Set<Integer>> lackingIdsByGap = new HashMap<>();

    KeyReceiver(ReplicaCore replica, CatchUp catchUp, ReplicaContext context) {
        super(
                replica,
                catchUp,
                context,
                DiskWork.STATE_FETCH,
                2L * context.tuning().quorumTimeoutMillis());
    }

    /** Returns the donors whose last answer was that they lack every key of {@code gap}. */
    Set<Integer> getLackingIds(KeyCursor gap) {
        return lackingIdsByGap.getOrDefault(gap, Set.of());
    }

    @Override
    boolean isDataMissing() {
        return replica.getKeyIndex().getTransfer().findNextCursor(0) != null
                && replica.getRaft().hasCurrentHistory();
    }

    @Override
    ChunkRequest createRequest(int round) {
        return new FetchKeys(
                Generation.of(replica.getTerm()),
                Objects.requireNonNull(replica.getKeyIndex().getTransfer().findNextCursor(round)));
    }

    @Override
    int acquireWindow() {
        return acquireQueuedWindow();
    }

    @Override
    void storeChunk(int senderId, ChunkRequest request, Chunk chunk, Consumer<Boolean> callback) {
        recordAnswer(senderId, ((FetchKeys) request).cursor(), chunk);
        imports.add(() -> importChunk(request, chunk, isStored -> {
            imports.remove();
            if (!imports.isEmpty()) {
                imports.element().run();
            }
            callback.accept(isStored);
        }));
        if (imports.size() == 1) {
            imports.element().run();
        }
    }

    private void recordAnswer(int donorId, KeyCursor gap, Chunk chunk) {
        lackingIdsByGap.keySet().retainAll(replica.getKeyIndex().getGaps());
        Set<Integer> lackingIds = lackingIdsByGap.computeIfAbsent(gap, unused -> new HashSet<>());
        if (chunk.isEmpty() && chunk.index() != Chunk.UNAVAILABLE.index()) {
            lackingIds.add(donorId);
        } else {
            lackingIds.remove(donorId);
        }
    }

    private void importChunk(ChunkRequest request, Chunk chunk, Consumer<Boolean> callback) {
        // In a lost history, other keys may have the same ordinals.
        if (chunk.isEmpty()
                || replica.getHaltReason() != null
                || request.generation() != Generation.of(replica.getTerm())) {
            callback.accept(false);
        } else {
            replica.getKeyIndex().getTransfer().importChunk(chunk.bytes(), callback);
        }
    }
}
