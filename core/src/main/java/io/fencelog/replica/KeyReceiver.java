package io.fencelog.replica;

import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ChunkRequest.FetchKeys;
import io.fencelog.protocol.Generation;
import io.fencelog.storage.file.DiskWork;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;

/** Fills the gaps in this replica's key index from its peers. */
final class KeyReceiver extends ChunkReceiver {
    /** The index imports one chunk at a time. The head is running. */
    private final Queue<Runnable> imports = new ArrayDeque<>();

    KeyReceiver(Replica replica, ReplicaContext context) {
        super(replica, context, DiskWork.STATE_FETCH, 2L * context.tuning().quorumTimeoutMillis());
    }

    @Override
    boolean isDataMissing() {
        return replica.getKeyIndex().getTransfer().findNextCursor() != null
                && replica.getRaft().hasCurrentHistory();
    }

    @Override
    ChunkRequest createRequest(int round) {
        return new FetchKeys(
                Generation.of(replica.getTerm()),
                Objects.requireNonNull(replica.getKeyIndex().getTransfer().findNextCursor()));
    }

    @Override
    void storeChunk(int senderId, ChunkRequest request, Chunk chunk, Consumer<Boolean> callback) {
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
