package io.fencelog.storage.file;

import io.fencelog.storage.disk.ObservedDisk;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongConsumer;

/** Counts the bytes and fsyncs that one node sends to its disk. Thread-safe. */
@SuppressWarnings("EnumOrdinal") // Ordinals index an array in memory only.
public final class DiskMeter {
    private final AtomicLongArray writtenBytes = new AtomicLongArray(Target.values().length);
    private final AtomicLongArray syncCounts = new AtomicLongArray(Target.values().length);
    private final LongConsumer writeListener;

    /** What a write is for. */
    public enum Target {
        WAL,
        /** The zeros of a new file of the WAL's pool. */
        WAL_ALLOCATION,
        SEGMENTS,
        SNAPSHOTS,
        KEYS,
        /** The directory itself, and the small files that describe it. */
        OTHER;

        static Target of(String fileName) {
            FileName name = FileName.parse(fileName);
            if (name == null) {
                return OTHER;
            }
            return switch (name.kind()) {
                case WAL, RESERVE_WAL, RECYCLED_WAL, ARCHIVE -> WAL;
                case FREE, ALLOCATING -> WAL_ALLOCATION;
                case OPEN, SEGMENT, DAMAGED -> SEGMENTS;
                case SNAPSHOT -> SNAPSHOTS;
                default -> name.isKeyFile() ? KEYS : OTHER;
            };
        }
    }

    /** {@code writeListener} receives the length of each write. */
    DiskMeter(LongConsumer writeListener) {
        this.writeListener = writeListener;
    }

    public long getWrittenBytes(Target target) {
        return writtenBytes.get(target.ordinal());
    }

    public long getSyncCount(Target target) {
        return syncCounts.get(target.ordinal());
    }

    ObservedDisk.Listener createListener(String fileName) {
        int index = Target.of(fileName).ordinal();
        return (bytes, isSync) -> {
            writtenBytes.addAndGet(index, bytes);
            syncCounts.addAndGet(index, isSync ? 1 : 0);
            writeListener.accept(bytes);
        };
    }
}
