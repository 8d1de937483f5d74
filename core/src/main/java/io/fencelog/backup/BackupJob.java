package io.fencelog.backup;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.HistoryLostException;
import io.fencelog.api.OffsetTrimmedException;
import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds one backup of a running cluster to a directory. Complete files survive a failure, and the next job continues after them. */
public final class BackupJob {
    /** Each has at most one chunk in flight, which bounds the memory. */
    public static final int CONCURRENT_SHARDS = 8;

    /** A follower's shards mostly wait for the upload of one small file. The fetch window still limits their chunks. */
    static final int CONCURRENT_FOLLOWED_SHARDS = 20;

    /** A leader deletes a temporary checkpoint that was not saved for 15 s. */
    public static final int RENEWAL_INTERVAL_MILLIS = 4000;

    private static final int MAX_CUTS = 20;

    private final BackupContext context;
    private final BackupSource source;
    private final int shardCount;
    private final @Nullable BackupManifest previous;

    /** Per shard, what it shares with the newest backup of a generation that it has not discarded. */
    private final SortedMap<Integer, BackupManifest.RegainedRecords> sharedRecordsByShard =
            new ConcurrentSkipListMap<>();

    private volatile List<ShardBackup> shards = List.of();
    private List<Reply.ShardInfo> cut = List.of();
    private @Nullable List<Backup> boundaryBackups;
    private long cutMillis;
    private int cutCount;

    /** The caller holds the writer's lock of {@code store} until the job has ended. */
    public BackupJob(BackupSource source, ObjectStore store, BackupOptions options) throws IOException {
        this(
                source,
                BackupTarget.open(source, source.metadata(), store, options.owner(), false),
                options,
                new FetchWindow(source.time()));
    }

    BackupJob(BackupSource source, BackupTarget target, BackupOptions options, FetchWindow fetchWindow) {
        this.source = source;
        shardCount = source.metadata().shardCount();
        previous = target.getPrevious();
        context = new BackupContext(
                source,
                target,
                target.isFollowing || target.isFollowed() ? options.withKeptCheckpoint() : options,
                fetchWindow);
    }

    public BackupProgress getProgress() {
        return context.progress();
    }

    /** Completes when the manifest is durable and the checkpoints are moved or deleted. */
    public CompletableFuture<BackupManifest> start() {
        boolean keepCheckpoint = context.options().keepCheckpoint();
        CompletableFuture<BackupManifest> written = prepareShards()
                .thenCompose(unused -> runOnAllShards(ShardBackup::saveFirstCheckpoint))
                .thenCompose(unused -> context.repeatStep(this::copyThroughNewCut))
                .thenCompose(unused -> keepCheckpoint
                        ? CompletableFuture.completedFuture(List.<Void>of())
                        : runOnAllShards(ShardBackup::checkRecordsRetained))
                .thenCompose(unused -> source.readMetadata())
                .thenApply(this::writeManifest)
                .whenComplete((manifest, failure) -> context.partialFiles().discardFiles());
        return keepCheckpoint
                ? written.thenCompose(manifest -> runOnAllShards(ShardBackup::saveLastCheckpoint))
                        .thenCompose(unused -> written)
                : written.handle((manifest, failure) -> runOnAllShards(ShardBackup::deleteCheckpoint))
                        .thenCompose(deleted -> written.thenCombine(deleted, (manifest, unused) -> manifest));
    }

    /** Must be called every {@link #RENEWAL_INTERVAL_MILLIS}, on any thread, until the job has ended. */
    public void renewCheckpoints() {
        if (!context.options().keepCheckpoint()) {
            shards.forEach(ShardBackup::renewCheckpoint);
        }
    }

    /** Makes the job fail after its current calls. Any thread may call this. */
    public void cancel() {
        context.failure()
                .compareAndSet(null, new BackupException("the backup was interrupted; run it again to resume"));
    }

