package io.fencelog.node;

import java.util.List;

/** The threads that apply the committed entries of different shards at the same time. See journal/threads.md. */
public interface ApplyWorkers {
    /** Returns how many workers are worth waking for entries of {@code entryBytes}. With 0, the event loop applies them. */
    int selectWorkerCount(long entryBytes);

    /**
     * Runs each task once, in any order and on any thread, and returns when all have ended. Meanwhile the calling thread may
     * serve sockets, but calls neither the node nor its storage. Throws if a task does; the node must then halt.
     */
    void runTasks(List<Runnable> tasks, int workerCount);
}
