package io.fencelog.storage;

import io.fencelog.protocol.Generation;
import io.fencelog.protocol.LogEntry;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.segment.Extent;
import io.fencelog.storage.segment.SyncPoint;
import io.fencelog.storage.wal.WalLayout;
import io.fencelog.storage.wal.WalReader;
import io.fencelog.storage.wal.WalRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists a data directory, replays its WAL and judges how far it can be trusted. It changes nothing. */
final class DirectoryScan {
    private static final long GENERATION_ORIGIN_SECONDS = 1_600_000_000;

    /** Leaves room for further boots, whatever the clock says. */
    private static final int MAX_CLOCK_GENERATION = 2_000_000_000;

    /** The first directory format whose hard states have each {@link HardState.LateSuffix}. */
    private static final int LATE_SUFFIX_FORMAT_VERSION = 4;

    final WalLayout layout;
    final SortedMap<Integer, byte[]> nodeValues;
    final List<String> damage;
    final @Nullable String discardedFrame;
    final List<StoredShard> shards = new ArrayList<>();
    final List<FileName> obsoleteFiles = new ArrayList<>();

    /** The limit that this scan has applied to the trust of every shard. */
    final DiskTrust trust;

    /** The files that are newer than a restored backup, or than what remains of a damaged WAL. They are no part of any other result. */
    final List<FileName> leftoverFiles = new ArrayList<>();

    final List<FileName> markers;

    /** The files that may hold records which the replay has missed. They stay part of {@link #layout}. */
    final List<FileName> damagedWalFiles;

    /** Whether the WAL proves that no replica lies wholly in its missing records. */
    final boolean areAllReplicasKnown;

    /** See {@link WalReplay#findDetachedEntries}. */
    final SortedMap<Integer, List<List<LogEntry>>> detachedEntries;

    /** The identity file that stays unchanged until this boot is recorded: a valid one, or the fingerprinted one. */
    final int retainedIdentityCopy;

    /** Exceeds the generation in every file ID, even if the identity files were lost. */
    private final int minNextGeneration;

    /** One identity file keeps its earlier format until a boot has made the rewritten manifests durable. */
    private final boolean lacksLateSuffixes;

    DirectoryScan(Disk disk, Identity identity) throws IOException {
        lacksLateSuffixes = Stream.concat(Identity.read(disk, 0).stream(), Identity.read(disk, 1).stream())
                .anyMatch(stored -> stored.formatVersion() < LATE_SUFFIX_FORMAT_VERSION);
        List<FileName> allFiles = FileName.listFiles(disk);
        markers = allFiles.stream()
                .filter(name -> name.kind() == FileName.Kind.MARKER)
                .toList();
        long maxFileId = FileIds.readBound(disk, identity.generation());
        Map<Boolean, List<FileName>> filesByIsNewer = allFiles.stream()
                .collect(Collectors.partitioningBy(
                        name -> name.kind() != FileName.Kind.MARKER && name.getFileId() > maxFileId));
        List<FileName> files = new ArrayList<>(filesByIsNewer.getOrDefault(false, List.of()));
        List<FileName> newerFiles = filesByIsNewer.getOrDefault(true, List.of());
        WalReplay replay = new WalReplay();
        WalLayout found = WalReader.readLog(disk, files, identity.getFrameFormat(), replay);
        if (!newerFiles.isEmpty() && (found.isHeadMissing() || found.generation() > identity.generation())) {
            // The identity files are lost or older than the WAL, so they say nothing about the other files.
            files.addAll(newerFiles);
            newerFiles = List.of();
            replay = new WalReplay();
            found = WalReader.readLog(disk, files, identity.getFrameFormat(), replay);
        }
        layout = found;
        nodeValues = replay.nodeValues;
        damage = replay.damage;
        discardedFrame = replay.discardedFrame;
        WalRecord origin = replay.originRecord;
        retainedIdentityCopy = selectRetainedIdentityCopy(disk, origin);
        trust = origin == null || !layout.isIntact()
                ? DiskTrust.LOST
                : MarkerFile.isOriginal(disk, markers, origin)
                                && newerFiles.stream().noneMatch(name -> name.getGeneration() == identity.generation())
                        ? DiskTrust.INTACT
                        : DiskTrust.COPIED;
        // Without a restore, the newer files belong to another program and are never touched.
        if (trust != DiskTrust.INTACT) {
            leftoverFiles.addAll(findSegmentsSealedLater(disk, files, replay));
            files.removeAll(leftoverFiles);
            leftoverFiles.addAll(newerFiles);
        }
        minNextGeneration = 1
                + Stream.concat(files.stream(), leftoverFiles.stream())
                        .mapToInt(FileName::getGeneration)
                        .reduce(Math.max(identity.generation(), layout.generation()), Math::max);
        assignFiles(files, replay);
        detachedEntries = replay.findDetachedEntries();
        // Without its salt, a whole log looks like unused files.
        Stream<FileName> unreadFiles = layout.liveFiles().isEmpty() && !shards.isEmpty()
                ? layout.releasedFiles().stream()
                : replay.damagedFiles.stream();
        areAllReplicasKnown = replay.markerAfterDamage != null
                && replay.markerAfterDamage.listsOnlyShards(
                        shards.stream().map(StoredShard::shard).collect(Collectors.toSet()));
        // A replica is deleted only after its entries are redundant or set aside.
        damagedWalFiles = areAllReplicasKnown && shards.isEmpty()
                ? List.of()
                : unreadFiles.filter(name -> !name.isReferable()).toList();
    }