    /** One {@code acceptedGeneration} accepts the losses of all shards, so a failure names each of them. */
    private CompletableFuture<Void> prepareShards() {
        SortedMap<Integer, HistoryLostException> lossesByShard = new ConcurrentSkipListMap<>();
        return Futures.collectShards(shardCount, shard -> prepareShard(shard, loss -> lossesByShard.put(shard, loss)))
                .thenAccept(prepared -> {
                    shards = prepared;
                    if (!lossesByShard.isEmpty()) {
                        throw combineLosses(lossesByShard);
                    }
                });
    }

    private static HistoryLostException combineLosses(SortedMap<Integer, HistoryLostException> lossesByShard) {
        HistoryLostException newest =
                Collections.max(lossesByShard.values(), Comparator.comparingLong(HistoryLostException::getGeneration));
        String ranges = lossesByShard.entrySet().stream()
                .map(loss -> "shard=%d from survivingOffset=%d on"
                        .formatted(loss.getKey(), loss.getValue().getSurvivingOffset()))
                .collect(Collectors.joining(", "));
        return new HistoryLostException(
                "the last backup holds records of %s that the cluster has lost; reconcile them, then continue with generation=%d"
                        .formatted(ranges, newest.getGeneration()),
                newest.getGeneration(),
                newest.getSurvivingOffset());
    }

    private CompletableFuture<ShardBackup> prepareShard(int shard, Consumer<HistoryLostException> lossListener) {
        return source.describeShard(shard)
                .thenCompose(info -> findSurvivingOffset(shard, info.generation(), lossListener)
                        .thenApply(survivingOffset ->
                                new ShardBackup(context, shard, info.generation(), survivingOffset)));
    }

    /** Calls {@code lossListener} if the previous backup holds records that the shard has lost since, unless that loss is accepted. */
    private CompletableFuture<Long> findSurvivingOffset(
            int shard, long generation, Consumer<HistoryLostException> lossListener) {
        if (previous == null) {
            return CompletableFuture.completedFuture(0L);
        }
        return findCommonOffset(shard, generation, previous, lossListener);
    }

    /**
     * Yields the end of the records that the shard shares with the history of {@code manifest}. A shard answers 0 for a
     * generation that it has discarded, although both may continue an earlier one.
     */
    private CompletableFuture<Long> findCommonOffset(
            int shard, long generation, BackupManifest manifest, Consumer<HistoryLostException> lossListener) {
        BackupManifest.ShardCut last = manifest.cuts().get(shard);
        return querySurvivingOffset(shard, generation, last, lossListener).thenCompose(offset -> {
            if (offset == 0 && last.generation() != 0 && (last.endOffset() != 0 || last.generation() != generation)) {
                return findInheritedOffset(shard, generation, manifest);
            }
            if (last.generation() != generation) {
                sharedRecordsByShard.put(shard, new BackupManifest.RegainedRecords(shard, manifest.number(), offset));
            }
            return CompletableFuture.completedFuture(offset);
        });
    }

    /** As {@link #findCommonOffset}, but only for the records that {@code manifest} shares with the preceding generation. */
    private CompletableFuture<Long> findInheritedOffset(int shard, long generation, BackupManifest manifest) {
        List<Backup> backups = readGenerationBoundaries();
        for (int index = backups.size() - 1; index > 0; index--) {
            BackupManifest later = backups.get(index).getManifest();
            BackupManifest earlier = backups.get(index - 1).getManifest();
            if (later.number() <= manifest.number()
                    && earlier.cuts().get(shard).generation()
                            != later.cuts().get(shard).generation()) {
                if (later.survivingOffsets().isEmpty() || earlier.number() != later.number() - 1) {
                    break;
                }
                return findCommonOffset(shard, generation, earlier, loss -> {})
                        .thenApply(offset ->
                                Math.min(offset, later.survivingOffsets().get(shard)));
            }
        }
        return CompletableFuture.completedFuture(0L);
    }

