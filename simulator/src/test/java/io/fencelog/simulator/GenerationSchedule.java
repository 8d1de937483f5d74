package io.fencelog.simulator;

import io.fencelog.api.RequestId;
import io.fencelog.client.core.ClientEpoch;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.Replica;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.disk.RestoreTool;
import io.fencelog.storage.segment.HistoryGap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Destroys or restores the majority of a shard under load, several times, and recovers the cluster as an operator does. */
final class GenerationSchedule {
    private static final int MAX_COMMAND_COUNT = 3;

    private final Simulation simulation;
    private final SimulationContext context;
    private final SimulatedCluster cluster;
    private final GenerationChecker checker;
    private final RecoveryOperator operator;
    private final Map<Integer, Backup> backups = new TreeMap<>();
    private final Set<Integer> incompleteShards = new TreeSet<>();
    private boolean loaded;

    /** Ends the run, because an audit reads whole logs. */
    private boolean hasAbandonedData;

    private record Backup(MemoryDisk files, Set<RequestId> appliedIds) {}

    private enum Disaster {
        RESTORE_ALL,
        RESTORE_MAJORITY,
        WIPE_MAJORITY,
        /** The majority returns with its disks after the recovery. */
        STOP_MAJORITY;

        boolean isRestore() {
            return this == RESTORE_ALL || this == RESTORE_MAJORITY;
        }
    }

    private GenerationSchedule(Simulation simulation) {
        this.simulation = simulation;
        context = simulation.context;
        cluster = simulation.cluster;
        checker = new GenerationChecker(simulation);
        operator = new RecoveryOperator(simulation);
    }

    static Simulation simulate(SplittableRandom random) {
        int replicaCount = random.nextBoolean() ? 3 : 5;
        Profile profile = Profile.draw(random).withNodes(replicaCount + random.nextInt(3), replicaCount);
        Simulation simulation = new Simulation(profile, random);
        GenerationSchedule schedule = new GenerationSchedule(simulation);
        schedule.operator.awaitConvergence();
        for (int index = 0; index < profile.clientCount(); index++) {
            Writer writer = schedule.new Writer("writer-" + index);
            simulation
                    .context
                    .events()
                    .repeatWhile(
                            () -> true,
                            () -> simulation.context.drawDelay(profile.requestIntervalMillis()),
                            writer::act);
        }

        Disaster disaster = null;
        for (int remaining = random.nextInt(1, 4); remaining > 0 && !schedule.hasAbandonedData; remaining--) {
            boolean reusesBackups = disaster == Disaster.RESTORE_ALL && random.nextBoolean();
            disaster = simulation.context.drawElement(List.of(Disaster.values()));
            schedule.runRound(disaster, reusesBackups);
        }
        return simulation;
    }

    private void runRound(Disaster disaster, boolean reusesBackups) {
        loaded = true;
        runUnderFault(reusesBackups ? () -> {} : this::takeBackups);
        int shard = context.drawElement(
                List.copyOf(cluster.getMetadata().placement().keySet()));
        Set<RequestId> expectedSurvivors = new HashSet<>();
        runUnderFault(() -> expectedSurvivors.addAll(destroyMajority(disaster, shard)));

        CompletableFuture<Reply> read = checker.sendCall(shard, new Request.Describe());
        context.events().runFor(context.random().nextLong(300, 3000));
        if (read.isDone()) {
            throw new Violation(
                    "refused-until-confirmed", "shard=" + shard + " answered " + read.join() + " after " + disaster);
        }

        incompleteShards.clear();
        cluster.getNodes().stream()
                .flatMap(node -> node.getReplicas().stream())
                .filter(replica -> !replica.isHistoryComplete())
                .forEach(replica -> incompleteShards.add(replica.getShard()));
        recoverCluster(disaster.isRestore());
        checker.retryKeys();
        // A leader that lacks keys answers no replay until they are fetched or abandoned.
        boolean opensAtOnce = incompleteShards.isEmpty() && context.drawChance(0.8);
        if (opensAtOnce) {
            openShards();
        }
        context.events().runFor(context.random().nextLong(2000));
        simulation.healAll();
        context.events().runFor(context.random().nextLong(1000));
        loaded = false;
        abandonLostData();
        operator.awaitConvergence();
        if (!opensAtOnce) {
            openShards();
        }
        if (!hasAbandonedData) {
            checker.auditHistory(expectedSurvivors);
        }
    }

    private void openShards() {
        // Abandoned records may have held orphans, which then cannot be identified.
        for (int shard = 0; hasAbandonedData && shard < context.profile().shardCount(); shard++) {
            long generation = ((Reply.ShardInfo) checker.awaitReply(shard, new Request.Describe())).generation();
            checker.awaitReply(shard, new Command.FinishOrphans(generation));
        }
        checker.replayKeys();
        operator.reconcileKeys();
    }

    /** Follows the advice of status for a shard whose survivors all had a gap. */
    private void abandonLostData() {
        for (int shard : incompleteShards) {
            context.events().runFor(Simulation.WRITE_RESUME_MILLIS);
            Replica leader = operator.findOpenLeader(shard).orElseThrow();
            if (!leader.hasAllKeys()) {
                checker.awaitReply(
                        shard,
                        new Command.AbandonKeys(
                                leader.getState().getLostGeneration(),
                                leader.getState().getKeys().getCount(),
                                leader.getAppliedIndex()));
                hasAbandonedData = true;
            }
            for (HistoryGap gap : leader.getStatus().lostRecords()) {
                checker.recordAbandonedGap(shard, gap);
                checker.awaitReply(
                        shard,
                        new Command.AbandonRecords(gap.fromIndex(), gap.toIndex(), gap.fromOffset(), gap.endOffset()));
                hasAbandonedData = true;
            }
        }
    }

