package io.fencelog.backup;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.protocol.BackupLayouts;
import io.fencelog.protocol.BackupRequest;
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

    private record Transfer(BackupRequest.SnapshotLease lease, BackupFileWriter writer, PageRewriter pages) {}

    SnapshotCopier(BackupContext context, ShardFiles files, long minIndex) {
        this.context = context;
        this.files = files;
        this.minIndex = minIndex;
    }

    /** Copies the leader's snapshot, unless the directory has one that is as recent. */
    CompletableFuture<Void> copySnapshot() {
        return context.repeatStep(() -> transfer == null ? pinSnapshot() : fetchPages(transfer));
    }

    private CompletableFuture<Boolean> pinSnapshot() {
        if (leaseCount++ == MAX_LEASES) {
            throw new FencelogException(
                    ErrorCode.UNAVAILABLE,
                    "the copy of the snapshot of shard=%d was interrupted %d times".formatted(files.shard, MAX_LEASES));
        }
        return context.source()
                .fetchBytes(files.shard, new BackupRequest.PinSnapshot(files.generation, minIndex))
                .thenApply(bytes -> {
                    BackupRequest.SnapshotLease lease = BackupLayouts.decode(BackupRequest.SnapshotLease.class, bytes);
                    if (files.snapshots.ceilingKey(lease.index()) == null) {
                        transfer = new Transfer(
                                lease,
                                context.directory().startFile(BackupFile.Kind.STATE, files.shard),
                                new PageRewriter(context.getHeader()));
                    }
                    return transfer != null;
                });
    }

    private CompletableFuture<Boolean> fetchPages(Transfer current) {
        return context.source()
                .fetchBytes(
                        files.shard,
                        new BackupRequest.FetchSnapshot(
                                current.lease().leaseId(), current.pages().getPosition()))
                .thenApply(bytes -> storePages(current, bytes));
    }

    /** Returns whether the copy continues. */
    private boolean storePages(Transfer current, byte[] bytes) {
        if (bytes.length == 0) {
            transfer = null;
            return true;
        }
        context.appendFrame(current.writer(), BackupContext.decodeReply(files.shard, () -> {
            current.pages().rewritePages(bytes);
            return bytes;
        }));
        if (current.pages().getPosition() < current.lease().fileBytes()) {
            return true;
        }
        files.addFile(current.writer()
                .finishFile(
                        (long) files.shard, files.generation, current.lease().index()));
        return false;
    }
}
