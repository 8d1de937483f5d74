package io.fencelog.simulator;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs random simulations: {@code SeedRunner FIRST_SEED SEED_COUNT THREAD_COUNT}, with the {@link Mix} in {@code simulator.mix}. */
public final class SeedRunner {
    /** A range of at least this many seeds of the default mix must reach every rare state. */
    private static final int FULL_COVERAGE_SEED_COUNT = 10_000;

    private static final int SEEDS_PER_REPORT = 1000;
    private static final long CHAOS_MILLIS = 60_000;

    private SeedRunner() {}

    /** What a seed simulates. */
    enum Mix {
        /** Short faults of every kind on a cluster of random sizes. */
        DEFAULT,
        /** A {@link GenerationSchedule}. */
        GENERATIONS,
        /** A {@link ChaosSchedule} under a {@link StallChecker}. */
        CHAOS,
        /** {@link RollbackFaults} in odd seeds, and a {@link ForkedHistory} in even ones. */
        ROLLBACK,
        /** An {@link ArchiveSchedule}. */
        ARCHIVE,
        /** As {@link #DEFAULT}, with every operation of {@link LedgerWorkload}. */
        LEDGER;

        String getName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** What one seed did. Two runs of a seed have the same {@code digest}. */
    record Result(long seed, long digest, long simulatedMillis, long maxResumeMillis, Coverage coverage) {}

