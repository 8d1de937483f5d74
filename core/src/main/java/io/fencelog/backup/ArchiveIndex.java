package io.fencelog.backup;

import io.fencelog.backup.BackupFile.Kind;
import io.fencelog.protocol.Reply;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A bounded sample of one shard's merged files, taken from a listing of all. A reader knows an offset, but the leading digits of a
 * name select only an index, as in {@link RecordWindows}. The sample maps one to the other, so a seek lists a few hundred names.
 */
final class ArchiveIndex {
    private static final int MAX_BUCKETS = 1024;
    private static final int MAX_PREFIXES = 4;

    /** A window has at least about this many files, for a reader that continues in order. */
    private static final int READ_AHEAD_FILES = 128;

    private static final BinaryOperator<Sample> LOWER_SAMPLE =
            BinaryOperator.minBy(Comparator.comparingLong(Sample::offset));

    /** The state of the shard before the listing. */
    private final Reply.ShardInfo listedInfo;

    private final NavigableMap<Long, GenerationFiles> filesByGeneration = new TreeMap<>();

    /** An offset's bucket is that offset without this many low bits. */
    private int bucketBits;

    /** The start of a merged file. */
    private record Sample(long offset, long index) {}

    private static final class GenerationFiles {
        NavigableMap<Long, Sample> samplesByBucket = new TreeMap<>();
        long firstOffset = Long.MAX_VALUE;
        long lastIndex;
        long listedCount;
    }

    /**
     * The merged files of {@code key} that start from {@code fromIndex} through {@code lastIndex}. No later generation that the reader
     * may use has a record below {@code endOffset}.
     */
    record Window(ShardGeneration key, long fromIndex, long lastIndex, long endOffset) {
        /** These also select other names, which {@link #contains} rejects. */
        List<String> getPrefixes() {
            long first = fromIndex;
            long last = lastIndex;
            while (last - first >= MAX_PREFIXES) {
                first /= 10;
                last /= 10;
            }
            return first == 0
                    ? List.of(key.getRecordsPrefix())
                    : LongStream.rangeClosed(first, last)
                            .mapToObj(digits -> key.getRecordsPrefix() + digits)
                            .toList();
        }

        boolean contains(BackupFile file) {
            return file.kind() == Kind.TAIL || (file.getStart() >= fromIndex && file.getStart() <= lastIndex);
        }
    }

    ArchiveIndex(Reply.ShardInfo listedInfo) {
        this.listedInfo = listedInfo;
    }

    /** Adds a file of the listing of all. */
    void addListedFile(BackupFile file) {
        addFile(file).listedCount++;
    }

    /** Adds a file of a window, which may be newer than that listing. */
    void addWindowFile(BackupFile file) {
        addFile(file);
    }

    /** Returns where the file with {@code offset} is expected, in the latest generation up to {@code maxGeneration} that can have it; or null. */
    @Nullable
    Window findWindow(int shard, Reply.ShardInfo info, long offset, long maxGeneration) {
        if (info.generation() != listedInfo.generation()) {
            return null;
        }
        long endOffset = Long.MAX_VALUE;
        for (long generation : filesByGeneration.headMap(maxGeneration, true).descendingKeySet()) {
            GenerationFiles files = Objects.requireNonNull(filesByGeneration.get(generation));
            boolean isCurrent = generation == info.generation();
            // The current generation may have got its first files since the listing.
            endOffset = isCurrent ? endOffset : Math.min(endOffset, listedInfo.trimOffset());
            if (files.firstOffset <= offset) {
                Sample start = findFloorSample(files, offset);
                long lastIndex = findLastIndex(files, offset, isCurrent ? info.readIndex() : files.lastIndex);
                return start == null || offset >= endOffset
                        ? null
                        : new Window(new ShardGeneration(shard, generation), start.index(), lastIndex, endOffset);
            }
            endOffset = Math.min(endOffset, files.firstOffset);
        }
        return null;
    }

    private @Nullable Sample findFloorSample(GenerationFiles files, long offset) {
        return files.samplesByBucket.headMap(offset >> bucketBits, true).descendingMap().values().stream()
                .filter(sample -> sample.offset() <= offset)
                .findFirst()
                .orElse(null);
    }

    private long findLastIndex(GenerationFiles files, long offset, long maxIndex) {
        return files.samplesByBucket.tailMap(offset >> bucketBits, false).values().stream()
                .skip(READ_AHEAD_FILES * (long) files.samplesByBucket.size() / Math.max(1, files.listedCount))
                .mapToLong(Sample::index)
                .findFirst()
                .orElse(maxIndex);
    }

    private GenerationFiles addFile(BackupFile file) {
        long offset = file.getExtent().firstOffset();
        GenerationFiles files =
                filesByGeneration.computeIfAbsent(file.getGeneration(), unused -> new GenerationFiles());
        files.firstOffset = Math.min(files.firstOffset, offset);
        files.lastIndex = Math.max(files.lastIndex, file.getStart());
        // The file into which a tail file is merged may start earlier.
        if (file.kind() == Kind.RECORDS) {
            while (offset >> bucketBits >= MAX_BUCKETS) {
                doubleBucketSize();
            }
            files.samplesByBucket.merge(offset >> bucketBits, new Sample(offset, file.getStart()), LOWER_SAMPLE);
        }
        return files;
    }

    private void doubleBucketSize() {
        bucketBits++;
        for (GenerationFiles files : filesByGeneration.values()) {
            Map<Long, Sample> previous = files.samplesByBucket;
            files.samplesByBucket = new TreeMap<>();
            previous.forEach((bucket, sample) -> files.samplesByBucket.merge(bucket / 2, sample, LOWER_SAMPLE));
        }
    }
}
