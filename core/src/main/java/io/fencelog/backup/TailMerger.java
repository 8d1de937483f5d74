package io.fencelog.backup;

import io.fencelog.storage.segment.Extent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Merges the small files of one shard, so that the number of files follows the archived bytes and not the number of backups.
 *
 * <p>Invariant: a tail file is deleted only after a durable file of another kind has all of its entries.
 */
record TailMerger(BackupContext context, ShardFiles files, int maxTailFiles) {
    /** Merges the oldest run of consecutive tail files if it is full or cannot grow, and returns whether it did. */
    boolean mergeOldestRun() throws IOException {
        List<BackupFile> run = new ArrayList<>();
        long runBytes = 0;
        for (BackupFile tail : files.getTailFiles()) {
            if (!run.isEmpty() && tail.getStart() != getLast(run).getExtent().lastIndex() + 1) {
                break;
            }
            run.add(tail);
            runBytes += tail.fileBytes();
            if (runBytes >= context.options().fileBytes() || run.size() == maxTailFiles) {
                mergeFiles(run);
                return true;
            }
        }
        BackupFile next = run.isEmpty() ? null : findNextFile(getLast(run));
        // A backup may have just added the next tail file.
        boolean hasEnded = next != null
                && (next.kind() != BackupFile.Kind.TAIL
                        || next.getStart() != getLast(run).getExtent().lastIndex() + 1);
        if (hasEnded) {
            mergeFiles(run);
        }
        return hasEnded;
    }

    private @Nullable BackupFile findNextFile(BackupFile file) {
        Map.Entry<Long, BackupFile> next = files.records.higherEntry(file.getStart());
        return next == null ? null : next.getValue();
    }

    /** Reading each file checks its checksum once more. */
    private void mergeFiles(List<BackupFile> run) throws IOException {
        BackupFileWriter writer = context.partialFiles().startFile(BackupFile.Kind.RECORDS, files.shard);
        for (BackupFile tail : run) {
            context.getDirectory().readFrames(tail, writer::appendFrame);
        }
        Extent first = run.get(0).getExtent();
        Extent last = getLast(run).getExtent();
        files.addFile(writer.finishFile(
                (long) files.shard,
                files.generation,
                first.firstIndex(),
                last.lastIndex(),
                first.firstOffset(),
                last.endOffset(),
                getLast(run).getLastDigest()));
        context.getDirectory().deleteFiles(run);
    }

    private static BackupFile getLast(List<BackupFile> run) {
        return run.get(run.size() - 1);
    }
}
