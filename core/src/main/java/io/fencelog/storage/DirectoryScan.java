package io.fencelog.storage;

import io.fencelog.protocol.LogEntry;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.segment.SyncPoint;
import io.fencelog.storage.wal.WalLayout;
import io.fencelog.storage.wal.WalReader;
import io.fencelog.storage.wal.WalRecord;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Lists a data directory, replays its WAL and judges how far it can be trusted. It changes nothing. */
final class DirectoryScan {
    final WalLayout layout;
    final SortedMap<Integer, byte[]> nodeValues;
    final List<String> damage;
    final List<StoredShard> shards = new ArrayList<>();
    final List<FileName> obsoleteFiles = new ArrayList<>();
    final List<Long> releasedArchiveIds = new ArrayList<>();

    /** The limit that this scan has applied to the trust of every shard. */
    final DiskTrust trust;

    /** The identity file whose fingerprint the WAL holds. */
    final int recordedIdentityCopy;

    /** Exceeds the generation in every file ID, even if the identity files were lost. */
    final int nextGeneration;

    DirectoryScan(Disk disk, Identity identity) throws IOException {
        List<FileName> files = FileName.listFiles(disk);
        WalReplay replay = new WalReplay();
        layout = WalReader.readLog(disk, files, identity.getFrameFormat(), replay);
        nodeValues = replay.nodeValues;
        damage = replay.damage;
        WalRecord boot = replay.bootRecord;
        recordedIdentityCopy = boot == null ? 0 : boot.key();
        trust = boot == null || !layout.isIntact() ? DiskTrust.LOST : checkFingerprint(disk, boot);

        SortedMap<Integer, List<FileName>> filesByShard = new TreeMap<>();
        replay.manifests.keySet().forEach(shard -> filesByShard.put(shard, new ArrayList<>()));
        int generation = identity.generation();
        for (FileName name : files) {
            generation = Math.max(generation, (int) (name.getFileId() >> StorageContext.FILE_COUNTER_BITS));
            if (name.isReplicaFile()) {
                filesByShard
                        .computeIfAbsent(name.getShard(), shard -> new ArrayList<>())
                        .add(name);
            } else if (name.kind() == FileName.Kind.ALLOCATING) {
                obsoleteFiles.add(name);
            } else if (name.kind() == FileName.Kind.ARCHIVE
                    && !layout.liveFiles().containsValue(name)) {
                releasedArchiveIds.add(name.getFileId());
            }
        }
        nextGeneration = Math.max(generation, layout.generation()) + 1;
        if (layout.liveFiles().isEmpty() && !filesByShard.isEmpty()) {
            damage.add("no valid WAL file exists");
        }
        filesByShard.forEach((shard, shardFiles) -> addShard(shard, shardFiles, replay));
    }

    private static DiskTrust checkFingerprint(Disk disk, WalRecord boot) throws IOException {
        try {
            return disk.getFingerprint(Identity.getFileName(boot.key())) == boot.index()
                    ? DiskTrust.INTACT
                    : DiskTrust.COPIED;
        } catch (NoSuchFileException e) {
            return DiskTrust.LOST;
        }
    }

    private void addShard(int shard, List<FileName> files, WalReplay replay) {
        Manifest manifest = replay.manifests.get(shard);
        if (manifest == null) {
            if (layout.isIntact()) {
                obsoleteFiles.addAll(files);
                return;
            }
            manifest = inferManifest(files);
        } else if (!layout.isIntact()) {
            manifest = replaceMissingSnapshot(manifest, files);
        }
        List<FileName> ownedFiles = new ArrayList<>();
        for (FileName name : files) {
            boolean isOwned = name.getIncarnation() == manifest.incarnation()
                    && (name.kind() != FileName.Kind.SNAPSHOT || name.getFileId() == manifest.snapshotFileId());
            (isOwned ? ownedFiles : obsoleteFiles).add(name);
        }
        long syncedIndex = manifest.syncPoint().index();
        List<LogEntry> tail = replay.manifests.containsKey(shard) ? replay.getTail(shard, syncedIndex) : List.of();
        DiskTrust limit = replay.getEntries(shard).getEntryCount() > tail.size() ? DiskTrust.LOST : trust;
        shards.add(new StoredShard(shard, manifest.withTrustAtMost(limit), tail, ownedFiles));
    }

    /** Keeps the segments and the newest snapshot of a replica whose manifest is lost: they hold committed data only. */
    private static Manifest inferManifest(List<FileName> files) {
        long incarnation =
                files.stream().mapToLong(FileName::getIncarnation).max().orElseThrow();
        return new Manifest(incarnation, HardState.EMPTY, findNewestSnapshot(files, incarnation), SyncPoint.EMPTY);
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
