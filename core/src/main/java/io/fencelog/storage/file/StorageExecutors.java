package io.fencelog.storage.file;

import java.util.List;
import java.util.concurrent.Executor;

/**
 * Where storage runs. Each executor runs its tasks one at a time and in order, never inside {@code execute}. A task
 * that throws has lost a write, so the process must halt.
 *
 * @param eventLoop the node's event loop, which receives completions
 * @param wal writes and fsyncs the write-ahead log; on the critical path of every commit
 * @param segmentWriter appends to segments and deletes files
 * @param snapshotWriter writes key files, and receives and loads the snapshots of peers
 * @param stateWriter writes the snapshots of this node; a task may pause, and take seconds
 * @param reader reads segments and snapshots, and allocates write-ahead log files
 * @param keyReaders search the key index, so their number bounds its concurrent reads; on the critical path of a keyed request that memory cannot answer
 */
public record StorageExecutors(
        Executor eventLoop,
        Executor wal,
        Executor segmentWriter,
        PausableExecutor snapshotWriter,
        PausableExecutor stateWriter,
        Executor reader,
        List<Executor> keyReaders) {
    /** Searches the key index on {@code reader}, and writes snapshots and keys on {@code snapshotWriter} without pauses. */
    public StorageExecutors(
            Executor eventLoop, Executor wal, Executor segmentWriter, Executor snapshotWriter, Executor reader) {
        this(
                eventLoop,
                wal,
                segmentWriter,
                PausableExecutor.withoutPauses(snapshotWriter),
                PausableExecutor.withoutPauses(snapshotWriter),
                reader,
                List.of(reader));
    }
}
