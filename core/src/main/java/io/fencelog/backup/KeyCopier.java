package io.fencelog.backup;

import io.fencelog.protocol.BackupLayouts;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.ChunkRequest.FetchKeys;
import io.fencelog.protocol.KeyCursor;
import io.fencelog.protocol.KeyId;
import io.fencelog.storage.keys.KeyChunk;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Extends the files with one shard's idempotency keys. Each file holds one range of ordinals, as its donor chose it. */
final class KeyCopier {
    private final BackupContext context;
    private final ShardFiles files;
    private final KeyChain chain;
    private long keyCount;
    private @Nullable Transfer transfer;

    private record Transfer(BackupFileWriter writer, KeyCursor next) {}

    KeyCopier(BackupContext context, ShardFiles files, long chainId) {
        chain = files.getKeyChain(chainId);
        this.context = context;
        this.files = files;
    }

    /** Copies the keys of the directory's latest snapshot into the chain, after which backups can replay from it. */
    CompletableFuture<Void> completeBase() {
        long snapshotIndex = files.snapshots.lastKey();
        return context.source()
                .fetchBytes(files.shard, new BackupRequest.DescribeKeys(files.generation, snapshotIndex))
                .thenAccept(bytes -> keyCount = BackupLayouts.decode(BackupRequest.KeyCount.class, bytes)
                        .keyCount())
                .thenCompose(unused -> context.repeatStep(this::copyNextChunk))
                .thenRun(() -> files.offerBase(new ShardFiles.Base(snapshotIndex, keyCount, chain.id)));
    }

    private CompletableFuture<Boolean> copyNextChunk() {
        KeyCursor cursor = transfer == null ? findMissingRange() : transfer.next();
        return cursor.fromOrdinal() >= cursor.endOrdinal()
                ? CompletableFuture.completedFuture(false)
                : context.fetchChunk(files.shard, new FetchKeys(files.generation, cursor))
                        .thenAccept(chunk -> storeChunk(chunk.bytes()))
                        .thenApply(unused -> true);
    }

    private KeyCursor findMissingRange() {
        RangeSet.Range missing = chain.findMissingOrdinals(keyCount);
        return new KeyCursor(missing.start(), missing.end(), KeyId.MIN);
    }

    /** A new leader may have other runs, and then starts a shorter range from its beginning. */
    private void storeChunk(byte[] bytes) {
        KeyChunk chunk = BackupContext.decodeReply(files.shard, () -> KeyChunk.decode(bytes));
        BackupFileWriter writer = transfer != null && transfer.next().equals(chunk.start())
                ? transfer.writer()
                : context.partialFiles().startFile(chain.getFileKind(), files.shard);
        context.appendFrame(writer, bytes);
        KeyCursor next = chunk.getNextCursor(chunk.start().endOrdinal());
        transfer = next == null ? null : new Transfer(writer, next);
        if (next == null) {
            chain.addFile(writer.finishFile(chain.createFields(
                    files, chunk.start().fromOrdinal(), chunk.start().endOrdinal())));
        }
    }
}
