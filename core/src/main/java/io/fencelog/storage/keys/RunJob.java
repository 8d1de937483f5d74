package io.fencelog.storage.keys;

import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.file.DamagedFileException;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The creation of one run by a flush, a merge or an import, one step at a time. Event loop only. */
final class RunJob {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunJob.class);

    final long fromOrdinal;

    private final KeyIndexes node;
    private final RunSet runs;
    private final long endOrdinal;
    private final Consumer<KeyRun> creationListener;
    private boolean isCancelled;

    /** Snapshot writer only. */
    private @Nullable RunWriter writer;

    /** Adds entries on the snapshot writer, and returns whether they were the last. */
    @FunctionalInterface
    interface Step {
        boolean addEntries(RunWriter writer) throws IOException;
    }

    /** The state of a job after a step. */
    enum Progress {
        UNFINISHED,
        /** The run is durable, and lookups use it. */
        PUBLISHED,
        /** Space ran out, a source is damaged, or the job was cancelled. */
        FAILED
    }

    private record StepResult(Progress progress, @Nullable KeyRun run) {}

    /** {@code creationListener} receives the run just before it enters service. */
    RunJob(KeyIndexes node, RunSet runs, long fromOrdinal, long endOrdinal, Consumer<KeyRun> creationListener) {
        this.node = node;
        this.runs = runs;
        this.fromOrdinal = fromOrdinal;
        this.endOrdinal = endOrdinal;
        this.creationListener = creationListener;
    }

    boolean overlapsRun(KeyRun run) {
        return fromOrdinal < run.endOrdinal && run.fromOrdinal < endOrdinal;
    }

    void runStep(Step step, Consumer<Progress> callback) {
        if (isCancelled) {
            node.context.snapshotWriter.postCompletion(() -> callback.accept(Progress.FAILED));
            return;
        }
        node.context.snapshotWriter.submit(() -> executeStep(step), result -> {
            if (!isCancelled && result.progress() != Progress.UNFINISHED) {
                if (result.run() != null) {
                    creationListener.accept(result.run());
                }
                runs.finishJob(this, result.run());
            } else if (runs.isClosed() && result.run() != null) {
                // The deletion of the replica may have listed its files before this run had its name.
                node.context.deleter.deleteLater(result.run().name);
            }
            callback.accept(isCancelled ? Progress.FAILED : result.progress());
        });
    }

    void cancel() {
        isCancelled = true;
        runs.finishJob(this, null);
        node.context.snapshotWriter.execute(this::deleteDraft);
    }

    private StepResult executeStep(Step step) throws IOException {
        try {
            RunWriter output = writer == null ? new RunWriter(node.context, runs.replica, node.seed) : writer;
            writer = output;
            node.context.snapshotBuffer.clear();
            if (!step.addEntries(output)) {
                output.writeBuffer();
                return new StepResult(Progress.UNFINISHED, null);
            }
            KeyRun run = output.finishRun(fromOrdinal, endOrdinal);
            writer = null;
            return new StepResult(Progress.PUBLISHED, run);
        } catch (DiskFullException | DamagedFileException e) {
            LOGGER.warn(
                    "shard={} cannot write the keys from ordinal={}: {}",
                    runs.replica.shard(),
                    fromOrdinal,
                    e.getMessage());
            deleteDraft();
            return new StepResult(Progress.FAILED, null);
        }
    }

    /** Runs a job of one step during recovery, when the executors are idle. Blocks. */
    boolean runDuringRecovery(Step step) throws IOException {
        KeyRun run = executeStep(step).run();
        runs.finishJob(this, run);
        return run != null;
    }

    private void deleteDraft() throws IOException {
        if (writer != null) {
            writer.deleteDraft();
            writer = null;
        }
    }
}
