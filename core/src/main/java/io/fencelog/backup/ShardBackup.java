package io.fencelog.backup;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.state.AbandonedRecords;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The steps of a {@link BackupJob} on one shard. They run one at a time, except for {@link #renewCheckpoint}. */
final class ShardBackup {
    /** See {@link BackupManifest#survivingOffsets}. */
    final long survivingOffset;

    private final BackupContext context;
    private final ShardFiles files;
    private final RecordCopier records;
    private final String consumerName;
    private final AtomicBoolean isRenewing = new AtomicBoolean();
    private AbandonedRecords abandoned = AbandonedRecords.NONE;

    /** Chosen before the cut is taken, so that its snapshot does not follow the cut. */
    private ShardFiles.@Nullable Base base;

    /** The offset at which the checkpoint was saved; {@code DELETE} before that, and from the start of its deletion on. */
    private volatile long savedOffset = Command.SetCheckpoint.DELETE;

    ShardBackup(BackupContext context, int shard, long generation, long survivingOffset) {
        this.survivingOffset = survivingOffset;
        this.context = context;
        files = context.getDirectory().getShardFiles(shard, generation);
        records = new RecordCopier(context, files);
        String keptName = context.getDirectory().getConsumerName();
        consumerName = context.options().keepCheckpoint() ? keptName : BackupCheckpoints.toTemporaryName(keptName);
    }

    /** Makes the cluster keep the records after the previous backup. The files of unfinished ones are in no manifest. */
    CompletableFuture<Void> saveFirstCheckpoint() {
        return saveCheckpoint(Math.min(survivingOffset, records.getEndOffset()));
    }

    /** Releases the copied records, which a manifest must cover. */
    CompletableFuture<Void> saveLastCheckpoint() {
        return saveCheckpoint(records.getEndOffset());
    }

    /** Makes the cluster keep the records from {@code offset} on, as far as it still has them. */
    private CompletableFuture<Void> saveCheckpoint(long offset) {
        return changeCheckpoint(consumerName, info -> {
            savedOffset = Math.max(info.trimOffset(), Math.min(info.endOffset(), offset));
            // A follower's first save makes the delayed deletions of earlier backups stale. An idle shard then logs
            // nothing.
            boolean isSaved = context.target().isFollowing
                    && context.target().hasAddedBackup()
                    && Objects.equals(info.checkpoints().get(consumerName), savedOffset);
            return isSaved ? OptionalLong.empty() : OptionalLong.of(savedOffset);
        });
    }

    /** A deletion that starts after the read makes the renewal stale. */
    @SuppressWarnings("FutureReturnValueIgnored") // checkRecordsRetained detects the effect of failures.
    void renewCheckpoint() {
        if (isRenewing.compareAndSet(false, true)) {
            BackupSource source = context.source().withoutExecutor();
            source.describeShard(files.shard)
                    .thenCompose(info -> {
                        long offset = savedOffset;
                        return offset == Command.SetCheckpoint.DELETE
                                ? CompletableFuture.<Reply>completedFuture(info)
                                : source.call(
                                        files.shard,
                                        new Command.SetCheckpoint(
                                                consumerName, offset, info.getCheckpointCondition(), files.generation),
                                        1);
                    })
                    .whenComplete((reply, failure) -> isRenewing.set(false));
        }
    }

    /** Fails if a trim has passed the checkpoint, because a copy skips trimmed records. */
    CompletableFuture<Void> checkRecordsRetained() {
        return context.source().describeShard(files.shard).thenAccept(info -> {
            if (info.trimOffset() > savedOffset) {
                throw new FencelogException(
                        ErrorCode.UNAVAILABLE,
                        "checkpoint=%s at offset=%d of shard=%d expired or was deleted during the backup, and trimOffset=%d has passed it, so records may be missing; run it again"
                                .formatted(consumerName, savedOffset, files.shard, info.trimOffset()));
            }
        });
    }

    /** Also deletes the checkpoint that an earlier backup has kept, unless a follower has started meanwhile. */
    CompletableFuture<Void> deleteCheckpoint() {
        savedOffset = Command.SetCheckpoint.DELETE;
        OptionalLong deletion = OptionalLong.of(Command.SetCheckpoint.DELETE);
        return CompletableFuture.allOf(
                changeCheckpoint(consumerName, info -> deletion),
                changeCheckpoint(
                        context.getDirectory().getConsumerName(),
                        info -> context.target().isFollowed() ? OptionalLong.empty() : deletion));
    }

    /**
     * Copies the present records and keys, and a snapshot from which to replay, so that little remains after the cut. A follower
     * renews its snapshots in the background, and copies one here only if {@code needsNewBase} or if it has none.
     */
    CompletableFuture<Void> copyBase(boolean needsNewBase) {
        base = files.getBase();
        if (context.target().isFollowing && !needsNewBase && base != null) {
            return CompletableFuture.completedFuture(null);
        }
        return context.source()
                .describeShard(files.shard)
                .thenCompose(info -> records.copyThrough(info).thenCompose(unused -> {
                    long minIndex = records.getMinSnapshotIndex(info.readIndex());
                    return canReuseSnapshot(minIndex)
                            ? CompletableFuture.completedFuture(null)
                            : new SnapshotCopier(context, files, minIndex).copySnapshot();
                }))
                .thenRun(records::finishFile)
                .thenCompose(unused -> new KeyCopier(context, files, files.getCurrentKeyChainId()).completeBase())
                .thenRun(() -> base = files.getBase());
    }

    CompletableFuture<Void> copyThroughCut(Reply.ShardInfo cut) {

        return records.copyThrough(cut).thenRun(records::finishFile);
    }

    /** Follows {@link #copyThroughCut}, which skips the abandoned records. */
    CompletableFuture<Void> describeAbandonedRecords() {
        return context.source()
                .fetchBytes(files.shard, new BackupRequest.DescribeAbandoned(files.generation))
                .thenAccept(bytes -> abandoned = BackupContext.decodeReply(
                        files.shard,
                        () -> AbandonedRecords.decode(new DataInputStream(new ByteArrayInputStream(bytes)))));
    }

    /** Returns false if the leader has compacted entries that follow the snapshot, which a later snapshot has to cover. */
    boolean canReplayThrough(Reply.ShardInfo cut) {
        return files.findMissingIndex(Objects.requireNonNull(base).snapshotIndex() + 1) > cut.readIndex();
    }

    /**
     * Fails unless every file for a restore, of earlier backups too, is present and has its size. A follower relies on its
     * listing and on its own writes instead, because that check takes time in proportion to the files.
     */
    BackupManifest.ShardCut createCut(Reply.ShardInfo info) {
        ShardFiles.Base chosen = Objects.requireNonNull(base);
        BackupManifest.ShardCut position = new BackupManifest.ShardCut(
                files.generation,
                info.readIndex(),
                info.trimOffset(),
                info.endOffset(),
                chosen.snapshotIndex(),
                chosen.keyCount(),
                0,
                0,
                abandoned,
                chosen.keyChainId());
        boolean isFollowing = context.target().isFollowing;
        boolean hasFixedFiles = !isFollowing
                && context.getDirectory().store.hasLocks()
                && files.getTailFiles().isEmpty();
        BackupManifest.ShardCut cut = position.withFiles(
                hasFixedFiles ? files.computeChecksum(position) : BackupManifest.ShardCut.ANY_FILES,
                files.countRecords(info.endOffset()));
        String defect = isFollowing ? files.findLogDefect(cut) : files.findDefect(cut);
        if (defect != null) {
            throw context.getDirectory()
                    .createFailure("is incomplete: for shard=%d, %s; put it back, or use another directory"
                            .formatted(files.shard, defect));
        }
        try {
            for (BackupFile file : isFollowing ? List.<BackupFile>of() : files.selectRestoredFiles(cut)) {
                context.getDirectory().checkFile(file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return cut;
    }

    /** Waiting for as many bytes of entries as the snapshot has keeps snapshots below about half of the directory. */
    private boolean canReuseSnapshot(long minIndex) {
        Map.Entry<Long, BackupFile> latest = files.snapshots.lastEntry();
        return latest != null
                && latest.getKey() >= minIndex
                && records.estimateBytesAfter(latest.getKey())
                        <= latest.getValue().fileBytes();
    }

    /** Reads first, as every change of a checkpoint does. A trim or a duplicate attempt after that read makes it start again. */
    private CompletableFuture<Void> changeCheckpoint(
            String consumer, Function<Reply.ShardInfo, OptionalLong> offsetForInfo) {
        BackupSource source = context.source();
        return source.repeatStep(() -> source.describeShard(files.shard)
                .thenCompose(info -> {
                    OptionalLong offset = offsetForInfo.apply(info);
                    return offset.isEmpty()
                            ? CompletableFuture.<Reply>completedFuture(info)
                            : source.call(
                                    files.shard,
                                    new Command.SetCheckpoint(
                                            consumer,
                                            offset.getAsLong(),
                                            info.getCheckpointCondition(),
                                            files.generation));
                })
                .handle((reply, failure) -> {
                    if (failure != null
                            && !(Futures.unwrapFailure(failure) instanceof FencelogException refusal
                                    && (refusal.getCode() == ErrorCode.FENCED
                                            || refusal.getCode() == ErrorCode.OFFSET_TRIMMED))) {
                        throw new CompletionException(Futures.unwrapFailure(failure));
                    }
                    return failure != null;
                }));
    }
}
