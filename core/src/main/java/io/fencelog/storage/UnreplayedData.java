package io.fencelog.storage;

import io.fencelog.protocol.LogEntry;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.PreservedFiles;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.segment.SyncPoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Sets aside what a {@link DirectoryScan} found outside the logs of the replicas, before a boot removes the evidence. Blocks. */
final class UnreplayedData {
    private UnreplayedData() {}

    static void setAside(StorageContext context, LostHistory lostHistory, DirectoryScan scan) throws IOException {
        setAsideFiles(context, scan, scan.leftoverFiles);
        for (Map.Entry<Integer, List<List<LogEntry>>> shard : scan.detachedEntries.entrySet()) {
            for (List<LogEntry> entries : shard.getValue()) {
                lostHistory.setAsideEntries(shard.getKey(), entries);
            }
        }
        if (!scan.layout.isIntact()) {
            for (StoredShard stored : scan.shards) {
                setAsideOpenSuffixes(context.preservedFiles, stored);
            }
        }
    }

    static void setAsideFiles(StorageContext context, DirectoryScan scan, List<FileName> names) throws IOException {
        SortedMap<Long, List<FileName>> namesByGeneration = new TreeMap<>();
        names.forEach(name -> namesByGeneration
                .computeIfAbsent(scan.findGeneration(name), key -> new ArrayList<>())
                .add(name));
        for (Map.Entry<Long, List<FileName>> group : namesByGeneration.entrySet()) {
            context.preservedFiles.setAside(group.getValue(), group.getKey());
        }
    }

    /** Appends overwrite the bytes after the sync point, which may hold the entries of the lost WAL records. */
    private static void setAsideOpenSuffixes(PreservedFiles files, StoredShard stored) throws IOException {
        for (FileName name : stored.files()) {
            Optional<SyncPoint.FilePrefix> prefix =
                    stored.manifest().syncPoint().findPrefix(name.getFileId());
            if (name.kind() == FileName.Kind.OPEN && prefix.isPresent()) {
                try {
                    files.setAsideSuffix(name, Disk.alignToPage(prefix.get().length()), stored.minGeneration());
                } catch (DamagedFileException e) {
                    files.setAsideDamaged(name, stored.minGeneration());
                }
            }
        }
    }
}
