package io.fencelog.backup;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Reply;
import io.fencelog.storage.segment.ChunkEncoder;
import io.fencelog.storage.segment.Extent;
import io.fencelog.storage.segment.HistoryChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Extends the record files of one shard. It continues after the last stored entry, under any leader and in any later process. */
final class RecordCopier {
    private static final Extent NO_ENTRIES = new Extent(1, 0, 0, 0);

    /** A follower merges its smaller files. */
    private static final int MAX_TAIL_BYTES = BackupFileReader.RANGE_BYTES / 2;

    private final BackupContext context;
    private final ShardFiles files;
    private @Nullable BackupFileWriter writer;

    /** The entries of the last file, complete or not. */
    private Extent lastExtent = NO_ENTRIES;

    private long lastDigest;

    /** Whether the last entry of an earlier backup has yet to be compared with the cluster's. */
    private boolean comparisonDue;

    /** The index from which the stored entries are consecutive. */
    private long consecutiveIndex;

    /** The offset up to which {@link BackupProgress} expects records. */
    private long expectedOffset;

    RecordCopier(BackupContext context, ShardFiles files) {
        this.context = context;
        this.files = files;
        Map.Entry<Long, BackupFile> last = files.records.lastEntry();
        if (last != null) {
            lastExtent = last.getValue().getExtent();
            lastDigest = last.getValue().getLastDigest();
            comparisonDue = true;
        }
        consecutiveIndex = files.getConsecutiveIndex();
        expectedOffset = lastExtent.endOffset();
    }

    long getEndOffset() {
        return lastExtent.endOffset();
    }

    /** Returns the lowest index of a snapshot from which the stored entries lead to {@code index}. */
    long getMinSnapshotIndex(long index) {
        return lastExtent.lastIndex() < index ? index : Math.min(index, consecutiveIndex - 1);
    }

    /** Returns about how many stored bytes follow {@code index}. */
    long estimateBytesAfter(long index) {
        return files.estimateBytesAfter(index)
                + (writer == null ? 0 : ShardFiles.estimateBytesAfter(index, lastExtent, writer.getFileBytes()));
    }

    /** Copies the entries through the index of {@code target}, except those that its leader has compacted. */
    CompletableFuture<Void> copyThrough(Reply.ShardInfo target) {
        if (target.generation() != files.generation) {
            throw new FencelogException(
                    ErrorCode.HISTORY_LOST,
                    "shard=%d started generation=%d during the backup; run it again"
                            .formatted(files.shard, target.generation()));
        }
        if (lastExtent.lastIndex() > target.readIndex()) {
            throw createForkFailure();
        }
        context.progress()
                .expectedRecordCount
                .addAndGet(target.endOffset() - Math.max(expectedOffset, target.trimOffset()));
        expectedOffset = target.endOffset();
        return context.repeatStep(() -> {
            long fromIndex = lastExtent.lastIndex() + (comparisonDue ? 0 : 1);
            return fromIndex > target.readIndex()
                    ? CompletableFuture.completedFuture(false)
                    : context.fetchChunk(
                                    files.shard,
                                    new FetchHistory(
                                            files.generation, fromIndex, target.readIndex(), target.trimOffset()))
                            .thenApply(chunk -> !chunk.isEmpty() && storeChunk(chunk.bytes(), target));
        });
    }

    void finishFile() {
        if (writer != null) {
            boolean isTail = context.target().isFollowing
                    && writer.getFileBytes()
                            < Math.min(MAX_TAIL_BYTES, context.options().fileBytes());
            files.addFile(writer.finishFileAs(
                    isTail ? BackupFile.Kind.TAIL : BackupFile.Kind.RECORDS,
                    (long) files.shard,
                    files.generation,
                    lastExtent.firstIndex(),
                    lastExtent.lastIndex(),
                    lastExtent.firstOffset(),
                    lastExtent.endOffset(),
                    lastDigest));
            writer = null;
        }
    }

    /** Returns false if another fetch would return the same chunk. */
    private boolean storeChunk(byte[] chunk, Reply.ShardInfo target) {
        long storedIndex = lastExtent.lastIndex();
        List<AppliedEntry> consecutive = new ArrayList<>();
        for (AppliedEntry applied : BackupContext.decodeReply(
                files.shard, () -> HistoryChunk.decode(context.getHeader(), files.shard, chunk))) {
            long index = applied.entry().index();
            if (index == storedIndex && computeDigest(applied.entry()) != lastDigest) {
                throw createForkFailure();
            }
            if (index > storedIndex && index <= target.readIndex() && applied.getEndOffset() >= target.trimOffset()) {
                if (!consecutive.isEmpty() && consecutive.get(0).entry().index() + consecutive.size() != index) {
                    storeEntries(consecutive);
                    consecutive.clear();
                }
                consecutive.add(applied);
            }
        }
        if (!consecutive.isEmpty()) {
            storeEntries(consecutive);
        }
        boolean advanced = comparisonDue || lastExtent.lastIndex() > storedIndex;
        comparisonDue = false;
        return advanced;
    }

    private void storeEntries(List<AppliedEntry> entries) {
        AppliedEntry first = entries.get(0);
        AppliedEntry last = entries.get(entries.size() - 1);
        if (first.entry().index() != lastExtent.lastIndex() + 1) {
            finishFile();
        }
        BackupFileWriter current = writer;
        if (current == null) {
            current = context.partialFiles().startFile(BackupFile.Kind.RECORDS, files.shard);
            writer = current;
            startExtent(new Extent(first.entry().index(), 0, first.firstOffset(), 0));
        }
        context.appendFrame(current, ChunkEncoder.encodeChunk(context.getHeader(), files.shard, entries));
        lastExtent = new Extent(
                lastExtent.firstIndex(), last.entry().index(), lastExtent.firstOffset(), last.getEndOffset());
        lastDigest = computeDigest(last.entry());
        context.progress().copiedRecordCount.addAndGet(last.getEndOffset() - first.firstOffset());
        if (current.getFileBytes() >= context.options().fileBytes()) {
            finishFile();
        }
    }

    private void startExtent(Extent extent) {
        if (extent.firstIndex() != lastExtent.lastIndex() + 1) {
            consecutiveIndex = extent.firstIndex();
        }
        lastExtent = extent;
    }

    private static long computeDigest(LogEntry entry) {
        CRC32C checksum = new CRC32C();
        checksum.update(entry.data());
        return BackupFile.finishChecksum(checksum, List.of(entry.term()));
    }

    private FencelogException createForkFailure() {
        return new FencelogException(
                ErrorCode.HISTORY_LOST,
                "shard=%d no longer has the entry at index=%d that an earlier backup copied, so its volumes were rolled back; use another backup directory"
                        .formatted(files.shard, lastExtent.lastIndex()));
    }
}