    /** Exits with 1 if a seed fails or a large range misses a rare state, and with 2 for invalid arguments. */
    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length != 3 || !Stream.of(arguments).allMatch(argument -> argument.matches("[1-9]\\d{0,8}"))) {
            System.err.println(
                    "expected FIRST_SEED SEED_COUNT THREAD_COUNT, each from 1 to 999999999; got " + List.of(arguments));
            System.exit(2);
        }
        String mixName = System.getProperty("simulator.mix", Mix.DEFAULT.getName());
        Optional<Mix> mix = Stream.of(Mix.values())
                .filter(value -> value.getName().equals(mixName))
                .findFirst();
        if (mix.isEmpty()) {
            System.err.println("MIX=" + mixName + " is invalid; expected one of "
                    + Stream.of(Mix.values()).map(Mix::getName).toList());
            System.exit(2);
        }
        ExecutorService executor = Executors.newFixedThreadPool(Integer.parseInt(arguments[2]));
        System.exit(
                runRange(mix.orElseThrow(), Long.parseLong(arguments[0]), Long.parseLong(arguments[1]), executor)
                        ? 0
                        : 1);
    }

    /** Runs one seed, or throws an {@link AssertionError} with the command that replays it. */
    static Result runSeed(Mix mix, long seed) {
        try {
            SplittableRandom random = new SplittableRandom(seed);
            Simulation simulation = switch (mix) {
                case DEFAULT -> simulateDefault(random, selectFoundingRelease(seed), false, seed % 10 == 7);
                case LEDGER -> simulateDefault(random, Release.CURRENT, true, seed % 3 == 0);
                case GENERATIONS -> GenerationSchedule.simulate(random);
                case ARCHIVE -> ArchiveSchedule.simulate(random);
                case CHAOS -> simulateChaos(random);
                case ROLLBACK -> seed % 2 == 1 ? simulateRollbacks(random) : simulateFork(random);
            };
            if (!simulation.cluster.isHistoryLossPermitted()) {
                simulation.checkConvergence();
                if (random.nextInt(4) == 0) {
                    new StopChecker(simulation).checkUnderRandomFaults();
                } else if (simulation.context.profile().getToleratedFailures() > 0 && random.nextInt(4) == 0) {
                    new WrongResults(
                                    simulation,
                                    random.nextInt(simulation.context.profile().shardCount()))
                            .checkUnderRandomTransfers();
                }
            }
            EventQueue events = simulation.context.events();
            return new Result(
                    seed,
                    events.getDigest(),
                    events.getNowMillis(),
                    simulation.getMaxResumeMillis(),
                    simulation.context.coverage());
        } catch (RuntimeException | Error e) {
            throw new AssertionError(
                    "seed=%d failed (replay: MIX=%s TRACE=info simulator/run %d): %s"
                            .formatted(seed, mix.getName(), seed, e),
                    e);
        }
    }

    /** A cluster that an earlier release founds is upgraded during or after the faults. */
    private static Release selectFoundingRelease(long seed) {
        return switch (Math.floorMod(seed, 10)) {
            case 0 -> Release.PREVIOUS;
            case 3 -> Release.FORMAT_4;
            case 5 -> Release.FORMAT_2;
            default -> Release.CURRENT;
        };
    }

    private static Simulation simulateRollbacks(SplittableRandom random) {
        Simulation simulation = new Simulation(Profile.drawForChaos(random), random);
        Workload workload = new Workload(simulation.context, simulation.cluster, false);
        new FaultSchedule(simulation, workload).injectRollbacks(3);
        simulation.checkWritesResume();
        simulation.checkPaymentsSettle(workload);
        return simulation;
    }

    private static Simulation simulateFork(SplittableRandom random) {
        Simulation simulation = new Simulation(Profile.createFixed(1), random);
        ForkedHistory fork = new ForkedHistory(simulation);
        fork.injectFaults(ForkedHistory.Plan.draw(simulation.context));
        fork.checkLossReported();
        return simulation;
    }

    private static Simulation simulateChaos(SplittableRandom random) {
        Simulation simulation = new Simulation(Profile.drawForChaos(random), random);
        Workload workload = new Workload(simulation.context, simulation.cluster, false);
        simulation.cluster.stepMicros = random.nextInt(100);
        simulation.cluster.clientStepMicros = random.nextInt(100);
        ChaosSchedule faults = new ChaosSchedule(simulation);
        StallChecker stalls = new StallChecker(simulation, faults::isMajorityHealthy);
        faults.injectFaults(CHAOS_MILLIS);
        simulation.checkWritesResume();
        stalls.finish();
        simulation.checkPaymentsSettle(workload);
        return simulation;
    }

    private static Simulation simulateDefault(
            SplittableRandom random, Release foundingRelease, boolean usesAllOperations, boolean expiresKeys) {
        Profile profile = Profile.draw(random);
        Simulation simulation = new Simulation(profile, random, foundingRelease);
        Upgrade upgrade = new Upgrade(simulation);
        EventQueue events = simulation.context.events();
        Workload workload = new Workload(simulation.context, simulation.cluster, random.nextBoolean());
        if (usesAllOperations) {
            workload.useAllOperations();
        }
        FaultSchedule faults = new FaultSchedule(simulation, workload);
        BackupSchedule backups = random.nextInt(3) == 0 ? new BackupSchedule(simulation) : null;
        events.runFor(random.nextLong(600));
        if (expiresKeys) {
            simulation.operator.setKeyExpiry(random.nextLong(200, 2000), true);
            events.runFor(random.nextLong(2000));
        }
        faults.injectFaults(random.nextLong(1000, random.nextInt(40) == 0 ? 60_000 : 8000));
        if (foundingRelease != Release.CURRENT && random.nextInt(4) > 0) {
            upgrade.restartNodes();
            faults.injectFaults(random.nextLong(2000));
        }
        if (random.nextBoolean()) {
            faults.failMinority();
            simulation.checkWritesResume();
            faults.healMinority();
        }
        simulation.checkWritesResume();
        if (foundingRelease != Release.CURRENT) {
            upgrade.finishUpgrade();
        }
        simulation.checkPaymentsSettle(workload);
        if (backups != null) {
            backups.finishAndRestore();
        }
        if (random.nextInt(5) == 0) {
            // Shows that what the faults left on disk can be loaded again.
            simulation.cluster.getNodes().forEach(node -> node.crash(SimulatedNode.CrashMode.POWER_LOSS));
            simulation.healAll();
            simulation.checkWritesResume();
        }
        return simulation;
    }

    private static boolean runRange(Mix mix, long firstSeed, long seedCount, ExecutorService executor)
            throws InterruptedException {
        Coverage coverage = new Coverage();
        ResumeTimes resumeTimes = new ResumeTimes();
        long failureCount = 0;
        long simulatedMillis = 0;
        for (long finishedCount = 0; finishedCount < seedCount; ) {
            List<Future<Result>> results = LongStream.range(
                            finishedCount, Math.min(seedCount, finishedCount + SEEDS_PER_REPORT))
                    .mapToObj(index -> executor.submit(() -> runSeed(mix, firstSeed + index)))
                    .toList();
            for (Future<Result> result : results) {
                try {
                    coverage.addAll(result.get().coverage());
                    resumeTimes.add(result.get().seed(), result.get().maxResumeMillis());
                    simulatedMillis += result.get().simulatedMillis();
                } catch (ExecutionException e) {
                    failureCount++;
                    printFailure(e.getCause());
                }
            }
            finishedCount += results.size();
            System.out.printf(
                    "seeds=%d failed=%d simulatedSeconds=%d%n", finishedCount, failureCount, simulatedMillis / 1000);
        }
        System.out.printf("%s%n%s%nunreached=%s%n", coverage, resumeTimes, coverage.findUnreachedStates());
        return failureCount == 0
                && (mix != Mix.DEFAULT
                        || seedCount < FULL_COVERAGE_SEED_COUNT
                        || coverage.findUnreachedStates().isEmpty());
    }

    private static void printFailure(Throwable failure) {
        System.out.println(failure.getMessage());
        if (!(failure.getCause() instanceof Violation)) {
            failure.getCause().printStackTrace(System.out);
        }
    }
}
