package io.fencelog.storage.file;

import java.io.IOException;
import java.util.OptionalLong;

/**
 * Verifies a file again that was taken out of service, since a read error may pass. It resumes at the step that failed, so
 * permanent damage costs one step per attempt. Event loop only.
 */
public final class Reverification {
    /** The position after the last step. */
    public static final long END_POSITION = Long.MAX_VALUE;

    private static final int MIN_DELAY_MILLIS = 1000;
    private static final int MAX_DELAY_MILLIS = 30_000;

    private final StorageContext context;
    private final Step step;
    private long position;
    private long delayMillis = MIN_DELAY_MILLIS;
    private long nextAttemptMillis;

    /** Verifies a part of the file on the reader. */
    @FunctionalInterface
    public interface Step {
        /** Returns the position of the next part, or nothing if this one is damaged. The first {@code position} is 0. */
        OptionalLong verifyPart(long position) throws IOException;
    }

    public Reverification(StorageContext context, Step step) {
        this.context = context;
        this.step = step;
        nextAttemptMillis = context.time.getMonotonicMillis() + delayMillis;
    }

    /** Returns whether the whole file has passed. Otherwise starts an attempt if one is due. */
    public boolean pollResult() {
        if (context.time.getMonotonicMillis() >= nextAttemptMillis) {
            nextAttemptMillis = Long.MAX_VALUE;
            submitStep();
        }
        return position == END_POSITION;
    }

    private void submitStep() {
        long fromPosition = position;
        context.scheduler.submitStep(
                DiskWork.SCAN,
                completion -> context.reader.submit(() -> step.verifyPart(fromPosition), nextPosition -> {
                    completion.accept(context.options.ioBytes());
                    position = nextPosition.orElse(fromPosition);
                    if (nextPosition.isEmpty()) {
                        delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS);
                        nextAttemptMillis = context.time.getMonotonicMillis() + delayMillis;
                    } else if (position != END_POSITION) {
                        submitStep();
                    }
                }));
    }
}
