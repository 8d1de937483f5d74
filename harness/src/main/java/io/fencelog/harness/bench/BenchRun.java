package io.fencelog.harness.bench;

import io.fencelog.api.FencelogException;
import io.fencelog.api.ShardDescription;
import io.fencelog.checker.CheckReport;
import io.fencelog.checker.HistoryChecker;
import io.fencelog.checker.LedgerReading;
import io.fencelog.checker.SampleChecker;
import io.fencelog.checker.SampleEvidence;
import io.fencelog.checker.SumCheck;
import io.fencelog.checker.history.FaultEffect;
import io.fencelog.checker.history.HistoryFileWriter;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.bench.context.BenchOptions;
import io.fencelog.harness.bench.context.BenchTarget;
import io.fencelog.harness.bench.context.LatencyKind;
import io.fencelog.harness.bench.context.Recorder;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.bench.fault.ActiveFault;
import io.fencelog.harness.bench.fault.FaultInjector;
import io.fencelog.harness.bench.fault.StatusMonitor;
import io.fencelog.harness.bench.load.BurstResult;
import io.fencelog.harness.bench.load.CreditMonitor;
import io.fencelog.harness.bench.load.GeneratorAffinity;
import io.fencelog.harness.bench.load.GeneratorHeap;
import io.fencelog.harness.bench.load.LoadGenerator;
import io.fencelog.harness.bench.load.Subscribers;
import io.fencelog.harness.bench.report.BenchResult;
import io.fencelog.harness.bench.report.GeneratorData;
import io.fencelog.harness.bench.report.NodeTimeSampler;
import io.fencelog.harness.bench.report.TimelineSampler;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.bench.workload.JsonSection;
import io.fencelog.harness.bench.workload.Transfer;
import io.fencelog.harness.bench.workload.TransferFactory;
import io.fencelog.harness.bench.workload.Workload;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.server.affinity.ThreadAffinity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** One run of a workload: prepare, start, optional bursts and faults, finish. Thread-safe. */
public final class BenchRun implements AutoCloseable {

    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration SUBSCRIBER_TIMEOUT = Duration.ofSeconds(30);

    /** A silent node delays the first status by its timeout, which must not delay the load. */
    private static final Duration START_MARGIN = Duration.ofSeconds(3);

    /** The workload of all generators together. */
    private final Workload wholeWorkload;

    private final Path historyFile;
    private final HistoryFileWriter history;
    private final RunContext context;
    private final StatusMonitor status;
    private final FaultInjector faults;
    private final BenchLedger ledger;
    private final long fundedCount;
    private final @Nullable LedgerReading initialSample;
    private final LoadGenerator load;
    private final Subscribers subscribers;
    private final @Nullable CardChecks cardChecks;
    private final TimelineSampler timeline;
    private final NodeTimeSampler nodeTimes;
    private final TransferFactory extraTransfers;
    private final ThreadAffinity affinity;
    private final List<CompletableFuture<?>> threads = new CopyOnWriteArrayList<>();

    /** Keeps an interrupted run from leaving a node paused, stopped or cut off. */
    private final Thread shutdownHook;

