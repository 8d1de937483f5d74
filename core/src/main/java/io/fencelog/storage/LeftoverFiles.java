package io.fencelog.storage;

import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.PreservedFiles;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.TaskRunner;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides about the files that {@link PreservedFiles} has set aside. One is redundant once its replica is trusted and complete
 * in the same generation. After a later generation, or with abandoned records or keys, it is preserved. A file of the WAL
 * depends on all replicas that may have written to it. Event loop only, after start-up.
 */
final class LeftoverFiles {
    private static final int LIST_INTERVAL_MILLIS = 500;

    /** How long a node has to create its replicas again. This boot or an earlier one may have lost their list with the WAL. */
    private static final int OWNER_TIMEOUT_MILLIS = 60_000;

    private final StorageContext context;
    private final Map<Integer, DiskShardStore> shards;
    private final LostHistory lostHistory;
    private final SegmentReimports reimports;
    private List<PreservedFiles.Leftover> leftovers = List.of();
    private Set<PreservedFiles.Leftover> startupFiles = Set.of();
    private List<String> preservedNames = List.of();
    private final Map<Integer, Long> removedGenerationsByShard = new HashMap<>();
    private final Map<Integer, PrefixImporter> importersByShard = new TreeMap<>();

    /** The only shards whose records a damaged WAL file can hold, where this boot has proof of that. */
    private final Map<PreservedFiles.Leftover, Set<Integer>> shardsByWalFile = new HashMap<>();

    private final long ownerDeadlineMillis;
    private long listedChangeCount = -1;
    private long nextListMillis = Long.MIN_VALUE;

    /** {@code shards} is a live view. */
    LeftoverFiles(StorageContext context, Map<Integer, DiskShardStore> shards, LostHistory lostHistory) {
        this.context = context;
        this.shards = shards;
        this.lostHistory = lostHistory;
        reimports = new SegmentReimports(context, shards);
        ownerDeadlineMillis = context.time.getMonotonicMillis() + OWNER_TIMEOUT_MILLIS;
    }

    void setStartupListing(List<String> names) {
        setDirectoryListing(names);
        startupFiles = Set.copyOf(leftovers);
    }

    private void setDirectoryListing(List<String> names) {
        leftovers = names.stream()
                .flatMap(name -> PreservedFiles.Leftover.parseName(name).stream())
                .toList();
        preservedNames = names.stream().filter(PreservedFiles::isPreserved).toList();
    }

    /** Like {@link #setStartupListing}, for the listing that follows the start-up's renames of damaged WAL files. */
    void addDamagedWalFiles(List<String> names, boolean areAllReplicasKnown) {
        Set<PreservedFiles.Leftover> earlierFiles = startupFiles;
        setStartupListing(names);
        for (PreservedFiles.Leftover file : leftovers) {
            if (areAllReplicasKnown && !earlierFiles.contains(file)) {
                shardsByWalFile.put(file, Set.copyOf(shards.keySet()));
            }
        }
    }

    /** Notes that a complete majority of {@code generation} has replaced the replica of {@code shard}. */
    void onReplicaRemoved(int shard, long generation) {
        removedGenerationsByShard.put(shard, generation);
        if (mayHoldSegments()) {
            // A boot without the replica would preserve its files, so they are deleted before its removal is durable.
            context.writeBarrier.runBeforeLaterWrites(context.segmentWriter, () -> deleteFilesOf(shard, generation));
        }
    }

    /** Blocks. Lists the directory, because {@link #leftovers} may lack the latest files. */
    private void deleteFilesOf(int shard, long generation) throws IOException {
        for (String name : context.disk.listFiles()) {
            if (PreservedFiles.Leftover.parseName(name)
                    .filter(file -> file.generation() == generation)
                    .flatMap(LeftoverFiles::findShard)
                    .equals(Optional.of(shard))) {
                context.disk.delete(name);
            }
        }
        context.preservedFiles.syncChanges();
    }

    void onReplicaReset(int shard, PrefixImporter importer) {
        importersByShard.put(shard, importer);
    }

    List<String> getPreservedNames() {
        return preservedNames;
    }

    /** Returns whether a segment may be out of service, so that no plan of the compactor counts its references. */
    boolean mayHoldSegments() {
        return context.preservedFiles.getChangeCount() != listedChangeCount
                || nextListMillis == Long.MAX_VALUE
                || !leftovers.isEmpty()
                || !preservedNames.isEmpty()
                || shards.values().stream().anyMatch(store -> store.history.hasUnquarantinedFiles());
    }

