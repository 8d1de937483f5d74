package io.fencelog.backup;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The files of one copy of a shard's idempotency keys. Expired keys stay in a chain, so a follower starts another from time to time,
 * and a prune deletes the earlier ones. Thread-safe.
 */
final class KeyChain {
    /** 0 for the first chain. Any other has the number of keys that the shard had settled at its start. */
    final long id;

    /** Each file starts at 0 or at the end of another, so any file with a given end continues a chain from 0. */
    private final NavigableMap<Long, BackupFile> filesByEnd = new ConcurrentSkipListMap<>();

    KeyChain(long id) {
        this.id = id;
    }

    void addFile(BackupFile file) {
        filesByEnd.put(file.getEndOrdinal(), file);
    }

    /** Returns the consecutive files that end with the keys below {@code keyCount}. They start at 0 unless one is missing. */
    Deque<BackupFile> selectFiles(long keyCount) {
        Deque<BackupFile> chain = new ArrayDeque<>();
        Map.Entry<Long, BackupFile> last = keyCount == 0 ? null : filesByEnd.ceilingEntry(keyCount);
        for (BackupFile file = last == null ? null : last.getValue();
                file != null && file.getStart() < file.getEndOrdinal();
                file = filesByEnd.get(file.getStart())) {
            chain.addFirst(file);
        }
        return chain;
    }

    /** Returns the last range of ordinals that {@link #selectFiles} lacks, which is empty if it lacks none. */
    RangeSet.Range findMissingOrdinals(long keyCount) {
        Deque<BackupFile> chain = selectFiles(keyCount);
        long endOrdinal = chain.isEmpty() ? keyCount : chain.getFirst().getStart();
        return new RangeSet.Range(Objects.requireNonNullElse(filesByEnd.lowerKey(endOrdinal), 0L), endOrdinal);
    }

    /** Returns whether the later files have outgrown both {@code minBytes} and the first copy, so that each key is copied about twice. */
    boolean isRenewalDue(long minBytes) {
        long initialBytes = 0;
        long laterBytes = 0;
        for (BackupFile file : filesByEnd.values()) {
            initialBytes += file.getStart() < id ? file.fileBytes() : 0;
            laterBytes += file.getStart() < id ? 0 : file.fileBytes();
        }
        return laterBytes > Math.max(minBytes, initialBytes);
    }

    BackupFile.Kind getFileKind() {
        return id == 0 ? BackupFile.Kind.KEYS : BackupFile.Kind.KEYSET;
    }

    /** Returns the fields of the name of a file of this chain. */
    Long[] createFields(ShardFiles files, long fromOrdinal, long endOrdinal) {
        return List.of((long) files.shard, files.generation, fromOrdinal, endOrdinal, id)
                .subList(0, id == 0 ? 4 : 5)
                .toArray(Long[]::new);
    }
}
