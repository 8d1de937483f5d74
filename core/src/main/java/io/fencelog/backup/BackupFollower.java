package io.fencelog.backup;

import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.objects.ObjectStore;
import io.fencelog.storage.objects.StoreRefusedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds one backup after another to a directory, and keeps its checkpoint. It lists the recent files once, and forgets old ones, so its cost
 * does not depend on the earlier backups. While another process adds backups, it stands by.
 */
public final class BackupFollower {
    /** Enough for a backup and for the maintenance beside it. */
    public static final int THREAD_COUNT = BackupJob.CONCURRENT_FOLLOWED_SHARDS + ArchiveMaintenance.CONCURRENT_SHARDS;

    private static final int STANDBY_INTERVALS = 3;
    private static final int MAX_RETRY_MILLIS = 2000;
    private static final int MAINTENANCE_RETRY_BACKUPS = 16;

    private final BackupSource source;
    private final ObjectStore store;
    private final BackupOptions options;
    private final FollowOptions followOptions;
    private final LongFunction<Executor> delayedExecutors;
    private final Listener listener;
    private final FetchWindow fetchWindow;

    /** Null until the directory is listed, and once that listing may be outdated. */
    private volatile @Nullable BackupTarget target;

    private volatile long nextMaintenanceNumber;
    private CompletableFuture<Void> maintenance = CompletableFuture.completedFuture(null);

    /** The latest backup of the other process, while this one stands by. */
    private @Nullable Long standbyNumber;

    private boolean hasOpenedTarget;
    private boolean hadPermanentFailure;

    /** Receives the events of a follower, on any thread. */
    public interface Listener {
        /** The manifest is durable, and the checkpoint has moved. */
        void onBackup(BackupManifest manifest, BackupProgress progress);

        /** The follower continues. */
        void onProblem(String description);
    }

    /**
     * The caller holds the writer's lock of {@code store} while the follower runs. {@code delayedExecutors} returns the
     * executor of {@code source} with a delay in milliseconds.
     */
    public BackupFollower(
            BackupSource source,
            ObjectStore store,
            BackupOptions options,
            FollowOptions followOptions,
            LongFunction<Executor> delayedExecutors,
            Listener listener) {
        this.source = source;
        this.store = store;
        this.options = options;
        this.followOptions = followOptions;
        this.delayedExecutors = delayedExecutors;
        this.listener = listener;
        fetchWindow = new FetchWindow(source.time());
    }

    /** The result completes only with a failure that needs an operator. The process may be killed at any time. */
    public CompletableFuture<Void> start() {
        return source.repeatStep(() -> {
            long dueMillis = source.time().getMonotonicMillis() + followOptions.intervalMillis();
            return CompletableFuture.supplyAsync(this::runRound, source.executor())
                    .thenCompose(Function.identity())
                    .handle((unused, failure) -> {
                        if (failure != null) {
                            handleFailure(Futures.unwrapFailure(failure));
                        }
                        return computeDelayMillis(dueMillis, failure != null);
                    })
                    .thenCompose(millis -> CompletableFuture.supplyAsync(() -> true, delayedExecutors.apply(millis)));
        });
    }

    private long computeDelayMillis(long dueMillis, boolean hasFailed) {
        if (standbyNumber != null) {
            return STANDBY_INTERVALS * followOptions.intervalMillis();
        }
        long delayMillis = Math.max(0, dueMillis - source.time().getMonotonicMillis());
        return hasFailed ? Math.min(delayMillis, MAX_RETRY_MILLIS) : delayMillis;
    }

    private CompletableFuture<Void> runRound() {
        BackupTarget current = target;
        if (current != null) {
            return takeBackup(current);
        }
        // A new cluster may have chosen its instance ID since the connection was made.
        return continuesStandby()
                ? CompletableFuture.completedFuture(null)
                : source.readMetadata().thenApply(this::openTarget).thenCompose(this::takeBackup);
    }

