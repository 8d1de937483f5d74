package io.fencelog.storage.file;

import io.fencelog.storage.disk.Disk;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The name of a data file: its kind and decimal fields, joined by underscores. A WAL file has one field, its file ID.
 * The fields of a replica's file start with the shard, the replica's incarnation and the file ID.
 *
 * <p>Invariant: no file ID is used twice in a directory, so a delayed deletion cannot hit a newer file.
 */
public record FileName(Kind kind, List<Long> fields) {
    /** A file ID is the boot generation, which is at least 1, followed by a counter of this many bits. */
    private static final int FILE_COUNTER_BITS = 32;

    /** What a file holds. */
    public enum Kind {
        /** Before release 1e01aa45: a WAL file that may be sparse, and is kept while segments refer to its entries. */
        WAL("wal-data", 1),
        /** A WAL file to which no segment refers, so that it is free as soon as the log releases it. */
        RESERVE_WAL("wal-reserve", 1),
        /** A fully allocated file that waits to become a WAL file. */
        FREE("free", 1),
        /** A free file that is being filled with zeros. */
        ALLOCATING("allocating", 1),
        /** Before format 3: a WAL file that was reused under its name, and to which no segment refers. */
        RECYCLED_WAL("wal", 1),
        /** Before format 3: a WAL file that may be sparse. */
        ARCHIVE("archive", 1),
        /** An empty file that tells the directory from its copies. Its IDs are a sequence of their own. */
        MARKER("marker", 1),
        SNAPSHOT("snapshot", 3),
        /** A run of the key index. Two more fields are its range of ordinals. */
        KEYS("keys", 5),
        /** A run or a filter that is being written. */
        KEYDRAFT("keydraft", 3),
        /** The filter over a replica's older key runs. */
        DISK_FILTER("diskfilter", 3),
        /** A copy of the filter over its recent key runs, and the list of the runs that both filters cover. */
        MEMORY_FILTER("memoryfilter", 3),
        /** A segment that still grows. */
        OPEN("open", 3),
        /** A sealed segment. Further fields describe it, so that start-up need not open it. */
        SEGMENT("segment", 8, 11, 12),
        /** Before format 5: a segment that failed verification. */
        DAMAGED("damaged", 3);

        private final String prefix;

        /** Has the bit of each valid number of fields. */
        private final int fieldCountMask;

        Kind(String prefix, int... fieldCounts) {
            this.prefix = prefix;
            fieldCountMask = Arrays.stream(fieldCounts).map(count -> 1 << count).sum();
        }
    }

    public static FileName of(Kind kind, long... fields) {
        return new FileName(kind, Arrays.stream(fields).boxed().toList());
    }

    /** Returns null for a name that storage did not create; such a file is never touched. */
    public static @Nullable FileName parse(String text) {
        String[] parts = text.split("_", -1);
        Long[] fields = new Long[parts.length - 1];
        for (Kind kind : Kind.values()) {
            if (kind.prefix.equals(parts[0])
                    && fields.length < Integer.SIZE
                    && (kind.fieldCountMask & (1 << fields.length)) != 0) {
                try {
                    Arrays.setAll(fields, index -> Long.valueOf(parts[index + 1]));
                } catch (NumberFormatException e) {
                    return null;
                }
                FileName name = new FileName(kind, List.of(fields));
                return name.getGeneration() > 0 && name.toString().equals(text) ? name : null;
            }
        }
        return null;
    }

    public static List<FileName> listFiles(Disk disk) throws IOException {
        return disk.listFiles().stream()
                .map(FileName::parse)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns whether segments may refer to the entries in this file. */
    public boolean isReferable() {
        return kind == Kind.WAL || kind == Kind.ARCHIVE;
    }

    public boolean isReplicaFile() {
        return fields.size() > 1;
    }

    public boolean isKeyFile() {
        return kind == Kind.KEYS || kind == Kind.KEYDRAFT || isKeyFilter();
    }

    /** Such a file derives from the key runs, so it is never the only copy of anything. */
    public boolean isKeyFilter() {
        return kind == Kind.DISK_FILTER || kind == Kind.MEMORY_FILTER;
    }

    public int getShard() {
        return fields.get(0).intValue();
    }

    public long getIncarnation() {
        return fields.get(1);
    }

    public long getFileId() {
        return fields.get(isReplicaFile() ? 2 : 0);
    }

    /** Returns the boot that allocated the file ID. */
    public int getGeneration() {
        return (int) (getFileId() >> FILE_COUNTER_BITS);
    }

    public static long getFirstFileId(int generation) {
        return (long) generation << FILE_COUNTER_BITS;
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(kind.prefix);
        for (long field : fields) {
            text.append('_').append(field);
        }
        return text.toString();
    }
}
