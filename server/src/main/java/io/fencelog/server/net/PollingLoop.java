package io.fencelog.server.net;

import io.fencelog.protocol.transport.SpinPolicy;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** An event loop that may poll for work before it sleeps, and that records how it spends its time. */
public class PollingLoop extends SingleThreadIoEventLoop {
    /** Bounds how long queued tasks keep the loop from its sockets and from the end of its iteration. */
    private static final long TASK_QUANTUM_MILLIS = 2;

    private final SpinPolicy spinPolicy = new SpinPolicy();
    private final LoopTimes times = new LoopTimes(spinPolicy);
    private boolean polling;

    PollingLoop(String threadName) {
        super(
                null,
                new DefaultThreadFactory(threadName),
                Sockets.createIoHandlerFactory(),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASK_QUANTUM_MILLIS);
    }

    /** See {@link SpinPolicy#allowPollingWhile}. */
    public void allowPollingWhile(BooleanSupplier condition) {
        spinPolicy.allowPollingWhile(condition);
    }

    /** See {@link SpinPolicy#isPolling}. */
    final boolean isPolling() {
        return spinPolicy.isPolling();
    }

    public final LoopTimes getTimes() {
        return times;
    }

    /** Closes the loop's sockets and waits for its thread to end. Called from another thread. */
    final void stopThread() {
        // A socket that is registered during the shutdown would stay open.
        awaitQueuedTasks();
        shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /** Called from another thread. */
    final void awaitQueuedTasks() {
        if (!isShuttingDown()) {
            submit(() -> {}).awaitUninterruptibly();
        }
    }

    @Override
    protected final void run() {
        times.attachThread();
        super.run();
    }

    @Override
    protected final int runIo() {
        return spinPolicy.pollForWork(() -> pollSockets() || super.hasTasks()) ? 1 : super.runIo();
    }

    /** Netty's I/O handlers do not block while this is true. */
    @Override
    protected final boolean hasTasks() {
        return polling || super.hasTasks();
    }

    /** Handles the ready sockets without blocking and without running a task. Returns whether there were any. */
    private boolean pollSockets() {
        polling = true;
        int readyCount = super.runIo();
        polling = false;
        return readyCount > 0;
    }
}
