package io.fencelog.simulator;

import io.fencelog.replica.core.ApplyWorkers;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** One worker on a simulated thread, so that other events fall between the hand-off of a state and its return. */
final class SimulatedApplyWorkers implements ApplyWorkers {
    private final Executor thread;
    private final Queue<Task> tasks = new ArrayDeque<>();

    SimulatedApplyWorkers(Executor thread) {
        this.thread = thread;
    }

    @Override
    public Task queueTask(Runnable work) {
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
        tasks.add(task);
        return task;
    }

    @Override
    public void startTasks(long entryBytes) {
        while (!tasks.isEmpty()) {
            thread.execute(tasks.remove()::join);
        }
    }
}
