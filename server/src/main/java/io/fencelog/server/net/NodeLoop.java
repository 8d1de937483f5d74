package io.fencelog.server.net;

import java.util.ArrayDeque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The one thread that owns a node and its connections. An iteration takes their input, runs the queued tasks, lets the
 * node do its work, and flushes each connection that has output. The {@link IoThreads} read and write the sockets.
 *
 * <p>Netty logs a task's exception and continues. A node that threw may have broken an invariant, so its work runs
 * through {@link #runGuarded}, and after a failure nothing more reaches the node or a socket.
 */
public final class NodeLoop extends PollingLoop {
    private final Consumer<Throwable> fatalErrorHandler;
    private final ArrayDeque<Connection> connectionsToFlush = new ArrayDeque<>();
    private Runnable nodeFlush = () -> {};
    private Runnable deferredWork = () -> {};
    private final IoThreads ioThreads;
    private volatile boolean halted;

    /** Creates a loop that reads and writes its sockets itself. */
    public NodeLoop(String threadName, Consumer<Throwable> fatalErrorHandler) {
        this(threadName, 0, fatalErrorHandler);
    }

    public NodeLoop(String threadName, int ioThreadCount, Consumer<Throwable> fatalErrorHandler) {
        super(threadName);
        this.fatalErrorHandler = fatalErrorHandler;
        ioThreads = new IoThreads(this, "io-" + threadName, ioThreadCount);
    }

    /** Sets what runs at the end of each iteration, before sockets are written. */
    public void setNodeFlush(Runnable nodeFlush) {
        this.nodeFlush = nodeFlush;
    }

    /** Sets what runs after sockets are written. Its output waits for the next iteration, which starts at once. */
    public void setDeferredWork(Runnable deferredWork) {
        this.deferredWork = deferredWork;
    }

    @Override
    public void allowPollingWhile(BooleanSupplier condition) {
        super.allowPollingWhile(condition);
        ioThreads.allowPollingWhile(condition);
    }

    /** Queues a task from any thread. It is dropped once the loop has halted. */
    public void executeGuarded(Runnable task) {
        try {
            execute(() -> runGuarded(task));
        } catch (RejectedExecutionException e) {
            if (!halted) {
                throw e;
            }
        }
    }

    /** Makes the loop run another iteration. Called from any thread. */
    public void wakeUp() {
        executeGuarded(() -> {});
    }

    /** Repeats a task with a fixed delay, so that a stall or SIGSTOP is not followed by a burst of runs. */
    public void scheduleGuarded(Runnable task, long delayMillis) {
        scheduleWithFixedDelay(() -> runGuarded(task), delayMillis, delayMillis, TimeUnit.MILLISECONDS);
    }

    /** Runs a task unless the loop has halted, and halts it if the task throws. */
    public void runGuarded(Runnable task) {
        if (halted) {
            return;
        }
        try {
            task.run();
        } catch (Throwable e) {
            halt(e);
        }
    }

    /** Stops all work of the node and reports {@code cause}. Called from any thread. */
    public void halt(Throwable cause) {
        halted = true;
        fatalErrorHandler.accept(cause);
    }

    public IoThreads getIoThreads() {
        return ioThreads;
    }

    public boolean isHalted() {
        return halted;
    }

    /** Closes every socket and waits for the threads to end. Called from another thread. */
    public void stop() {
        halted = true;
        // The loop may be passing a socket to an I/O thread.
        awaitQueuedTasks();
        ioThreads.stop();
        stopThread();
    }

    void scheduleFlush(Connection connection) {
        connectionsToFlush.add(connection);
    }

    /** Netty calls this at the end of every iteration, also when it ran no task. */
    @Override
    protected void afterRunningAllTasks() {
        super.afterRunningAllTasks();
        runGuarded(this::flushIteration);
    }

    private void flushIteration() {
        nodeFlush.run();
        if (!connectionsToFlush.isEmpty()) {
            getTimes().runFlush(this::flushConnections);
        }
        deferredWork.run();
        if (!connectionsToFlush.isEmpty()) {
            wakeUp();
        }
    }

    private void flushConnections() {
        while (!connectionsToFlush.isEmpty()) {
            connectionsToFlush.remove().flush();
        }
    }
}