    /** Returns the generation in which the replicas must become complete to make the file {@code name} redundant. */
    long findGeneration(FileName name) {
        return shards.stream()
                .filter(stored -> !name.isReplicaFile() || stored.shard() == name.getShard())
                .mapToLong(StoredShard::minGeneration)
                .max()
                .orElse(0);
    }

    /**
     * A directory without a trusted past takes its generation from the clock. That orders its files after those of the
     * backups that it knows nothing about, in case one of them is restored over it.
     */
    int selectNextGeneration(long wallMillis) {
        long clockGeneration = Math.min(MAX_CLOCK_GENERATION, wallMillis / 1000 - GENERATION_ORIGIN_SECONDS);
        return trust == DiskTrust.INTACT ? minNextGeneration : (int) Math.max(minNextGeneration, clockGeneration);
    }

    private static int selectRetainedIdentityCopy(Disk disk, @Nullable WalRecord origin) throws IOException {
        if (origin != null && origin.type() == WalRecord.Type.BOOT) {
            return origin.key();
        }
        return Identity.read(disk, 0).isPresent() ? 0 : 1;
    }

    /** Sealing is a rename, so a segment has both names only if a restore has brought back the open one. */
    private static List<FileName> findSegmentsSealedLater(Disk disk, List<FileName> files, WalReplay replay)
            throws IOException {
        Map<Long, Long> syncedLengthsByFileId = new HashMap<>();
        replay.manifests.values().stream()
                .flatMap(manifest -> Stream.of(
                        manifest.syncPoint().appended(), manifest.syncPoint().imported()))
                .forEach(prefix -> syncedLengthsByFileId.put(prefix.fileId(), prefix.length()));
        Set<Long> openFileIds = new HashSet<>();
        for (FileName name : files) {
            if (name.kind() == FileName.Kind.OPEN) {
                try (DiskFile file = FileBytes.openExisting(disk, name)) {
                    if (file.getSize() >= syncedLengthsByFileId.getOrDefault(name.getFileId(), 0L)) {
                        openFileIds.add(name.getFileId());
                    }
                }
            }
        }
        return files.stream()
                .filter(name -> name.kind() == FileName.Kind.SEGMENT && openFileIds.contains(name.getFileId()))
                .filter(name -> syncedLengthsByFileId.containsKey(name.getFileId()) || isAfterSyncPoint(name, replay))
                .toList();
    }

    private static boolean isAfterSyncPoint(FileName segment, WalReplay replay) {
        Manifest manifest = replay.manifests.get(segment.getShard());
        return manifest != null
                && Extent.ofSegment(segment).firstIndex() > manifest.syncPoint().index();
    }

