package io.fencelog.simulator;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The waits of one storage task. The task itself runs as one event, so its transfers and pauses are recorded, and then replayed in
 * simulated time. Its completions and the next task of its thread follow them.
 */
final class SimulatedDiskTask {
    private final EventQueue events;
    private final SimulatedNode machine;

    /** Each step returns the microseconds after which it runs again, or 0 once it is done. */
    private final Queue<LongSupplier> steps = new ArrayDeque<>();

    SimulatedDiskTask(EventQueue events, SimulatedNode machine) {
        this.events = events;
        this.machine = machine;
    }

    /** The first transfer enters the disk's queue at once, so that the task can measure its duration. */
    void addTransfer(long bytes) {
        if (steps.isEmpty()) {
            long waitMicros = machine.disk.queueTransfer(events.getNowMicros(), bytes);
            machine.clock.setBlockedMicros(waitMicros);
            addWait(() -> waitMicros);
        } else {
            addWait(() -> machine.disk.queueTransfer(events.getNowMicros(), bytes));
        }
    }

    void addPause(LongSupplier remainingNanos) {
        steps.add(() -> (remainingNanos.getAsLong() + 999) / 1000);
    }

    void addCompletion(Runnable completion) {
        steps.add(() -> {
            completion.run();
            return 0;
        });
    }

    /** Runs {@code callback} after the last step, unless {@code isAlive} fails first. */
    void replaySteps(BooleanSupplier isAlive, Runnable callback) {
        while (isAlive.getAsBoolean()) {
            if (steps.isEmpty()) {
                callback.run();
                return;
            }
            long waitMicros = steps.element().getAsLong();
            if (waitMicros > 0) {
                events.scheduleMicros(waitMicros, () -> replaySteps(isAlive, callback));
                return;
            }
            steps.remove();
        }
    }

    private void addWait(LongSupplier waitMicros) {
        Queue<LongSupplier> pending = new ArrayDeque<>(List.of(waitMicros));
        steps.add(() -> pending.isEmpty() ? 0 : pending.remove().getAsLong());
    }
}
