package io.fencelog.backup;

import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One pass of the work that a {@link BackupFollower} does beside its backups, so that it does not delay them. */
final class ArchiveMaintenance {
    static final int CONCURRENT_SHARDS = 4;

    /** Keeps the snapshots below a fifth of the copied bytes. */
    private static final int REPLAY_BYTES_PER_SNAPSHOT_BYTE = 4;

    private final BackupContext pass;
    private final FollowOptions options;
    private final BackupManifest latest;
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    private final AtomicBoolean hasRenewedKeys = new AtomicBoolean();

    ArchiveMaintenance(BackupContext pass, FollowOptions options, BackupManifest latest) {
        this.pass = pass;
        this.options = options;
        this.latest = latest;
    }

    /** Merges small files, renews snapshots and keys, and deletes obsolete files. The failure of one shard does not stop the others. */
    CompletableFuture<Void> start() {
        return pass.runOnShardsInTurn(
                        CONCURRENT_SHARDS,
                        shard -> maintainShard(shard).exceptionally(failure -> {
                            firstFailure.compareAndSet(null, Futures.unwrapFailure(failure));
                            return null;
                        }))
                .thenRun(this::deleteObsoleteFiles)
                .thenRun(() -> {
                    Throwable failure = firstFailure.get();
                    if (failure != null) {
                        throw new CompletionException(failure);
                    }
                });
    }

    private CompletableFuture<Void> maintainShard(int shard) {
        BackupContext context = new BackupContext(pass.source(), pass.target(), pass.options(), pass.fetchWindow());
        ShardFiles files = pass.getDirectory()
                .getShardFiles(shard, latest.cuts().get(shard).generation());
        return context.repeatStep(() -> CompletableFuture.completedFuture(mergeTailFiles(context, files)))
                .thenCompose(unused -> renewBase(context, files))
                .thenCompose(unused -> renewKeyChain(context, files))
                .whenComplete((unused, failure) -> context.partialFiles().discardFiles());
    }

    private boolean mergeTailFiles(BackupContext context, ShardFiles files) {
        try {
            return new TailMerger(context, files, options.maxTailFiles()).mergeOldestRun();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private CompletableFuture<Void> renewBase(BackupContext context, ShardFiles files) {
        long snapshotIndex = Objects.requireNonNull(files.getBase()).snapshotIndex();
        long maxReplayBytes = Math.max(
                options.minReplayBytes(),
                REPLAY_BYTES_PER_SNAPSHOT_BYTE
                        * files.getSnapshot(snapshotIndex).fileBytes());
        if (files.estimateBytesAfter(snapshotIndex) <= maxReplayBytes) {
            return CompletableFuture.completedFuture(null);
        }
        return new SnapshotCopier(context, files, snapshotIndex + 1)
                .copySnapshot()
                .thenCompose(unused -> new KeyCopier(context, files, files.getCurrentKeyChainId()).completeBase());
    }

    /** Copies the keys that have not expired into a new chain, or continues an interrupted copy. That may take long, so a pass does it once. */
    private CompletableFuture<Void> renewKeyChain(BackupContext context, ShardFiles files) {
        ShardFiles.Base base = Objects.requireNonNull(files.getBase());
        if (latest.metadata().getSetting(Setting.KEY_RETENTION_MILLIS) == 0
                || base.keyCount() <= base.keyChainId()
                || !files.getKeyChain(base.keyChainId()).isRenewalDue(options.minReplayBytes())
                || hasRenewedKeys.getAndSet(true)) {
            return CompletableFuture.completedFuture(null);
        }
        long lastId = files.getLastKeyChainId();
        return new KeyCopier(context, files, lastId > base.keyChainId() ? lastId : base.keyCount()).completeBase();
    }

    /** The next follower that opens the directory finds those that remain. */
    private void deleteObsoleteFiles() {
        List<BackupFile> obsolete = Stream.generate(pass.target().obsoleteFiles::poll)
                .takeWhile(Objects::nonNull)
                .toList();
        try {
            pass.getDirectory().deleteFiles(obsolete);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
