package io.fencelog.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.core.ClientCore;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.transport.SpinPolicy;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One I/O thread of a transport, and the hand-offs to and from it. Each iteration reads the sockets, runs the
 * submitted tasks and writes once per node, so frames grow with the load and nothing lingers.
 */
final class IoLoop {
    private final TransportConfig config;
    private final @Nullable ConfiguredExecutor configuredExecutor;
    private final AppendBudget budget;

    private final Thread thread;
    private final Set<Thread> ioThreads;
    private final ManualIoEventLoop eventLoop;
    private final SocketNetwork network;
    private final SpinPolicy spinPolicy = new SpinPolicy();

    /** Bounded by {@link #budget} and {@link #pendingCallCount}. */
    private final Queue<Consumer<ClientCore>> tasks = new ConcurrentLinkedQueue<>();

    /** Starts no thread if the application has set an executor. */
    private final CallbackPools callbackPools;

    private final AtomicInteger pendingCallCount = new AtomicInteger();
    private final OutcomeDeliveries deliveries = new OutcomeDeliveries();
    private final AtomicBoolean wakeupPending = new AtomicBoolean();
    private final CompletableFuture<@Nullable Void> connected = new CompletableFuture<>();
    private final CompletableFuture<@Nullable Void> terminated = new CompletableFuture<>();
    private volatile @Nullable ClusterMetadata metadata;
    private volatile boolean closing;
    private volatile boolean stopped;
    private final AtomicLong sentRecordCount = new AtomicLong();
    private final AtomicLong maxIterationNanos = new AtomicLong();

    /** What the loops of one transport have in common. */
    record Shared(AtomicLong bufferedBytes, Set<Thread> ioThreads) {
        Shared() {
            this(new AtomicLong(), ConcurrentHashMap.newKeySet());
        }
    }

    private IoLoop(TransportConfig config, Shared shared) {
        this.config = config;
        ioThreads = shared.ioThreads();
        Executor executor = config.callbackExecutor();
        configuredExecutor = executor == null ? null : new ConfiguredExecutor(executor);

        thread = new DefaultThreadFactory("fencelog-client", true).newThread(this::run);
        ioThreads.add(thread);
        callbackPools = new CallbackPools(thread);
        eventLoop = new ManualIoEventLoop(thread, NioIoHandler.newFactory());
        network = new SocketNetwork(eventLoop, config);
        budget = new AppendBudget(
                config.maxBufferedBytes(),
                shared.bufferedBytes(),
                network.getCore().getBacklogs());
    }

    /** Blocks until a server has sent the cluster's metadata. */
    static IoLoop start(TransportConfig config, Shared shared) {
        IoLoop loop = new IoLoop(config, shared);
        loop.thread.start();
        loop.awaitConnection(loop.connected);
        if (loop.configuredExecutor != null) {
            loop.configuredExecutor.execute(() -> {}); // Identifies its thread before the first outcome.
        }
        return loop;
    }

    /** Blocks until a step of connecting is done. If it fails or this thread is interrupted, the loop stops. */
    <T> T awaitConnection(CompletableFuture<T> step) {
        try {
            return step.get();
        } catch (ExecutionException e) {
            stop();
            return Futures.await(step);
        } catch (InterruptedException e) {
            stop();
            Thread.currentThread().interrupt();
            throw new FencelogException(ErrorCode.UNAVAILABLE, "the thread was interrupted while it connected");
        }
    }

    ClusterMetadata getMetadata() {
        return Objects.requireNonNull(metadata);
    }

    /** Returns whether new appends are refused. */
    boolean isClosed() {
        return closing || stopped;
    }

    ClientOptions getOptions() {
        return config.options();
    }

    AppendBudget getBudget() {
        return budget;
    }

    /** Returns the number of calls, other than appends, whose futures are not complete. */
    AtomicInteger getPendingCallCount() {
        return pendingCallCount;
    }

    long getSentRecordCount() {
        return sentRecordCount.get();
    }

    long takeMaxIterationNanos() {
        return maxIterationNanos.getAndSet(0);
    }

    /** Runs {@code task} on the I/O thread. Returns false, without running it, if the loop has stopped. */
    boolean submit(Consumer<ClientCore> task) {
        tasks.add(task);
        // The last drain follows the write of stopped, so either it takes the task or this thread takes it back.
        if (stopped) {
            return !tasks.remove(task);
        }
        if (!wakeupPending.get() && !wakeupPending.getAndSet(true)) {
            wakeUp();
        }
        return true;
    }

    /** Returns where the application code runs that depends on a call which the current thread starts. */
    Executor createCallbackExecutor() {
        return configuredExecutor == null ? callbackPools.createExecutor() : configuredExecutor;
    }