    /** Returns the lowest generation of the files that may hold entries of {@code shard}. */
    OptionalLong findMinGeneration(int shard) {
        return leftovers.stream()
                .filter(file -> findShard(file).orElse(shard) == shard)
                .mapToLong(file -> Math.max(0, file.generation()))
                .min();
    }

    void tick(long nowMillis) {
        long changeCount = context.preservedFiles.getChangeCount();
        if (nowMillis < nextListMillis
                || (changeCount == listedChangeCount && leftovers.isEmpty() && preservedNames.isEmpty())) {
            return;
        }
        nextListMillis = Long.MAX_VALUE;
        listedChangeCount = changeCount;
        // The segment writer's results arrive in order, so each listed segment is a gap of its replica by then.
        context.segmentWriter.submit(context.disk::listFiles, names -> {
            setDirectoryListing(names);
            leftovers.forEach(this::deleteOrPreserve);
            startImports();
            nextListMillis = context.time.getMonotonicMillis() + LIST_INTERVAL_MILLIS;
        });
    }

    private void startImports() {
        reimports.startImports(leftovers);
        Map<String, String> currentNames = new HashMap<>();
        leftovers.forEach(file -> currentNames.put(file.originalName(), file.name()));
        importersByShard.forEach((shard, importer) -> {
            DiskShardStore successor = shards.get(shard);
            if (successor != null) {
                importer.startImport(successor, currentNames);
            }
        });
    }

    private void deleteOrPreserve(PreservedFiles.Leftover file) {
        Collection<DiskShardStore> owners =
                findShard(file).map(Set::of).orElse(shardsByWalFile.getOrDefault(file, shards.keySet())).stream()
                        .flatMap(shard -> Stream.ofNullable(shards.get(shard)))
                        .toList();
        if (owners.isEmpty() && areOwnersReplaced(file)) {
            deleteFile(file);
        } else if ((owners.isEmpty() && !isAwaitingOwner(file))
                || owners.stream().anyMatch(store -> store.lifecycle.mayHaveLostDataOf(findGeneration(file, store)))) {
            context.segmentWriter.execute(
                    () -> TaskRunner.tryRun(() -> preserveFile(file)), () -> lostHistory.refreshFiles(() -> {}));
        } else if (!owners.isEmpty()
                && owners.stream().allMatch(store -> store.lifecycle.isCompleteIn(findGeneration(file, store)))) {
            deleteFile(file);
        }
    }

    private boolean isAwaitingOwner(PreservedFiles.Leftover file) {
        return startupFiles.contains(file)
                && findShard(file).isPresent()
                && context.time.getMonotonicMillis() < ownerDeadlineMillis;
    }

    /** The name of a WAL file has the highest generation of all shards, which the shard of {@code store} may never have had. */
    private static long findGeneration(PreservedFiles.Leftover file, DiskShardStore store) {
        return findShard(file).isPresent()
                ? file.generation()
                : Math.min(file.generation(), store.lifecycle.getRecoveredGeneration());
    }

    /** A replica that no complete majority has replaced leaves files to be preserved. */
    private boolean areOwnersReplaced(PreservedFiles.Leftover file) {
        if (findShard(file).isPresent()) {
            return findShard(file).map(removedGenerationsByShard::get).equals(Optional.of(file.generation()));
        }
        return removedGenerationsByShard.values().stream().max(Long::compare).equals(Optional.of(file.generation()))
                && preservedNames.isEmpty()
                && leftovers.stream().noneMatch(other -> other.generation() == PreservedFiles.NO_GENERATION);
    }

    private void deleteFile(PreservedFiles.Leftover file) {
        context.segmentWriter.execute(() -> context.disk.delete(file.name()));
    }

    private void preserveFile(PreservedFiles.Leftover file) throws IOException {
        FileName original = FileName.parse(file.originalName());
        if (LostHistoryFile.parseName(file.originalName()).isPresent()) {
            context.preservedFiles.restoreOriginalName(file);
        } else if (original != null
                && (original.kind() == FileName.Kind.FREE || original.kind() == FileName.Kind.ALLOCATING)) {
            // The log had released the contents of such a file.
            context.disk.delete(file.name());
        } else {
            context.preservedFiles.preserveLeftover(file);
        }
    }

    private static Optional<Integer> findShard(PreservedFiles.Leftover file) {
        return Optional.ofNullable(FileName.parse(file.originalName()))
                .filter(FileName::isReplicaFile)
                .map(FileName::getShard)
                .or(() -> LostHistoryFile.parseName(file.originalName()).map(LostHistoryFile::shard));
    }
}
