package io.fencelog.server.net;

import io.fencelog.protocol.transport.SpinPolicy;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.ArrayDeque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The one thread that owns a node and its sockets. An iteration reads the ready sockets, runs the queued tasks, lets the
 * node do its work, and writes once to each socket that has output.
 *
 * <p>Netty logs a task's exception and continues. A node that threw may have broken an invariant, so its work runs
 * through {@link #runGuarded}, and after a failure nothing more reaches the node or a socket.
 */
public final class NodeLoop extends SingleThreadIoEventLoop {
    /** Bounds how long queued tasks keep the loop from its sockets. */
    private static final long TASK_QUANTUM_MILLIS = 2;

    private final Consumer<Throwable> fatalErrorHandler;
    private final ArrayDeque<Connection> connectionsToFlush = new ArrayDeque<>();
    private Runnable nodeFlush = () -> {};
    private Runnable deferredWork = () -> {};
    private final SpinPolicy spinPolicy = new SpinPolicy();
    private final LoopTimes times = new LoopTimes(spinPolicy);
    private boolean polling;
    private volatile boolean halted;

    public NodeLoop(String threadName, Consumer<Throwable> fatalErrorHandler) {
        super(
                null,
                new DefaultThreadFactory(threadName),
                Sockets.createIoHandlerFactory(),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASK_QUANTUM_MILLIS);
        this.fatalErrorHandler = fatalErrorHandler;
    }

    /** Sets what runs at the end of each iteration, before sockets are written. */
    public void setNodeFlush(Runnable nodeFlush) {
        this.nodeFlush = nodeFlush;
    }

    /** Sets what runs after sockets are written. Its output waits for the next iteration, which starts at once. */
    public void setDeferredWork(Runnable deferredWork) {
        this.deferredWork = deferredWork;
    }

    /** See {@link SpinPolicy#allowPollingWhile}. */
    public void allowPollingWhile(BooleanSupplier condition) {
        spinPolicy.allowPollingWhile(condition);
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

    public LoopTimes getTimes() {
        return times;
    }

    public boolean isHalted() {
        return halted;
    }

    /** Closes every socket and waits for the thread to end. Called from another thread. */
    public void stop() {
        halted = true;
        shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    void scheduleFlush(Connection connection) {
        connectionsToFlush.add(connection);
    }

    @Override
    protected void run() {
        times.attachThread();
        super.run();
    }

    @Override
    protected int runIo() {
        return spinPolicy.pollForWork(() -> pollSockets() || super.hasTasks()) ? 1 : super.runIo();
    }

    /** Netty's I/O handlers do not block while this is true. */
    @Override
    protected boolean hasTasks() {
        return polling || super.hasTasks();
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
            times.runFlush(this::flushConnections);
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

    /** Handles the ready sockets without blocking and without running a task. Returns whether there were any. */
    public boolean pollSockets() {
        polling = true;
        int readyCount = super.runIo();
        polling = false;
        return readyCount > 0;
    }
}
