package io.fencelog.replica.core;

/** The threads on which followers apply their entries, if the node has spare processors. See journal/follower-apply.md. */
public interface ApplyWorkers {
    /** Queued work. Its effects are visible to a thread that has seen it end, and its exception is thrown by {@link #join}. */
    interface Task {
        boolean isDone();

        /** Returns once the work has ended. If no worker has started it, the calling thread runs it. */
        void join();
    }

    Task queueTask(Runnable work);

    /** Starts the queued tasks, on as many threads as entries of {@code entryBytes} are worth. */
    void startTasks(long entryBytes);
}
