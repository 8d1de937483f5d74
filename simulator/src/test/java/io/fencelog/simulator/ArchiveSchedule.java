package io.fencelog.simulator;

import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupCheckpoints;
import io.fencelog.backup.BackupDirectory;
import io.fencelog.backup.BackupException;
import io.fencelog.backup.BackupOptions;
import io.fencelog.backup.FollowOptions;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.simulator.MemoryBucket.Operation;
import io.fencelog.simulator.MemoryBucket.Outcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Runs one to three followers and prunes on one bucket, beside node faults and frequent trims. Requests to the bucket fail in
 * every way, and a follower may be killed at any of them. In half of the seeds the nodes read that bucket, and an operator deletes its checkpoint.
 */
final class ArchiveSchedule {
    private static final List<Outcome> FAULTY_OUTCOMES =
            List.of(Outcome.REFUSED, Outcome.REPLY_LOST, Outcome.REPEATED, Outcome.LATE);

    private final Simulation simulation;
    private final SimulationContext context;
    private final ArchiveChecker checker;
    private final ClientProcess operator;
    private final BackupOptions options;
    private final FollowOptions followOptions;
    private final List<FollowerProcess> followers = new ArrayList<>();
    private final int followerCount;
    private final double faultProbability;
    private final boolean isReadByNodes;
    private long outageEndMillis;
    private boolean injectsFaults = true;

    private ArchiveSchedule(Simulation simulation) {
        this.simulation = simulation;
        context = simulation.context;
        checker = new ArchiveChecker(simulation);
        operator = new ClientProcess(context, simulation.cluster, ClientOptions.DEFAULT);
        SplittableRandom random = context.random();
        options = new BackupOptions(true, Generation.UNSPECIFIED, random.nextInt(1024, 32_768));
        followOptions = new FollowOptions(random.nextInt(20, 300), random.nextInt(2, 12), random.nextInt(8192));
        followerCount = random.nextInt(1, 4);
        faultProbability = random.nextDouble(0.03);
        isReadByNodes = random.nextBoolean();
        if (isReadByNodes) {
            checker.configureNodes(simulation, List.of(checker.bucket.connect(this::drawOutcome)));
        }
    }

    static Simulation simulate(SplittableRandom random) {
        Simulation simulation = new Simulation(Profile.draw(random), random);
        simulation.pollUntil(
                "instance-founded",
                () -> ClusterIdentity.of(simulation.cluster.getMetadata()).instanceId() != 0);
        ArchiveSchedule schedule = new ArchiveSchedule(simulation);
        Workload workload = new Workload(simulation.context, simulation.cluster, random.nextBoolean());
        simulation
                .context
                .events()
                .repeatWhile(() -> schedule.injectsFaults, () -> simulation.context.drawDelay(60), schedule::advance);
        new FaultSchedule(simulation, workload).injectFaults(random.nextLong(1000, 6000));
        simulation.checkWritesResume();
        try {
            schedule.finish(workload);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return simulation;
    }

    private void advance() {
        checker.throwViolation();
        followers.removeIf(follower -> !follower.machine.isAlive());
        followers.forEach(follower -> follower.result.getNow(null));
        if (followers.size() < followerCount) {
            startFollower();
        }
        int shard = context.random().nextInt(context.profile().shardCount());
        operator.core.call(
                shard, new Command.Trim(simulation.cluster.getHistory(shard).getEndOffset()), reply -> {});
        if (isReadByNodes && context.drawChance(0.1)) {
            deleteCheckpoint(shard);
        } else if (context.drawChance(0.02)) {
            outageEndMillis = context.events().getNowMillis() + context.drawDelay(500);
        } else if (context.drawChance(0.03)) {
            context.drawElement(followers).machine.blockExecutor(context.drawDelay(1000));
        } else if (context.drawChance(0.1)
                && !checker.bucket.listNames("manifest_").isEmpty()) {
            pruneWithFaults();
        }
    }

    private void deleteCheckpoint(int shard) {
        simulation.cluster.getLog(shard).getState().describe().checkpoints().keySet().stream()
                .filter(BackupCheckpoints::isBackupName)
                .forEach(consumer -> operator.core.call(
                        shard,
                        new Command.SetCheckpoint(consumer, Command.SetCheckpoint.DELETE, Long.MAX_VALUE, 0),
                        reply -> {}));
    }

    private void startFollower() {
        FollowerProcess follower = new FollowerProcess(simulation, checker, options, followOptions);
        follower.callDelays = (shard, request) -> context.drawChance(0.03) ? context.drawDelay(100) : 0;
        follower.faults = (operation, name) -> {
            Outcome outcome = drawOutcome(operation, name);
            if (outcome != Outcome.SUCCESS && context.drawChance(0.2)) {
                follower.machine.kill();
            }
            return outcome;
        };
        followers.add(follower);
    }

    private Outcome drawOutcome(Operation operation, String name) {
        if (injectsFaults && context.events().getNowMillis() < outageEndMillis) {
            return Outcome.REFUSED;
        }
        // Manifests are few, and their failures matter most.
        double weight = operation == Operation.WRITE && name.startsWith("manifest_") ? 5 : 1;
        return injectsFaults && context.drawChance(faultProbability * weight)
                ? context.drawElement(FAULTY_OUTCOMES)
                : Outcome.SUCCESS;
    }

    private void pruneWithFaults() {
        try {
            checker.prune(this::drawOutcome, context.drawDelay(700), context.drawChance(0.3));
        } catch (IOException | UncheckedIOException e) {
            Trace.LOG.info("the prune failed: {}", e.toString());
        } catch (BackupException e) {
            if (!(e.getCause() instanceof IOException)) {
                throw e;
            }
        }
    }

    /** The followers must continue by themselves. A slow prune and a slow verification run beside them. */
    private void finish(Workload workload) throws IOException {
        injectsFaults = false;
        if (followers.stream().noneMatch(follower -> follower.machine.isAlive())) {
            startFollower();
        }
        awaitNewBackup();
        MemoryBucket.Faults slowRequests = (operation, name) -> {
            context.events().runFor(context.drawChance(0.05) ? context.drawDelay(40) : 0);
            return Outcome.SUCCESS;
        };
        checker.prune(slowRequests, context.drawDelay(2000), context.drawChance(0.5));
        checker.checkArchive(checker.bucket.connect(slowRequests));
        if (isReadByNodes) {
            checker.checkReadsThroughNodes();
        }
        simulation.checkPaymentsSettle(workload);
        awaitNewBackup();
        followers.forEach(follower -> follower.machine.kill());
        operator.kill();
        checker.checkArchive();
        Backup backup = BackupDirectory.readForRestore(
                checker.bucket.connect(MemoryBucket.Faults.NONE),
                context.drawElement(checker.openDirectory().getBackupNumbers()));
        new RestoredCluster(simulation, backup, 1, 1).checkRestore();
    }

    private void awaitNewBackup() {
        followers.forEach(follower -> follower.manifests.clear());
        simulation.pollUntil(
                "archive-continues",
                () -> followers.stream().anyMatch(follower -> {
                    follower.result.getNow(null);
                    return !follower.manifests.isEmpty();
                }));
    }
}
