package io.fencelog.backup;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The files that one task is writing: at most one per kind and shard. */
final class PartialFiles {
    private final BackupDirectory directory;
    private final Map<String, BackupFileWriter> writersByKindAndShard = new ConcurrentHashMap<>();

    PartialFiles(BackupDirectory directory) {
        this.directory = directory;
    }

    /** Discards the shard's previous file of this {@code kind} if that is unfinished. */
    BackupFileWriter startFile(BackupFile.Kind kind, int shard) {
        String key = kind.getPrefix() + shard;
        BackupFileWriter previous = writersByKindAndShard.remove(key);
        if (previous != null) {
            previous.discardPartialFile();
        }
        BackupFileWriter writer = directory.startFile(kind);
        writersByKindAndShard.put(key, writer);
        return writer;
    }

    /** Requires that nothing writes any more. */
    void discardFiles() {
        writersByKindAndShard.values().forEach(BackupFileWriter::discardPartialFile);
    }
}
