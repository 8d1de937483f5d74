package io.fencelog.storage;

import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.keys.KeyRun;
import io.fencelog.storage.segment.HistoryReport;
import io.fencelog.storage.snapshot.SnapshotFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Verifies a data directory without locking or changing it. A running node's writes may show as damage. */
public final class DirectoryInspector {
    private final Disk disk;
    private final FileHeader header;
    private final List<String> damage = new ArrayList<>();

    private DirectoryInspector(Disk disk, FileHeader header) {
        this.disk = disk;
        this.header = header;
    }

    /** Reads every file. Throws if {@code disk} is not a data directory of a supported format version. */
    public static DirectoryReport inspectDirectory(Disk disk) throws IOException {
        Identity identity = Identity.readRequired(disk);
        return new DirectoryInspector(disk, FileHeader.of(identity.clusterId())).createReport(identity);
    }

    private DirectoryReport createReport(Identity identity) throws IOException {
        for (int copy = 0; copy <= 1; copy++) {
            if (Identity.read(disk, copy).isEmpty()) {
                damage.add(Identity.getFileName(copy) + " is missing or has a wrong checksum");
            }
        }
        DirectoryScan scan = new DirectoryScan(disk, identity);
        damage.addAll(scan.damage);
        List<DirectoryReport.Shard> shards = new ArrayList<>();
        for (StoredShard stored : scan.shards) {
            shards.add(inspectShard(stored));
        }
        return new DirectoryReport(
                identity.clusterId(),
                identity.nodeId(),
                identity.formatVersion(),
                identity.generation(),
                scan.layout.liveBytes(),
                shards,
                LostHistoryFile.listFiles(disk),
                damage);
    }

    private DirectoryReport.Shard inspectShard(StoredShard stored) throws IOException {
        Manifest manifest = stored.manifest();
        HistoryReport history = HistoryReport.inspectSegments(
                disk, header, stored.getReplicaId(), stored.files(), manifest.syncPoint());
        damage.addAll(history.damage());
        OptionalLong snapshotIndex = verifySnapshot(stored);
        long syncedIndex = manifest.syncPoint().index();
        long lastIndex = 0;
        DiskTrust trust = DiskTrust.LOST;
        if (snapshotIndex.isPresent()) {
            lastIndex = history.findLastConsecutiveIndex(snapshotIndex.getAsLong());
            if (lastIndex < syncedIndex) {
                damage.add("shard=%d lacks the entry at index=%d, which replay needs"
                        .formatted(stored.shard(), lastIndex + 1));
            } else {
                lastIndex = Math.max(
                        snapshotIndex.getAsLong(), syncedIndex + stored.tail().size());
                trust = manifest.hardState().trust();
            }
        }
        HardState state = manifest.hardState();
        return new DirectoryReport.Shard(
                stored.shard(),
                state.term(),
                state.votedFor(),
                trust,
                snapshotIndex.orElse(0),
                lastIndex,
                history,
                verifyKeys(stored));
    }

    private long verifyKeys(StoredShard stored) throws IOException {
        long keyCount = 0;
        for (FileName name : stored.files()) {
            try {
                keyCount +=
                        name.kind() == FileName.Kind.KEYS ? KeyRun.verifyFile(disk, header, name, stored.files()) : 0;
            } catch (DamagedFileException e) {
                damage.add(name + ": " + e.getMessage());
            }
        }
        return keyCount;
    }

    /** Returns the index of the snapshot, 0 if none is expected, or nothing if it is damaged. */
    private OptionalLong verifySnapshot(StoredShard stored) throws IOException {
        long fileId = stored.manifest().snapshotFileId();
        if (fileId == 0) {
            return OptionalLong.of(0);
        }
        FileName name = stored.getReplicaId().getFileName(FileName.Kind.SNAPSHOT, fileId);
        try {
            return OptionalLong.of(SnapshotFile.load(disk, header, name, (base, state) -> {})
                    .base()
                    .index());
        } catch (DamagedFileException e) {
            damage.add(name + ": " + e.getMessage());
            return OptionalLong.empty();
        }
    }
}
