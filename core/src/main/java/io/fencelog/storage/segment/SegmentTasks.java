package io.fencelog.storage.segment;

import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.TaskRunner;
import java.util.Optional;
import java.util.function.Consumer;

/** Runs the operations of one {@link HistoryWriter} on the segment writer, and publishes their results on the event loop. */
final class SegmentTasks {
    /** After start-up, only the submitted operations use it. */
    final HistoryWriter writer;

    final SegmentCutter cutter;

    private final SegmentResources resources;
    private final StorageContext context;
    private final HistoryCatalog catalog;

    SegmentTasks(SegmentResources resources, HistoryWriter writer, SegmentCutter cutter, HistoryCatalog catalog) {
        this.cutter = cutter;
        this.resources = resources;
        this.writer = writer;
        this.catalog = catalog;
        context = resources.context;
    }

    /** Runs an operation on the segment writer that may open or close gaps. */
    void changeFiles(TaskRunner.IoTask operation, Runnable callback) {
        submitWrite(
                () -> {
                    operation.run();
                    return true;
                },
                result -> {
                    resources.isPlanStale = true;
                    catalog.updateGaps();
                    callback.run();
                });
    }

    /** Publishes the segments after {@code operation}. {@code callback} receives no result if space ran out. */
    <T> void submitWrite(TaskRunner.IoSupplier<T> operation, Consumer<Optional<T>> callback) {
        context.segmentWriter.execute(() -> {
            Optional<T> result = TaskRunner.runUnlessFull(operation);
            HistoryWriter.Update update = writer.takeUpdate();
            context.segmentWriter.postCompletion(() -> {
                catalog.segments = update.segments();
                // The reader is serial, so earlier reads of these files finish first.
                update.unusedHandles().forEach(file -> context.reader.execute(() -> context.openFiles.closeFile(file)));
                update.unusedFiles().forEach(context.deleter::deleteLater);
                callback.accept(result);
            });
        });
    }
}