    /** Runs {@code action} at the end of a partition or crash, which leaves lagging replicas and uncommitted tails. */
    private void runUnderFault(Runnable action) {
        context.events().runFor(context.random().nextLong(700));
        SimulatedNode node = context.drawElement(cluster.getNodes());
        ActiveFault fault = context.random().nextBoolean()
                ? cluster.network.partitionNodes(List.of(node.id))
                : node.getProcess().pause();
        context.events().runFor(context.random().nextLong(1200));
        action.run();
        fault.heal();
    }

    /** Copies the directories of all nodes after a crash. */
    private void takeBackups() {
        for (SimulatedNode node : cluster.getNodes()) {
            Set<RequestId> appliedIds = checker.findAppliedIds(node);
            node.crash(SimulatedNode.CrashMode.KILL);
            backups.put(node.id, new Backup(node.disk.getFiles().copy(true), appliedIds));
        }
        cluster.getNodes().forEach(SimulatedNode::start);
    }

    /** Returns the acknowledged requests that some node still holds. */
    private Set<RequestId> destroyMajority(Disaster disaster, int shard) {
        List<Integer> victimIds = new ArrayList<>(cluster.getMetadata().getPlacement(shard));
        for (int remaining = context.profile().getToleratedFailures(); remaining > 0; remaining--) {
            victimIds.remove(context.random().nextInt(victimIds.size()));
        }
        Trace.LOG.info("{} of shard={}: {}", disaster, shard, victimIds);

        Set<RequestId> survivingIds = new HashSet<>();
        for (SimulatedNode node : cluster.getNodes()) {
            if (disaster != Disaster.RESTORE_ALL && !victimIds.contains(node.id)) {
                survivingIds.addAll(checker.findAppliedIds(node));
            } else if (disaster.isRestore()) {
                node.crash(SimulatedNode.CrashMode.KILL);
                RestoreTool tool = context.drawElement(List.of(RestoreTool.values()));
                Trace.LOG.info("restoring node={} with {}", node.id, tool);
                tool.restore(backups.get(node.id).files(), node.disk.getFiles());
                survivingIds.addAll(backups.get(node.id).appliedIds());
                node.start();
            } else if (disaster == Disaster.WIPE_MAJORITY) {
                node.replaceDirectory(node.disk.getFiles().createEmptyDirectory());
                node.start();
            } else {
                node.crash(SimulatedNode.CrashMode.POWER_LOSS);
            }
        }
        return survivingIds;
    }

    /** A restart may interrupt the command, which the operator then repeats. A copy that lacks records opens only with one voter. */
    private void recoverCluster(boolean wholeCopy) {
        Set<Integer> stoppedIds = cluster.getNodes().stream()
                .filter(node -> !node.isRunning())
                .map(node -> node.id)
                .collect(Collectors.toSet());
        for (int count = 0; count < MAX_COMMAND_COUNT; count++) {
            RecoveryOperator.Access access = context.drawElement(List.of(RecoveryOperator.Access.values()));
            GenerationPlanner.Plan plan = operator.startGeneration(
                    access,
                    new GenerationPlanner.Decision(
                            Set.of(), stoppedIds, wholeCopy && (count == 0 || incompleteShards.isEmpty())));
            Trace.LOG.info("{}: {}", access, plan);
            SimulatedNode node = context.drawElement(cluster.getNodes());
            if (count == 0 && node.isRunning() && context.drawChance(0.3)) {
                context.events().runFor(context.drawDelay(200));
                node.crash(SimulatedNode.CrashMode.POWER_LOSS);
                node.start();
            }
            if (context.events().runUntil(() -> operator.isPlanComplete(plan), 2 * Simulation.WRITE_RESUME_MILLIS)) {
                return;
            }
        }
        simulation.waitUntil("generation-starts", operator::areAllShardsOpen);
    }

    /** Sends deposits, and connects again at random and once its epoch has ended. */
    private final class Writer {
        private final String clientId;
        private @Nullable ClientEpoch epoch;
        private boolean connecting;

        Writer(String clientId) {
            this.clientId = clientId;
        }

        void act() {
            if (!loaded || connecting) {
                return;
            }
            if (epoch != null && !epoch.isFenced() && !context.drawChance(0.03)) {
                int shardCount = context.profile().shardCount();
                int shard = context.random().nextInt(shardCount);
                if (context.drawChance(0.3)) {
                    checker.sendTransfer(epoch, shard, context.random().nextInt(shardCount));
                } else if (context.drawChance(0.4)) {
                    Payment payment = context.random().nextBoolean()
                            ? Payment.createDeposit(context, shard, 100)
                            : checker.createTransfer(shard, context.random().nextInt(shardCount));
                    checker.sendKeyed(KeyedPayment.draw(context, payment));
                } else if (context.drawChance(0.1)) {
                    checker.cancelKeyed(KeyedPayment.draw(context, Payment.createDeposit(context, shard, 100)));
                } else {
                    checker.sendDeposit(epoch, shard);
                }
                return;
            }

            if (epoch != null) {
                epoch.abandon();
            }
            connecting = true;
            checker.connectClient(clientId, connected -> {
                epoch = connected;
                connecting = false;
            });
        }
    }
}
