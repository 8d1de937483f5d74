package io.fencelog.backup;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ChunkRequest.FetchSnapshot;
import io.fencelog.storage.snapshot.PageRewriter;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Copies a snapshot of one shard. Two replicas' files may differ at one index, so the copy starts again under a new leader. */
final class SnapshotCopier {
    private static final int MAX_LEASES = 50;

    private final BackupContext context;
    private final ShardFiles files;
    private final long minIndex;
    private @Nullable Transfer transfer;
    private int leaseCount;

    private record Transfer(BackupFileWriter writer, PageRewriter pages, ChunkRequest next) {}

    SnapshotCopier(BackupContext context, ShardFiles files, long minIndex) {
        this.context = context;
        this.files = files;
        this.minIndex = minIndex;
    }

    /** Copies the leader's snapshot, unless the directory has one that is as recent. */
    CompletableFuture<Void> copySnapshot() {
        return context.repeatStep(() -> transfer == null ? fetchFirstChunk() : fetchNextChunk(transfer));
    }

    private CompletableFuture<Boolean> fetchFirstChunk() {
        if (leaseCount++ == MAX_LEASES) {
            throw new FencelogException(
                    ErrorCode.UNAVAILABLE,
                    "the copy of the snapshot of shard=%d was interrupted %d times".formatted(files.shard, MAX_LEASES));
        }
        return context.fetchChunk(files.shard, new FetchSnapshot(files.generation, minIndex, 0, 0))
                .thenApply(chunk -> chunk.isEmpty()
                        || (files.snapshots.ceilingKey(chunk.index()) == null
                                && storePages(
                                        context.partialFiles().startFile(BackupFile.Kind.STATE, files.shard),
                                        new PageRewriter(context.getHeader()),
                                        chunk)));
    }

    private CompletableFuture<Boolean> fetchNextChunk(Transfer current) {
        transfer = null;
        return context.fetchChunk(files.shard, current.next())
                .thenApply(chunk -> chunk.isEmpty() || storePages(current.writer(), current.pages(), chunk));
    }

    /** Returns whether the copy continues. */
    private boolean storePages(BackupFileWriter writer, PageRewriter pages, Chunk chunk) {
        context.appendFrame(writer, BackupContext.decodeReply(files.shard, () -> {
            pages.rewritePages(chunk.bytes());
            return chunk.bytes();
        }));
        ChunkRequest next = chunk.findNextRequest();
        if (next == null) {
            files.addFile(writer.finishFile((long) files.shard, files.generation, chunk.index()));
        } else {
            transfer = new Transfer(writer, pages, next);
        }
        return next != null;
    }
}
