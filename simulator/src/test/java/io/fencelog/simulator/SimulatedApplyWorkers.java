package io.fencelog.simulator;

import io.fencelog.replica.core.ApplyWorkers;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Two workers on simulated threads, so that other events fall between the hand-off of a state and its return. */
final class SimulatedApplyWorkers implements ApplyWorkers {
    private final Executor thread;
    private final Executor awaitedThread;
    private final int handOffBytes;
    private final Runnable loopWaker;
    private final Queue<Task> awaitedTasks = new ArrayDeque<>();
    private final Queue<Task> otherTasks = new ArrayDeque<>();

    SimulatedApplyWorkers(Executor thread, Executor awaitedThread, int handOffBytes, Runnable loopWaker) {
        this.thread = thread;
        this.awaitedThread = awaitedThread;
        this.handOffBytes = handOffBytes;
        this.loopWaker = loopWaker;
    }

    @Override
    public Task queueTask(Runnable work, boolean isAwaited) {
        Task task = new Task() {
            private boolean done;

            @Override
            public boolean isDone() {
                return done;
            }

            @Override
            public void join() {
                if (!done) {
                    done = true;
                    work.run();
                }
            }
        };
        (isAwaited ? awaitedTasks : otherTasks).add(task);
        return task;
    }

    @Override
    public void startTasks(long entryBytes, boolean isAwaited) {
        startQueue(awaitedTasks, awaitedThread);
        if (!isAwaited) {
            startQueue(otherTasks, thread);
        }
    }

    @Override
    public int getHandOffBytes() {
        return handOffBytes;
    }

    private void startQueue(Queue<Task> tasks, Executor executor) {
        if (!tasks.isEmpty()) {
            while (!tasks.isEmpty()) {
                executor.execute(tasks.remove()::join);
            }
            executor.execute(loopWaker);
        }
    }
}
