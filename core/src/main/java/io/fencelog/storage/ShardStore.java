package io.fencelog.storage;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LinkedRecord;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.raft.HardState;
import io.fencelog.raft.LogBase;
import io.fencelog.raft.RaftStore;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.segment.ExportedHistory;
import io.fencelog.storage.segment.HistoryGap;
import io.fencelog.storage.segment.HistoryReader;
import io.fencelog.storage.snapshot.SnapshotInfo;
import io.fencelog.storage.snapshot.SnapshotLoader;
import io.fencelog.storage.snapshot.SnapshotPin;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The stored data of one replica: Raft state, snapshots, and the history of applied entries. Except for {@link
 * #recover}, only the event loop calls it and no method blocks. A callback runs in a later task on the event loop.
 *
 * <p>The history may have gaps, left by an installed snapshot or a damaged segment. They are filled from peers.
 * If there is no gap when the callback of a read runs, that read has missed no record that is neither trimmed nor abandoned.
 */
public interface ShardStore extends RaftStore {
    /**
     * Loads the latest snapshot, if any, and passes the stored applied entries after it to {@code replay} in order.
     * Blocks. Called once before the event loop starts; different shards may be recovered concurrently.
     */
    RecoveredLog recover(SnapshotLoader loader, Consumer<AppliedEntry> replay) throws IOException;

    /** Returns what the WAL holds. Unlike the other methods, it may be called before {@link #recover}. */
    StoredLog getStoredLog();

    /** Returns whether {@link #recover} met damage, and the unread part of the log is still in place for the next start. */
    boolean hasUnreadLog();

    /**
     * Fsyncs the applied entries, and makes a later deletion of this replica set its files aside until its successor is complete
     * in {@code generation}. The successor imports the entries through {@code sharedIndex} that it lacks.
     * {@code callback} may run at once, and receives false if space ran out.
     */
    void prepareReset(long generation, long sharedIndex, Consumer<Boolean> callback);

    /** Returns whether an operator has given up records or keys that the shard would still retain. */
    boolean hasAbandonedData();

    /** Adds the next applied entry to the history. Not called for entries that {@link #recover} replayed. */
    void appendApplied(AppliedEntry entry);

    /** Fsyncs all applied entries in the history. {@code callback} may run at once, and receives false if space ran out. */
    void syncAppliedEntries(Consumer<Boolean> callback);

    /** Allows deletion of history that is below both {@code trimOffset} and the latest durable snapshot. */
    void setTrimOffset(long trimOffset);

    /** Excludes {@code abandoned} from {@link #getGaps}, as far as no replay after the latest snapshot needs them. */
    void setAbandonedGaps(List<HistoryGap> abandoned);

    /** Returns an offset from which at least {@code retentionBytes} of history remain, or 0. A later call may find a higher one. */
    long findRetentionOffset(long retentionBytes);

    /** Returns the approximate size that the entries after {@code previousIndex} through {@code toIndex} have in segments. */
    long estimateLogBytes(long previousIndex, long toIndex);

    /**
     * Reads entries with dense offsets, starting with the one that holds {@code fromOffset}, until a limit is reached.
     * Sees everything passed to {@link #appendApplied}. The list is empty if that offset is compacted or in a gap.
     */
    void readByOffset(long fromOffset, int maxRecords, int maxBytes, Consumer<List<AppliedEntry>> callback);

    /** Reads the records of {@code read} until a limit of bytes, or one that is below {@code minOffset}, compacted or in a gap. */
    void readRecords(Request.ReadRecords read, long minOffset, Consumer<List<LinkedRecord>> callback);

    /**
     * Reads the stored entries that applied any of the given sequences of {@code session}, in log order. If {@link
     * HistoryReader#isFullSequencePage} holds for them, later ones may have been left out.
     */
    void readBySequence(SessionId session, long firstSequence, int count, Consumer<List<AppliedEntry>> callback);

    /**
     * Reads the applied entry at {@code previousIndex} and about {@code maxBytes} of its successors. The list ends
     * before the first entry that is compacted or in a gap.
     */
    void readLog(long previousIndex, int maxBytes, Consumer<List<LogEntry>> callback);

    /** Returns the missing ranges of history that reach above the trim offset, in order. Takes constant time. */
    List<HistoryGap> getGaps();

    /** Reads about {@code chunkBytes} for a peer, from the first stored entry in the range, if there is one. */
    void exportHistory(
            long fromIndex, long toIndex, long fromOffset, int chunkBytes, Consumer<ExportedHistory> callback);

    /** Verifies and stores what a peer exported. {@link #getGaps} reflects it when {@code callback} runs. */
    void importHistory(byte[] chunk, Runnable callback);

    /** Returns the verdicts of idempotency keys. A snapshot becomes durable only after the keys that were added before it. */
    KeyIndex getKeyIndex();

    /** Returns the latest durable snapshot, or null if there is none or it was found damaged. */
    @Nullable
    SnapshotInfo getSnapshot();

    /** Returns whether free space is low, and only a newer snapshot would allow the deletion of trimmed records. */
    boolean needsSnapshot();

    /** Writes a snapshot of applied state at full speed. {@link #getSnapshot} is unchanged in {@code callback} if space ran out. */
    default void saveSnapshot(LogBase base, long endOffset, StateMachine.Snapshot state, Runnable callback) {
        saveSnapshot(base, endOffset, state, true, callback);
    }

    /** Unless {@code isUrgent} or {@link #needsSnapshot}, the writes are paced, and yield to commits. */
    void saveSnapshot(LogBase base, long endOffset, StateMachine.Snapshot state, boolean isUrgent, Runnable callback);

    /** Makes the snapshot that is being written urgent. */
    void expediteSnapshot();

    /** Keeps the file of {@link #getSnapshot}, which must exist, readable until the pin is closed. */
    SnapshotPin pinSnapshot();

    /** Writes the next bytes of a peer's snapshot file to a temporary file; position 0 starts a new one. */
    void receiveSnapshot(long position, byte[] bytes, Runnable callback);

    /**
     * Fsyncs and verifies the received file, and runs {@code loader} on it off the event loop. {@code callback} receives
     * false if the file is incomplete or damaged.
     */
    void loadReceivedSnapshot(SnapshotLoader loader, Consumer<Boolean> callback);

    /**
     * Makes the loaded snapshot the latest and discards the whole Raft log, as one write that is atomic across a crash
     * and ordered with the others. The next entry, stored or applied, follows the snapshot. Returns the write ID.
     * Of the discarded entries, only those that {@link #syncAppliedEntries} has covered survive a crash.
     */
    long installReceivedSnapshot();

    /** The Raft state at start-up. {@code tail} holds the entries after the last replayed one. */
    record RecoveredLog(HardState hardState, List<LogEntry> tail) {}
}