    private synchronized List<Backup> readGenerationBoundaries() {
        if (boundaryBackups == null) {
            try {
                BackupDirectory directory =
                        BackupDirectory.open(context.getDirectory().store, BackupDirectory.Scope.LATEST);
                boundaryBackups = directory.readGenerationBoundaries(
                        directory.readBackup(Objects.requireNonNull(previous).number()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return boundaryBackups;
    }

    private CompletableFuture<Long> querySurvivingOffset(
            int shard, long generation, BackupManifest.ShardCut last, Consumer<HistoryLostException> lossListener) {
        if (last.generation() == generation) {
            return CompletableFuture.completedFuture(last.endOffset());
        }
        boolean isLossAccepted = generation <= context.options().acceptedGeneration();
        // A shard that was rolled back to an earlier generation knows nothing about the later one.
        if (isLossAccepted && generation < last.generation()) {
            return CompletableFuture.completedFuture(0L);
        }
        return source.call(shard, new Request.Read(last.endOffset(), 1, 1, 0, last.generation()))
                .thenApply(page -> last.endOffset())
                .exceptionally(failure -> {
                    Throwable cause = Futures.unwrapFailure(failure);
                    if (cause instanceof HistoryLostException loss) {
                        // A read in abandoned records fails too, with a survivingOffset beyond them.
                        if (!isLossAccepted && loss.getSurvivingOffset() < last.endOffset()) {
                            lossListener.accept(loss);
                        }
                        return Math.min(last.endOffset(), loss.getSurvivingOffset());
                    }
                    if (cause instanceof OffsetTrimmedException) {
                        return last.endOffset();
                    }
                    throw new CompletionException(cause);
                });
    }

    /** Yields whether another cut is needed. */
    private CompletableFuture<Boolean> copyThroughNewCut() {
        if (cutCount++ == MAX_CUTS) {
            throw new FencelogException(
                    ErrorCode.UNAVAILABLE, "the leaders compacted entries that each of " + MAX_CUTS + " cuts needed");
        }
        return context.runOnShardsInTurn(
                        CONCURRENT_SHARDS,
                        shard -> shards.get(shard)
                                .copyBase(!cut.isEmpty() && !shards.get(shard).canReplayThrough(cut.get(shard))))
                .thenCompose(unused -> {
                    cutMillis = source.time().getWallMillis();
                    return new CutTaker(context).takeCut();
                })
                .thenAccept(taken -> cut = taken)
                .thenCompose(unused -> context.runOnShardsInTurn(
                        context.target().isFollowing ? CONCURRENT_FOLLOWED_SHARDS : CONCURRENT_SHARDS,
                        shard -> shards.get(shard).copyThroughCut(cut.get(shard))))
                .thenCompose(unused -> runOnAllShards(ShardBackup::describeAbandonedRecords))
                .thenApply(unused -> !IntStream.range(0, shardCount)
                        .allMatch(shard -> shards.get(shard).canReplayThrough(cut.get(shard))));
    }

    private BackupManifest writeManifest(ClusterMetadata metadata) {
        BackupManifest manifest = new BackupManifest(
                context.target().getNextNumber(),
                cutMillis,
                metadata,
                IntStream.range(0, shardCount)
                        .mapToObj(shard -> shards.get(shard).createCut(cut.get(shard)))
                        .toList(),
                context.options().keepCheckpoint(),
                shards.stream().map(shard -> shard.survivingOffset).toList(),
                sharedRecordsByShard.values().stream()
                        .filter(shared -> shared.endOffset() > shards.get(shared.shard()).survivingOffset)
                        .toList());
        context.target().writeManifest(manifest);
        return manifest;
    }

    private CompletableFuture<List<Void>> runOnAllShards(Function<ShardBackup, CompletableFuture<Void>> step) {
        return Futures.collectResults(shards.stream().map(step).toList());
    }
}