    private BenchRun(Workload wholeWorkload, RunContext context, Path historyFile, HistoryFileWriter history) {
        this.wholeWorkload = wholeWorkload;
        this.context = context;
        this.historyFile = historyFile;
        this.history = history;
        Workload workload = context.workload;
        String stateMachine = context.controlTransport.getMetadata().stateMachine();
        if (!stateMachine.equals(LedgerStateMachine.NAME)) {
            throw new IllegalStateException("the cluster has stateMachine=" + stateMachine + "; bench needs ledger");
        }
        status = new StatusMonitor(context);
        faults = new FaultInjector(context, status);
        workload.faults().forEach(faults::checkFault);
        shutdownHook = new Thread(
                () -> {
                    context.clock.stopLoad();
                    faults.healFaults();
                },
                "bench-shutdown");
        context.reportProgress(String.format(
                Locale.ROOT,
                "workload %s, seed %d: preparing %,d accounts",
                JsonSection.quoteText(workload.name()),
                workload.seed(),
                workload.data().accounts()));
        ledger = new BenchLedger(context);
        List<ShardDescription> shards;
        try (ScanPool pool = new ScanPool(context.target)) {
            ledger.checkOwnership(pool);
            workload.retentionBytes().ifPresent(ledger::setRetention);
            fundedCount = ledger.fundAccounts(pool);
            initialSample = context.options.sampleCheck() ? ledger.readInitialSample(pool) : null;
            shards = initialSample == null ? ledger.recordInitialState(pool) : pool.describeShards();
            context.reportProgress(String.format(
                    Locale.ROOT,
                    "funded %,d accounts and read %s balances in %.1f s",
                    fundedCount,
                    initialSample == null ? "all" : "the sampled",
                    context.clock.getMicros() / 1e6));
        }
        load = new LoadGenerator(context);
        subscribers = new Subscribers(context, load.getClientIds(), shards);
        cardChecks = workload.data().cardShare() > 0 ? new CardChecks(context, shards) : null;
        timeline = new TimelineSampler(context, load::getPendingTransferCount);
        nodeTimes = new NodeTimeSampler(context);
        extraTransfers = new TransferFactory(
                workload, TransferFactory.MAX_FACTORIES - 1, new SplittableRandom(~workload.seed()));
        affinity = GeneratorAffinity.start(context);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Runs a workload from start to end. */
    public static BenchResult execute(Workload workload, BenchTarget target, BenchOptions options) {
        try (BenchRun run = prepare(workload, target, options)) {
            GeneratorHeap.prepareHeap(run.context.workload);
            run.start();
            run.awaitEnd();
            GeneratorHeap.removeLimit();
            return run.finish();
        }
    }

    /**
     * Funds the accounts, records their balances and connects the clients.
     *
     * @throws IllegalArgumentException if the workload cannot run on this cluster
     * @throws IllegalStateException if the cluster holds records other than bench's own
     */
    public static BenchRun prepare(Workload workload, BenchTarget target, BenchOptions options) {
        workload.checkRunnable();
        if (options.sampleCheck() && workload.data().cardShare() > 0) {
            throw new IllegalArgumentException("cardShare=" + workload.data().cardShare()
                    + " needs the full check; the sample check knows only plain transfers");
        }
        FencelogTransport controlTransport = target.createClientBuilder().connectTransport();
        try {
            Path historyFile = options.historyFile();
            if (historyFile == null) {
                historyFile = Files.createTempFile("fencelog-", ".history");
                historyFile.toFile().deleteOnExit();
            }
            HistoryFileWriter history = new HistoryFileWriter(historyFile);
            RunContext context = new RunContext(
                    workload.selectShare(options.getShare()), target, options, controlTransport, history);
            try {
                return new BenchRun(workload, context, historyFile, history);
            } catch (RuntimeException e) {
                context.close();
                history.close();
                throw e;
            }
        } catch (IOException e) {
            controlTransport.close();
            throw Recorder.createHistoryError(e);
        }
    }

    /** Returns the number of accounts that this run has funded. */
    public long getFundedCount() {
        return fundedCount;
    }

    /**
     * Waits for the start time of the options, if any. Then it starts the load, the status polling and the workload's faults, and returns.
     *
     * @throws IllegalStateException if the start time has passed
     */
    public void start() {
        Instant startAt = context.options.startAt();
        if (startAt == null) {
            status.readInitialStatus();
        } else {
            awaitStart(startAt);
        }
        context.clock.startLoad(context.workload);

        threads.addAll(load.startSenders());
        threads.addAll(faults.startSchedule());
        threads.add(RunContext.startThread("status", status::pollNodes));
        threads.add(RunContext.startThread("credits", new CreditMonitor(context)::sampleUncredited));
        threads.add(RunContext.startThread("timeline", timeline::sampleSeconds));
        threads.add(RunContext.startThread("timeline", nodeTimes::sampleNodes));
        if (cardChecks != null) {
            threads.add(RunContext.startThread("feed", cardChecks::followFeed));
        }
        threads.forEach(thread -> thread.whenComplete((unused, failure) -> {
            if (failure != null) {
                context.clock.stopLoad(); // finish() throws the failure.
            }
        }));
    }

    private void awaitStart(Instant startAt) {
        Duration remaining = Duration.between(Instant.now(), startAt);
        if (remaining.isNegative()) {
            throw new IllegalStateException(
                    "the run was prepared %d ms after startAt=%d; choose a later time, or fund the accounts first with --fund-only"
                            .formatted(-remaining.toMillis(), startAt.toEpochMilli()));
        }
        long startMicros = getMicros() + TimeUnit.MICROSECONDS.convert(remaining);
        context.reportProgress("the load starts in " + remaining.toSeconds() + " s");
        context.clock.awaitMicros(startMicros - TimeUnit.MICROSECONDS.convert(START_MARGIN));
        status.readInitialStatus();
        context.clock.awaitMicros(startMicros);
    }

    /** Blocks until that second of the run, or until the load ends. */
    public void awaitSecond(double second) {
        context.clock.awaitMicros(context.clock.toMicros(second));
    }

    public void awaitEnd() {
        awaitSecond(context.workload.durationSeconds());
    }

    /** Returns the current second of the run. */
    public double getSecond() {
        return context.clock.toSecond(getMicros());
    }

    /** Returns the time of the history's clock. */
    public long getMicros() {
        return context.clock.getMicros();
    }

    /** Injects a fault now, whatever its {@code atSecond}, until it is healed or the run finishes. */
    public ActiveFault injectFault(Fault fault) {
        faults.checkFault(fault);
        return faults.injectFault(fault);
    }

    /** Tells the checker and the report about a fault that the caller is about to inject, and later undoes, itself. */
    public ActiveFault declareFault(String label, FaultEffect effect, List<Integer> nodeIds) {
        return faults.declareFault(label, effect, nodeIds);
    }

    /** Sends extra transfers to one shard at once. They are checked, but left out of rates and latencies. */
    public CompletableFuture<BurstResult> sendBurst(int shard, int count, int recordBytes) {
        return load.sendBurst(count, () -> createTransfer(shard, recordBytes));
    }

    /** Returns a new transfer from a funded account of {@code shard}, for the caller to send and record. */
    public synchronized Transfer createTransfer(int shard, int recordBytes) {
        return extraTransfers.createUnscheduled(shard, context.controlTransport.getShardCount(), recordBytes);
    }

    /** Returns the number of transfers that have committed so far. */
    public long getCommittedCount() {
        return context.measurements.commitCount.sum();
    }

    public Recorder getRecorder() {
        return context.recorder;
    }

    /** Stops the load now, heals all faults, settles every request, reads the final state and checks the history. */
    public BenchResult finish() {
        return finish(DRAIN_TIMEOUT);
    }

    BenchResult finish(Duration drainTimeout) {
        context.clock.stopLoad();
        faults.healFaults();
        RunContext.awaitAll(threads);
        List<BenchResult.FaultSpan> spans = new ArrayList<>(faults.healFaults());
        boolean drained = load.drainOperations(drainTimeout);
        long pendingCount = load.getPendingTransferCount();
        List<BenchResult.Second> seconds = timeline.finishTimeline();
        spans.addAll(status.recordUnavailability(!spans.isEmpty()));
        affinity.close();
        context.reportProgress(
                initialSample == null ? "reading the final logs and balances" : "reading the sampled balances");
        LedgerReading finalSample = null;
        try (ScanPool pool = new ScanPool(
                context.target.withNodes(context.controlTransport.getMetadata().nodes()))) {
            if (drained) {
                ledger.awaitSampledCredits();
            } else {
                ledger.awaitIdleLogs(pool);
            }
            ledger.awaitCredits(pool);
            subscribers.awaitOffsets(pool.describeShards(), SUBSCRIBER_TIMEOUT);
            if (cardChecks != null) {
                cardChecks.checkFinalState();
            }
            context.close();
            ledger.recordAudit(pool);
            if (initialSample == null) {
                ledger.recordFinalState(pool);
            } else {
                finalSample = ledger.readSample(pool);
            }
        } catch (FencelogException e) {
            // The checker reports each shard without a final state as a violation.
            context.reportProgress("cannot read the final state: " + e.getMessage());
        }
        context.reportProgress("checking the history");
        try {
            context.recorder.finishHistory();
            SampleChecker checker = context.sampleChecker;
            SampleEvidence evidence = checker == null
                    ? null
                    : checker.createEvidence(Objects.requireNonNull(initialSample), finalSample, pendingCount == 0);
            CheckReport check = checker == null ? HistoryChecker.checkFile(historyFile) : checker.finishCheck();
            if (evidence != null && context.options.getShare().count() == 1) {
                check = check.add(SumCheck.checkEvidence(List.of(evidence)));
                evidence = null;
            }
            Map<LatencyKind, Histogram> histograms = context.measurements.takeHistograms();
            return BenchResult.of(
                    context,
                    histograms,
                    pendingCount,
                    status.getElectionCount(),
                    check,
                    spans,
                    seconds,
                    nodeTimes,
                    GeneratorData.of(context, wholeWorkload, histograms, timeline.getHistograms(), evidence));
        } catch (IOException e) {
            throw Recorder.createHistoryError(e);
        }
    }

    /** Stops the load, heals all faults, disconnects, and deletes a temporary history. */
    @Override
    public void close() {
        context.clock.stopLoad();
        try (history;
                context;
                affinity) {
            faults.healFaults();
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
            if (context.options.historyFile() == null) {
                Files.deleteIfExists(historyFile);
            } else {
                context.recorder.finishHistory();
            }
        } catch (IOException e) {
            throw Recorder.createHistoryError(e);
        }
    }
}