    private void assignFiles(List<FileName> files, WalReplay replay) {
        SortedMap<Integer, List<FileName>> filesByShard = new TreeMap<>();
        replay.manifests.keySet().forEach(shard -> filesByShard.put(shard, new ArrayList<>()));
        for (FileName name : files) {
            if (name.isReplicaFile()) {
                filesByShard
                        .computeIfAbsent(name.getShard(), shard -> new ArrayList<>())
                        .add(name);
            } else if (name.kind() == FileName.Kind.ALLOCATING) {
                obsoleteFiles.add(name);
            }
        }
        if (layout.liveFiles().isEmpty() && !filesByShard.isEmpty()) {
            damage.add("no valid WAL file exists");
        }
        filesByShard.forEach((shard, shardFiles) -> addShard(shard, shardFiles, replay));
    }

    private void addShard(int shard, List<FileName> files, WalReplay replay) {
        Manifest manifest = replay.manifests.get(shard);
        if (manifest == null) {
            if (layout.isIntact()) {
                // The WAL has logged the deletion of this replica, or not yet its creation, which precedes any
                // acknowledgement.
                obsoleteFiles.addAll(files);
                return;
            }
            manifest = inferManifest(files);
        } else if (!layout.isIntact()) {
            manifest = replaceMissingSnapshot(manifest, files);
        }
        // Another incarnation is a deleted replica, and a snapshot holds no record or key.
        List<FileName> ownedFiles = new ArrayList<>();
        for (FileName name : files) {
            boolean isOwned = name.getIncarnation() == manifest.incarnation()
                    && (name.kind() != FileName.Kind.SNAPSHOT || name.getFileId() == manifest.snapshotFileId());
            if (!layout.isIntact() && mayFollowManifest(name, manifest)) {
                leftoverFiles.add(name);
            } else {
                (isOwned ? ownedFiles : obsoleteFiles).add(name);
            }
        }
        long syncedIndex = manifest.syncPoint().index();
        List<ReplayedEntry> tail = replay.manifests.containsKey(shard) ? replay.getTail(shard, syncedIndex) : List.of();
        if (lacksLateSuffixes) {
            manifest = manifest.withHardState(manifest.hardState()
                    .withEarlierTermsLate(
                            tail.stream().map(ReplayedEntry::entry).toList()));
        }
        DiskTrust limit = replay.getEntries(shard).getEntryCount() > tail.size() ? DiskTrust.LOST : trust;
        long generation = Math.max(
                manifest.getTrustedGeneration(),
                tail.isEmpty()
                        ? 0
                        : Generation.of(tail.get(tail.size() - 1).entry().term()));
        shards.add(new StoredShard(shard, manifest.withTrustAtMost(limit), tail, ownedFiles, generation));
    }

    /** Returns whether {@code manifest} has no use for the file {@code name}, which a lost successor may have named. */
    private static boolean mayFollowManifest(FileName name, Manifest manifest) {
        return name.getIncarnation() > manifest.incarnation()
                || (name.kind() == FileName.Kind.SNAPSHOT && name.getFileId() > manifest.snapshotFileId())
                || (name.kind() == FileName.Kind.OPEN
                        && manifest.syncPoint().findPrefix(name.getFileId()).isEmpty());
    }

    /** Keeps the segments and the newest snapshot of a replica whose manifest is lost: they hold committed data only. */
    private static Manifest inferManifest(List<FileName> files) {
        long incarnation =
                files.stream().mapToLong(FileName::getIncarnation).max().orElseThrow();
        return new Manifest(incarnation, HardState.EMPTY, findNewestSnapshot(files, incarnation), SyncPoint.EMPTY, 0);
    }

    /** The manifest that replaced a snapshot may be among the lost records. */
    private static Manifest replaceMissingSnapshot(Manifest manifest, List<FileName> files) {
        if (manifest.snapshotFileId() == 0
                || files.stream().anyMatch(name -> name.getFileId() == manifest.snapshotFileId())) {
            return manifest;
        }
        long newestId = findNewestSnapshot(files, manifest.incarnation());
        return newestId == 0
                ? manifest
                : manifest.withSnapshot(newestId, manifest.syncPoint().index());
    }

    private static long findNewestSnapshot(List<FileName> files, long incarnation) {
        return files.stream()
                .filter(name -> name.kind() == FileName.Kind.SNAPSHOT && name.getIncarnation() == incarnation)
                .mapToLong(FileName::getFileId)
                .max()
                .orElse(0);
    }
}
