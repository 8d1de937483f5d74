package io.fencelog.replica.core;

/** The threads on which followers apply their entries, if the node has spare processors. See journal/follower-apply.md. */
public interface ApplyWorkers {
    /** Queued work. Its effects are visible to a thread that has seen it end, and its exception is thrown by {@link #join}. */
    interface Task {
        boolean isDone();

        /** Returns once the work has ended. If no worker has started it, the calling thread runs it. */
        void join();
    }

    /** Queues {@code work}. If {@code isAwaited}, replies of a leader wait for it, and it precedes all other work. */
    Task queueTask(Runnable work, boolean isAwaited);

    /**
     * Starts the queued tasks of one kind, on as many threads as entries of {@code entryBytes} are worth. The event loop runs an iteration
     * after they have ended.
     */
    void startTasks(long entryBytes, boolean isAwaited);

    /** Returns the size of the entries that the event loop applies in the time that a hand-off takes. */
    int getHandOffBytes();
}
