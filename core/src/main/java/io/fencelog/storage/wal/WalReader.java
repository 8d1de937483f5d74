package io.fencelog.storage.wal;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log without changing it.
 *
 * <p>A frame is written only after the previous one is fsynced. So invalid bytes before a valid frame are damage, and
 * invalid bytes after the last valid frame are a torn write that was never acknowledged. A page that cannot be read
 * is damage wherever a frame could be, because it may hold the newest one.
 */
public final class WalReader {
    private final Disk disk;
    private final FrameFormat format;
    private final Listener listener;
    private final NavigableMap<Long, FileName> liveFiles = new TreeMap<>();
    private final Map<Long, FileName> usableFiles = new TreeMap<>();
    private final Set<FileName> emptyFiles = new HashSet<>();
    private boolean isIntact = true;
    private long liveBytes;
    private @Nullable WalRecord partialRecord;
    private int partialBytes;
    private @Nullable String firstReadError;

    /** Receives the contents of the log in order. */
    public interface Listener {
        void onRecord(WalRecord record) throws DamagedFileException;

        /** The next record begins in the file {@code sequence}. */
        default void onRecordStart(long sequence) {}

        /** An unknown number of records is missing at this point. */
        void onDamage(String description);

        /** {@code name} holds bytes that may be records, and that could not be replayed. */
        default void onDamagedFile(FileName name) {}

        /** An invalid frame follows the last valid one. It is a torn write, or an acknowledged frame that was damaged since. */
        default void onDiscardedFrame(FileName name, int position) {}

        /** The log may continue beyond the last record. No other call follows. */
        default void onReadError(String description) {
            onDamage(description);
        }
    }

    private WalReader(Disk disk, FrameFormat format, Listener listener) {
        this.disk = disk;
        this.format = format;
        this.listener = listener;
    }

    /** Replays the log among {@code files}. */
    public static WalLayout readLog(Disk disk, List<FileName> files, FrameFormat format, Listener listener)
            throws IOException {
        return new WalReader(disk, format, listener).readFiles(files);
    }

    private WalLayout readFiles(List<FileName> files) throws IOException {
        for (FileName name : files) {
            if (name.kind() == FileName.Kind.RECYCLED_WAL) {
                classifyFile(name);
            }
        }
        // Files are used in the order of their IDs, so start-up opens at most one that the log has released.
        Iterator<FileName> newestFirst = files.stream()
                .filter(WalReader::isOrderedById)
                .sorted(Comparator.comparingLong(FileName::getFileId).reversed())
                .iterator();
        long sequence = classifyNextUsedFile(newestFirst);
        FrameFormat.Header last =
                liveFiles.isEmpty() ? null : findLastFrame(liveFiles.lastEntry().getValue());
        if (last == null) {
            liveFiles.clear();
            reportReadError();
            return new WalLayout(
                    liveFiles, findSpareFiles(files), findReleasedFiles(files), 0, 0, 1, 0, 0, false, true);
        }
        while (sequence > last.oldestSequence()) {
            sequence = classifyNextUsedFile(newestFirst);
        }
        liveFiles.headMap(last.oldestSequence()).clear();
        long expectedSequence = last.oldestSequence();
        for (Map.Entry<Long, FileName> file : liveFiles.entrySet()) {
            if (file.getKey() != expectedSequence) {
                reportDamage("the WAL file with sequence=" + expectedSequence + " is missing");
            }
            replayFile(file.getValue(), file.getKey() == last.sequence());
            expectedSequence = file.getKey() + 1;
        }
        return createLayout(files, last);
    }

    private WalLayout createLayout(List<FileName> files, FrameFormat.Header last) throws IOException {
        long headSequence = last.sequence();
        int headPosition = last.getEndPosition();
        if (last.nextFileId() != 0) {
            FileName next = usableFiles.get(last.nextFileId());
            if (next == null) {
                reportDamage("the WAL file with fileId=" + last.nextFileId() + " is missing");
            } else if (Objects.requireNonNullElse(findLastFrame(next), last).sequence() > last.sequence()) {
                listener.onDamagedFile(next);
                reportDamage(next + " has an invalid frame at position=0");
            } else {
                liveFiles.put(++headSequence, next);
                headPosition = 0;
            }
        }
        FileName head = liveFiles.get(headSequence);
        if (head != null) {
            try (FrameCursor cursor = openCursor(head)) {
                if (cursor.hasHeaderAt(headPosition, headSequence)) {
                    listener.onDiscardedFrame(head, headPosition);
                }
            }
        }
        reportReadError();
        return new WalLayout(
                liveFiles,
                findSpareFiles(files),
                findReleasedFiles(files),
                last.generation(),
                last.oldestSequence(),
                headSequence,
                headPosition,
                liveBytes,
                isIntact,
                last.nextFileId() != 0 && !usableFiles.containsKey(last.nextFileId()));
    }

