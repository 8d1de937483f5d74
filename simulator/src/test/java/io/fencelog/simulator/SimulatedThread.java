package io.fencelog.simulator;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Runs tasks in order, each group of them as one event after a random delay. */
final class SimulatedThread implements Executor {
    private final EventQueue events;
    private final LongSupplier delayMicros;
    private final BooleanSupplier runnable;
    private final BiConsumer<Queue<Runnable>, Runnable> runner;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean scheduled;
    private long submittedCount;

    /** {@code runner} removes and runs at least one task. It is not called while {@code runnable} is false. */
    SimulatedThread(
            EventQueue events, LongSupplier delayMicros, BooleanSupplier runnable, Consumer<Queue<Runnable>> runner) {
        this(events, delayMicros, runnable, (tasks, callback) -> {
            runner.accept(tasks);
            callback.run();
        });
    }

    /** The thread stays busy until {@code runner} has run its second argument. */
    SimulatedThread(
            EventQueue events,
            LongSupplier delayMicros,
            BooleanSupplier runnable,
            BiConsumer<Queue<Runnable>, Runnable> runner) {
        this.events = events;
        this.delayMicros = delayMicros;
        this.runnable = runnable;
        this.runner = runner;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        submittedCount++;
        scheduleTasks();
    }

    boolean isIdle() {
        return tasks.isEmpty();
    }

    /** Returns a condition that holds once the tasks submitted so far have run. */
    BooleanSupplier createBarrier() {
        long requiredCount = submittedCount;
        return () -> submittedCount - tasks.size() >= requiredCount;
    }

    /** Must be called when the thread becomes runnable again. */
    void scheduleTasks() {
        if (!scheduled && !tasks.isEmpty() && runnable.getAsBoolean()) {
            scheduled = true;
            events.scheduleMicros(delayMicros.getAsLong(), this::runTasks);
        }
    }

    private void runTasks() {
        if (runnable.getAsBoolean()) {
            runner.accept(tasks, this::finishTasks);
        } else {
            finishTasks();
        }
    }

    private void finishTasks() {
        scheduled = false;
        scheduleTasks();
    }
}
