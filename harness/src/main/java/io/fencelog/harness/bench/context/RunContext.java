package io.fencelog.harness.bench.context;

import io.fencelog.api.internal.Futures;
import io.fencelog.checker.SampleChecker;
import io.fencelog.checker.history.HistoryFileWriter;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.bench.workload.AccountSampler;
import io.fencelog.harness.bench.workload.Workload;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the parts of one run share. It owns their transports and threads. */
public final class RunContext implements AutoCloseable {
    private static final Duration MIN_DEADLINE = Duration.ofSeconds(10);
    /** Not the JDK's shared timer: after a long outage, the retries would delay the status probes on it for seconds. */
    private static final ScheduledExecutorService RETRY_EXECUTOR =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("bench-retry", true));

    private static final int RETRY_DELAY_MILLIS = 100;

    /** This generator's share of the workload. */
    public final Workload workload;

    public final BenchTarget target;
    public final BenchOptions options;
    public final RunClock clock = new RunClock();
    public final Measurements measurements;
    public final Recorder recorder;

    /** New for each run, so that card payments find no balance or settings in it. */
    public final String cardCurrency =
            Long.toString(System.currentTimeMillis(), Character.MAX_RADIX).toUpperCase(Locale.ROOT);

    /** Null unless the options select the sample check. */
    public final @Nullable SampleChecker sampleChecker;

    /** For metadata and administration, apart from the load. */
    public final FencelogTransport controlTransport;

    private final Queue<FencelogTransport> transports = new ConcurrentLinkedQueue<>();
    private volatile boolean closed;

    public RunContext(
            Workload workload,
            BenchTarget target,
            BenchOptions options,
            FencelogTransport controlTransport,
            HistoryFileWriter history) {
        this.workload = workload;
        this.target = target;
        this.options = options;
        this.controlTransport = controlTransport;
        measurements = new Measurements(clock, controlTransport.getShardCount());
        sampleChecker = options.sampleCheck()
                ? new SampleChecker(controlTransport.getShardCount(), selectCheckedAccounts())
                : null;
        recorder = new Recorder(history, sampleChecker, clock);
        transports.add(controlTransport);
    }

    /** Runs {@code task} on a new daemon thread. */
    public static CompletableFuture<@Nullable Void> startThread(String name, Runnable task) {
        return CompletableFuture.runAsync(
                task,
                command -> new DefaultThreadFactory("bench-" + name, true)
                        .newThread(command)
                        .start());
    }

    /** Blocks until all futures are complete, then throws the failure of one, if any. */
    public static void awaitAll(Collection<? extends CompletableFuture<?>> futures) {
        Futures.await(CompletableFuture.allOf(futures.toArray(new CompletableFuture<?>[0])));
    }

    /** Returns the accounts whose balances the sample check compares. */
    public long[] selectCheckedAccounts() {
        return new AccountSampler(workload, new SplittableRandom(0)).selectCheckedAccounts();
    }

    /** Connects a transport with the workload's client settings, whose futures complete on its I/O thread. */
    public FencelogTransport connectTransport() {
        Workload.Clients clients = workload.clients();
        Duration timeout = Duration.ofMillis(clients.timeoutMillis());
        FencelogTransport transport = target.createClientBuilder()
                .requestTimeout(timeout)
                .deadline(Collections.max(List.of(timeout, MIN_DEADLINE)))
                .onTimeout(clients.onTimeout())
                .routing(clients.routing())
                .callbackExecutor(Runnable::run)
                .sampledSendListener(measurements::recordSampledSend)
                .connectTransport();
        transports.add(transport);
        return transport;
    }

    /** Returns how often the transports have sent a record, resends included. */
    public long getSentRecordCount() {
        return transports.stream()
                .mapToLong(FencelogTransport::getSentRecordCount)
                .sum();
    }

    /** Returns the longest iteration of any transport since the previous call. */
    public long takeMaxIterationNanos() {
        return transports.stream()
                .mapToLong(FencelogTransport::takeMaxIterationNanos)
                .max()
                .orElseThrow();
    }

    /** Runs {@code task} after a short delay, unless the run is closed by then. */
    public void scheduleRetry(Runnable task) {
        RETRY_EXECUTOR.schedule(
                () -> {
                    if (!closed) {
                        task.run();
                    }
                },
                RETRY_DELAY_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    public void reportProgress(String line) {
        options.progress().accept(line);
    }

    @Override
    public void close() {
        closed = true;
        awaitAll(transports.stream()
                .map(transport -> startThread("close", transport::close))
                .toList());
    }
}
