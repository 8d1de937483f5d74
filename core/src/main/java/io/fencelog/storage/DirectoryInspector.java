package io.fencelog.storage;

import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.PreservedFiles;
import io.fencelog.storage.keys.KeyRun;
import io.fencelog.storage.segment.Extent;
import io.fencelog.storage.segment.HistoryReport;
import io.fencelog.storage.snapshot.SnapshotFile;
import io.fencelog.storage.snapshot.SnapshotLoader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Verifies a data directory without locking or changing it. A running node's writes may show as damage. */
public final class DirectoryInspector {
    private final Disk disk;
    private final FileHeader header;
    private final List<String> damage = new ArrayList<>();

    private final RequiredData.@Nullable Factory requirements;

    private DirectoryInspector(Disk disk, FileHeader header, RequiredData.@Nullable Factory requirements) {
        this.requirements = requirements;
        this.disk = disk;
        this.header = header;
    }

    /** Reads every file. Throws if {@code disk} is not a data directory of a supported format version. */
    public static DirectoryReport inspectDirectory(Disk disk) throws IOException {
        return inspectDirectory(disk, null);
    }

    /** Like {@link #inspectDirectory(Disk)}. With {@code requirements}, it also finds missing files that no replay needs. */
    public static DirectoryReport inspectDirectory(Disk disk, RequiredData.@Nullable Factory requirements)
            throws IOException {
        Identity identity = Identity.readRequired(disk);
        return new DirectoryInspector(disk, FileHeader.of(identity.clusterId()), requirements).createReport(identity);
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
        byte[] metadata = scan.nodeValues.get(NodeValue.METADATA.getKey());
        for (StoredShard stored : scan.shards) {
            shards.add(inspectShard(
                    stored,
                    requirements == null || metadata == null ? null : requirements.create(stored.shard(), metadata)));
        }
        return new DirectoryReport(
                identity.clusterId(),
                identity.nodeId(),
                identity.formatVersion(),
                identity.generation(),
                scan.layout.liveBytes(),
                shards,
                LostHistoryFile.listFiles(disk),
                disk.listFiles().stream()
                        .filter(name -> PreservedFiles.isPreserved(name)
                                || PreservedFiles.Leftover.parseName(name).isPresent())
                        .toList(),
                damage);
    }

    private DirectoryReport.Shard inspectShard(StoredShard stored, @Nullable RequiredData required) throws IOException {
        Manifest manifest = stored.manifest();
        Optional<Extent> snapshot = verifySnapshot(stored, required == null ? (base, state) -> {} : required);
        OptionalLong snapshotIndex =
                snapshot.stream().mapToLong(Extent::lastIndex).findAny();
        HistoryReport history = HistoryReport.inspectSegments(
                disk,
                header,
                stored.getReplicaId(),
                stored.files(),
                manifest.syncPoint(),
                snapshotIndex.orElse(0) + 1,
                required == null ? entry -> {} : required::addEntry);
        damage.addAll(history.damage());
        if (required != null && snapshot.isPresent()) {
            stored.tail().forEach(replayed -> required.addEntry(replayed.entry()));
            damage.addAll(MissingFiles.describeMissingRecords(
                    stored.shard(), history.ranges(), snapshot.get().endOffset(), required));
            MissingFiles.describeMissingKeys(stored, required.getKeyCount()).ifPresent(damage::add);
        }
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
                keyCount += name.kind() == FileName.Kind.KEYS || name.isKeyFilter()
                        ? KeyRun.verifyFile(disk, header, name, stored.files())
                        : 0;
            } catch (DamagedFileException e) {
                damage.add(name + ": " + e.getMessage());
            }
        }
        return keyCount;
    }

    /** Returns the entries that the snapshot covers, which may be none, or nothing if it is damaged. */
    private Optional<Extent> verifySnapshot(StoredShard stored, SnapshotLoader loader) throws IOException {
        long fileId = stored.manifest().snapshotFileId();
        if (fileId == 0) {
            return Optional.of(new Extent(1, 0, 0, 0));
        }
        FileName name = stored.getReplicaId().getFileName(FileName.Kind.SNAPSHOT, fileId);
        try {
            SnapshotFile file = SnapshotFile.load(disk, header, name, loader);
            return Optional.of(new Extent(1, file.base().index(), 0, file.endOffset()));
        } catch (DamagedFileException e) {
            damage.add(name + ": " + e.getMessage());
            return Optional.empty();
        }
    }
}