    /** Like {@link #createCallbackExecutor}, for the outcome of an append. {@link #awaitClosed} waits for its tasks. */
    Executor createOutcomeExecutor() {
        return deliveries.trackTasks(createCallbackExecutor());
    }

    /** Blocks until {@code future} completes, except on an I/O thread of this transport, where that could be a deadlock. */
    private void awaitUnlessOnLoop(CompletableFuture<?> future) {
        if (!ioThreads.contains(Thread.currentThread())) {
            future.join();
        }
    }

    /** Blocks until {@code settled} completes and {@code outcomes} are delivered, except on such a thread. */
    void awaitOutcomes(CompletableFuture<?> settled, OutcomeDeliveries outcomes) {
        if (!ioThreads.contains(Thread.currentThread())) {
            settled.join();
            outcomes.awaitTasks(
                    getOptions().deadlineMillis(),
                    () -> configuredExecutor != null && configuredExecutor.isOnOnlyThread());
        }
    }

    /** Refuses new appends. The loop then waits for the outcomes of the others, closes all clients, and stops. */
    void startClosing() {
        closing = true;
        submit(core -> core.closeClients(() -> stopped = true));
    }

    void awaitClosed() {
        awaitOutcomes(terminated, deliveries);
    }

    /** Stops without sending anything more. */
    void stop() {
        stopped = true;
        wakeUp();
        awaitUnlessOnLoop(terminated);
    }

    private void wakeUp() {
        try {
            eventLoop.execute(() -> {});
        } catch (RejectedExecutionException e) {
            // The loop has terminated, after running every submitted task.
        }
    }

    private void run() {
        try {
            runIterations();
        } catch (RuntimeException | Error e) {
            if (!connected.completeExceptionally(e)) {
                throw e;
            }
        } finally {
            try {
                shutDown();
            } finally {
                terminated.complete(null);
                callbackPools.shutDown();
            }
        }
    }

    private void runIterations() {
        long connectDeadlineMillis = Long.MAX_VALUE;
        long nextTickMillis = 0;
        long startNanos = TimeSource.SYSTEM.getMonotonicNanos();
        while (!stopped) {
            long nowMillis = TimeUnit.NANOSECONDS.toMillis(startNanos);
            if (nowMillis >= nextTickMillis) {
                nextTickMillis = nowMillis + ClientCore.TICK_MILLIS;
                network.tick(nowMillis);
                callbackPools.checkProgress(nowMillis);
            }
            connectDeadlineMillis =
                    Math.min(connectDeadlineMillis, nowMillis + getOptions().deadlineMillis());
            publishMetadata(nowMillis >= connectDeadlineMillis);
            wakeupPending.set(false);
            runTasks(TimeSource.SYSTEM.getMonotonicNanos() + ClientCore.SLICE_NANOS);
            boolean unfinished = network.getCore().flushSlices();
            callbackPools.dispatchTasks();
            network.flush();
            sentRecordCount.setRelease(network.getCore().getSentRecordCount());
            if (unfinished || !tasks.isEmpty() || stopped) {
                eventLoop.runNow();
            } else if (!spinPolicy.pollForWork(() -> eventLoop.runNow() > 0)) {
                eventLoop.run(TimeUnit.MILLISECONDS.toNanos(network.getCore().getIdleMillis()));
            }
            long endNanos = TimeSource.SYSTEM.getMonotonicNanos();
            maxIterationNanos.accumulateAndGet(endNanos - startNanos, Math::max);
            startNanos = endNanos;
        }
    }

    private void publishMetadata(boolean deadlinePassed) {
        ClusterMetadata latest = network.getCore().getMetadata();
        ClusterMetadata published = metadata;
        if (latest == null) {
            if (deadlinePassed || network.isUnreachable()) {
                throw new FencelogException(
                        ErrorCode.UNAVAILABLE, "cannot connect to any server: " + network.describeServers());
            }
        } else if (published == null ? network.tryCompleteBootstrap(latest) : published.version() != latest.version()) {
            metadata = latest;
            connected.complete(null);
        }
    }

    private void runTasks(long endNanos) {
        while (TimeSource.SYSTEM.getMonotonicNanos() < endNanos) {
            Consumer<ClientCore> task = tasks.poll();
            if (task == null) {
                return;
            }
            task.accept(network.getCore());
        }
    }

    private void shutDown() {
        stopped = true;
        network.close();
        runTasks(Long.MAX_VALUE);
        network.getCore().flush();
        callbackPools.dispatchTasks();
        eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        while (!eventLoop.isTerminated()) {
            eventLoop.runNow();
        }
    }
}
