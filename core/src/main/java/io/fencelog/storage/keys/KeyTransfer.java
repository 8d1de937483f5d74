package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyCursor;
import io.fencelog.protocol.KeyId;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileName;
import java.io.IOException;
import java.util.Comparator;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Exports and imports the keys of one replica as {@link KeyChunk}s. An export needs no pin: merges only enlarge runs, so a
 * range that one run held stays within one run. Event loop only.
 */
public final class KeyTransfer {
    private static final byte[] NO_CHUNK = new byte[0];

    private final KeyIndexes node;
    private final KeyIndex index;
    private @Nullable Import unfinished;
    private boolean isImporting;

    private record Export(byte[] bytes, @Nullable KeyCursor next) {}

    private record Import(RunJob job, KeyCursor next) {}

    KeyTransfer(KeyIndexes node, KeyIndex index) {
        this.node = node;
        this.index = index;
    }

    /**
     * {@code callback} receives the chunk at the first ordinal of {@code requested} that this index has, and the next cursor of its
     * range. It receives an empty array at once if no run has that ordinal yet.
     */
    public void exportChunk(KeyCursor requested, BiConsumer<byte[], @Nullable KeyCursor> callback) {
        KeyCursor cursor = skipGaps(requested);
        KeyRun run = index.runs.getRuns().stream()
                .filter(candidate ->
                        candidate.fromOrdinal <= cursor.fromOrdinal() && cursor.fromOrdinal() < candidate.endOrdinal)
                .max(Comparator.comparingLong(candidate -> candidate.endOrdinal))
                .orElse(null);
        if (run == null) {
            if (index.tables.getTables().stream()
                    .anyMatch(table -> table.fromOrdinal <= cursor.fromOrdinal()
                            && cursor.fromOrdinal() < table.getEndOrdinal())) {
                index.startFlush();
            }
            callback.accept(NO_CHUNK, null);
            return;
        }
        KeyCursor start = cursor.endOrdinal() <= run.endOrdinal
                ? cursor
                : new KeyCursor(cursor.fromOrdinal(), run.endOrdinal, KeyId.MIN);
        index.runs.readRun(
                run,
                () -> {
                    KeyChunk chunk = readChunk(run, start);
                    return new Export(chunk.encode(), chunk.getNextCursor(0));
                },
                result -> result.ifPresentOrElse(
                        export -> callback.accept(export.bytes, export.next), () -> callback.accept(NO_CHUNK, null)));
    }

    /**
     * Returns what to ask a peer for, or null if the index is complete or a chunk is being stored. Each {@code round} selects the
     * next gap, so that one which no peer can fill does not block the others.
     */
    public @Nullable KeyCursor findNextCursor(int round) {
        if (unfinished != null && !isMissing(unfinished.next)) {
            cancelImport();
        }
        if (isImporting || index.getGaps().isEmpty()) {
            return null;
        }
        return unfinished == null
                ? index.getGaps().get(Math.floorMod(round, index.getGaps().size()))
                : unfinished.next;
    }

    /** Stores a chunk that starts a missing range or continues the last one. {@code callback} receives whether it did. */
    public void importChunk(byte[] bytes, Consumer<Boolean> callback) {
        KeyChunk chunk;
        try {
            chunk = KeyChunk.decode(bytes);
        } catch (DamagedFileException e) {
            callback.accept(false);
            return;
        }
        boolean lacksSpace = node.isDiskFull() && chunk.entries().length > 0;
        RunJob job = isImporting || lacksSpace || !isMissing(chunk.start()) ? null : findJob(chunk.start());
        if (job == null) {
            callback.accept(false);
            return;
        }
        unfinished = null;
        isImporting = true;
        job.runStep(writer -> writeChunk(chunk, writer), progress -> {
            isImporting = false;
            if (progress == RunJob.Progress.UNFINISHED) {
                unfinished = new Import(job, Objects.requireNonNull(chunk.getNextCursor(0)));
            }
            if (!index.runs.isClosed()) {
                callback.accept(progress != RunJob.Progress.FAILED);
            }
        });
    }