    private boolean continuesStandby() {
        if (standbyNumber != null) {
            try {
                long number = BackupDirectory.findMaxNumber(
                        BackupDirectory.listFiles(store, BackupFile.Kind.COMPLETION), BackupFile.Kind.COMPLETION);
                standbyNumber = number > standbyNumber ? number : null;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return standbyNumber != null;
    }

    private BackupTarget openTarget(ClusterMetadata metadata) {
        try {
            BackupTarget opened = BackupTarget.open(source, metadata, store, options.owner(), true);
            target = opened;
            hasOpenedTarget = true;
            return opened;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private CompletableFuture<Void> takeBackup(BackupTarget current) {
        BackupManifest previous = current.getPrevious();
        BackupJob job = new BackupJob(source, current, options, fetchWindow);
        return job.start().thenAccept(manifest -> {
            hadPermanentFailure = false;
            listener.onBackup(manifest, job.getProgress());
            if (previous != null) {
                reportMissedRecords(current.directory, previous, manifest);
            }
            for (int shard = 0; shard < manifest.cuts().size(); shard++) {
                BackupManifest.ShardCut cut = manifest.cuts().get(shard);
                current.directory.getShardFiles(shard, cut.generation()).forgetFilesBefore(cut);
            }
            if (maintenance.isDone() && manifest.number() >= nextMaintenanceNumber) {
                maintenance = startMaintenance(current, manifest);
            }
        });
    }

    private void reportMissedRecords(BackupDirectory directory, BackupManifest previous, BackupManifest manifest) {
        for (int shard = 0; shard < manifest.cuts().size(); shard++) {
            BackupManifest.ShardCut last = previous.cuts().get(shard);
            BackupManifest.ShardCut cut = manifest.cuts().get(shard);
            long missedCount =
                    cut.endOffset() - last.endOffset() - (cut.archivedRecordCount() - last.archivedRecordCount());
            if (cut.generation() == last.generation() && cut.trimOffset() > last.endOffset() && missedCount > 0) {
                listener.onProblem(directory.formatFinding(
                        "lacks %d records of shard=%d after offset=%d: they were trimmed while it had no checkpoint"
                                .formatted(missedCount, shard, last.endOffset())));
            }
        }
    }

    private CompletableFuture<Void> startMaintenance(BackupTarget current, BackupManifest manifest) {
        BackupContext context = new BackupContext(source, current, options, fetchWindow);
        return new ArchiveMaintenance(context, followOptions, manifest).start().exceptionally(failure -> {
            Throwable cause = Futures.unwrapFailure(failure);
            listener.onProblem("cannot merge files or renew a snapshot, and will retry: " + cause.getMessage());
            nextMaintenanceNumber = manifest.number() + MAINTENANCE_RETRY_BACKUPS;
            if (cause instanceof DeletedFileException) {
                target = null;
            }
            return null;
        });
    }

    /** A recovery during a backup or an outdated listing fails once like a permanent cause, so only the second such failure ends it. */
    private void handleFailure(Throwable cause) {
        BackupTarget current = target;
        if (cause instanceof BackupConflictException) {
            standbyNumber = current == null ? 0 : current.getNextNumber();
            target = null;
            listener.onProblem(cause.getMessage() + "; standing by until that process stops");
            return;
        }
        if (!isTransient(cause)) {
            if (hadPermanentFailure || !hasOpenedTarget) {
                throw new CompletionException(cause);
            }
            hadPermanentFailure = true;
            target = null;
        }
        listener.onProblem("the backup failed, and will be repeated: " + cause.getMessage());
    }

    /** Once the store has accepted the settings, a refusal may end too, as when credentials are renewed or a quota is raised. */
    private boolean isTransient(Throwable failure) {
        return Futures.isRetriable(failure)
                || Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                        .filter(IOException.class::isInstance)
                        .findFirst()
                        .filter(cause -> !(cause instanceof DamagedFileException)
                                && (hasOpenedTarget || !(cause instanceof StoreRefusedException)))
                        .isPresent();
    }
}