    private List<FileName> findSpareFiles(List<FileName> files) {
        return files.stream()
                .filter(this::isSpare)
                .sorted(Comparator.comparingLong(FileName::getFileId))
                .toList();
    }

    private List<FileName> findReleasedFiles(List<FileName> files) {
        return files.stream()
                .filter(name -> isOrderedById(name) && !liveFiles.containsValue(name) && !isSpare(name))
                .toList();
    }

    /** After damage, a WAL file that looks empty may be an unreadable one to which segments refer. */
    private boolean isSpare(FileName name) {
        if (isOrderedById(name)) {
            return isIntact
                    && !liveFiles.isEmpty()
                    && emptyFiles.contains(name)
                    && liveFiles.values().stream().allMatch(live -> live.getFileId() < name.getFileId());
        }
        return name.kind() == FileName.Kind.FREE
                || (name.kind() == FileName.Kind.RECYCLED_WAL && !liveFiles.containsValue(name));
    }

    private static boolean isOrderedById(FileName name) {
        return name.isReferable() || name.kind() == FileName.Kind.RESERVE_WAL;
    }

    /** Classifies files until one holds a frame, and returns its sequence, or 0 if none does. */
    private long classifyNextUsedFile(Iterator<FileName> names) throws IOException {
        long sequence = 0;
        while (sequence == 0 && names.hasNext()) {
            sequence = classifyFile(names.next());
        }
        return sequence;
    }

    /** Returns the sequence of the file, or 0 if it is unused. */
    private long classifyFile(FileName name) throws IOException {
        try (FrameCursor cursor = openCursor(name)) {
            // Unused files are not read to the end. A longer run of damage shows as a missing sequence or in
            // createLayout.
            FrameFormat.Header first =
                    cursor.findNextFrame(Math.min(FrameFormat.MAX_FRAME_BYTES, cursor.getFileBytes() / 4));
            if (first != null) {
                liveFiles.put(first.sequence(), name);
            }
            if (cursor.getFileBytes() > 0) {
                usableFiles.put(name.getFileId(), name);
                if (first == null) {
                    emptyFiles.add(name);
                }
            }
            return first == null ? 0 : first.sequence();
        }
    }

    private FrameFormat.@Nullable Header findLastFrame(FileName name) throws IOException {
        try (FrameCursor cursor = openCursor(name)) {
            FrameFormat.Header last = null;
            for (FrameFormat.Header frame = cursor.findNextFrame(); frame != null; frame = cursor.findNextFrame()) {
                last = frame;
            }
            return last;
        }
    }

    private void replayFile(FileName name, boolean isLastFile) throws IOException {
        try (FrameCursor cursor = openCursor(name)) {
            int position = 0;
            int expectedFileBytes = 0;
            for (FrameFormat.Header frame = cursor.findNextFrame(); frame != null; frame = cursor.findNextFrame()) {
                if (frame.position() != position) {
                    listener.onDamagedFile(name);
                    reportDamage(name + " has an invalid frame at position=" + position);
                }
                try {
                    replayFrame(cursor.readPayload(frame), frame.continuedBytes(), frame.sequence());
                } catch (DamagedFileException e) {
                    listener.onDamagedFile(name);
                    reportDamage(name + " at position=" + frame.position() + ": " + e.getMessage());
                }
                position = frame.getEndPosition();
                expectedFileBytes = frame.fileBytes();
            }
            if ((isLastFile ? cursor.getFileBytes() : position) < expectedFileBytes) {
                listener.onDamagedFile(name);
                reportDamage(name + " is invalid or truncated from position=" + position + " of " + expectedFileBytes);
            }
            liveBytes += position;
        }
    }

    private void replayFrame(ByteBuffer payload, int continuedBytes, long sequence) throws DamagedFileException {
        if (continuedBytes == 0 || partialRecord == null) {
            // Either a crash cut the previous record short, or this one began in a released file.
            partialRecord = null;
            payload.position(continuedBytes);
        }
        while (payload.hasRemaining()) {
            WalRecord record = partialRecord;
            if (record == null) {
                record = WalRecord.decodeHeader(payload);
                partialBytes = 0;
                listener.onRecordStart(sequence);
            }
            int length = Math.min(payload.remaining(), record.body().length() - partialBytes);
            payload.get(record.body().array(), partialBytes, length);
            partialBytes += length;
            partialRecord = partialBytes < record.body().length() ? record : null;
            if (partialRecord == null) {
                listener.onRecord(record);
            }
        }
    }

    private FrameCursor openCursor(FileName name) throws IOException {
        return new FrameCursor(disk, name, format, position -> {
            listener.onDamagedFile(name);
            if (firstReadError == null) {
                firstReadError = name + " cannot be read at position=" + position;
            }
        });
    }

    private void reportReadError() {
        if (firstReadError != null) {
            isIntact = false;
            listener.onReadError(firstReadError);
        }
    }

    private void reportDamage(String description) {
        isIntact = false;
        partialRecord = null;
        listener.onDamage(description);
    }
}