    /**
     * Stores each missing range below {@code endOrdinal} as a run, which peers and backups copy like any other. It holds only
     * the keys in the intact pages of a damaged run. {@code callback} receives whether no such range remains.
     */
    public void abandonGaps(long endOrdinal, Consumer<Boolean> callback) {
        KeyCursor gap = index.getGaps().stream().findFirst().orElse(null);
        if (gap == null || gap.fromOrdinal() >= endOrdinal) {
            callback.accept(true);
            return;
        }
        Consumer<Boolean> continuation = isStored -> {
            if (isStored) {
                abandonGaps(endOrdinal, callback);
            } else {
                callback.accept(false);
            }
        };
        long fromOrdinal = gap.fromOrdinal();
        long limitOrdinal = Math.min(gap.endOrdinal(), endOrdinal);
        FileName damaged = index.runs.findDamagedFile(fromOrdinal).orElse(null);
        long damagedOrdinal = damaged == null ? limitOrdinal : KeyRun.getFromOrdinal(damaged);
        if (damaged == null || damagedOrdinal > fromOrdinal) {
            KeyCursor range = new KeyCursor(fromOrdinal, Math.min(limitOrdinal, damagedOrdinal), KeyId.MIN);
            importChunk(new KeyChunk(range, KeyId.MIN, true, 0, NO_CHUNK, true).encode(), continuation);
        } else if (isImporting) {
            callback.accept(false);
        } else {
            KeyCursor range =
                    new KeyCursor(fromOrdinal, Math.min(limitOrdinal, KeyRun.getEndOrdinal(damaged)), KeyId.MIN);
            long maxFileBytes = node.isDiskFull() ? 0 : node.getFreeBytes() / 2;
            isImporting = true;
            runSalvage(
                    Objects.requireNonNull(findJob(range)),
                    new RunSalvage(node.context, damaged, range, maxFileBytes),
                    continuation);
        }
    }

    private void runSalvage(RunJob job, RunSalvage salvage, Consumer<Boolean> callback) {
        job.runStep(salvage, progress -> {
            isImporting = progress == RunJob.Progress.UNFINISHED;
            if (isImporting) {
                runSalvage(job, salvage, callback);
            } else if (!index.runs.isClosed()) {
                callback.accept(progress == RunJob.Progress.PUBLISHED);
            }
        });
    }

    /** Returns a range that starts within a gap if this index lacks all of {@code requested}. */
    private KeyCursor skipGaps(KeyCursor requested) {
        KeyCursor cursor = requested;
        for (KeyCursor gap : index.getGaps()) {
            if (gap.fromOrdinal() <= cursor.fromOrdinal()
                    && cursor.fromOrdinal() < gap.endOrdinal()
                    && gap.endOrdinal() < cursor.endOrdinal()) {
                cursor = new KeyCursor(gap.endOrdinal(), cursor.endOrdinal(), KeyId.MIN);
            }
        }
        return cursor;
    }

    private @Nullable RunJob findJob(KeyCursor start) {
        if (start.after().equals(KeyId.MIN)) {
            cancelImport();
            return index.runs.startJob(start.fromOrdinal(), start.endOrdinal());
        }
        return unfinished != null && unfinished.next.equals(start) ? unfinished.job : null;
    }

    private void cancelImport() {
        if (unfinished != null) {
            unfinished.job.cancel();
            unfinished = null;
        }
    }

    private boolean isMissing(KeyCursor range) {
        return range.fromOrdinal() < range.endOrdinal()
                && index.getGaps().stream()
                        .anyMatch(gap ->
                                gap.fromOrdinal() <= range.fromOrdinal() && range.endOrdinal() <= gap.endOrdinal());
    }

    static boolean writeChunk(KeyChunk chunk, RunWriter writer) throws IOException {
        writer.raiseHorizon(chunk.horizonMillis());
        if (chunk.hasAbandonedKeys()) {
            writer.markAbandonedKeys();
        }
        byte[] entries = chunk.entries();
        for (int position = 0; position < entries.length; position += KeyEntries.getLength(entries, position)) {
            writer.addEntry(entries, position);
        }
        return chunk.isLast();
    }

    private KeyChunk readChunk(KeyRun run, KeyCursor start) throws IOException {
        KeyId after = start.after();
        byte[] firstId = KeyEntries.encodeId(new KeyId(after.timeMillis(), after.highBits(), after.lowBits() + 1));
        if (!run.groups.reachesId(firstId)) {
            return new KeyChunk(start, after, true, run.footer.horizonMillis(), NO_CHUNK, run.lacksKeys());
        }
        try (DiskFile file = FileBytes.openExisting(node.context.disk, run.name)) {
            GroupTable.Group group = run.groups.findGroup(file, firstId);
            byte[] entries = run.readEntries(file, group);
            byte[] selected = KeyEntries.selectEntries(entries, index -> {
                long ordinal = KeyEntries.getOrdinal(entries, index);
                return ordinal >= start.fromOrdinal()
                        && ordinal < start.endOrdinal()
                        && KeyEntries.compareIds(entries, index, firstId, 0) >= 0;
            });
            return new KeyChunk(
                    start,
                    group.lastId(),
                    group.number() + 1 == run.footer.groupCount(),
                    run.footer.horizonMillis(),
                    selected,
                    run.lacksKeys());
        }
    }
}
