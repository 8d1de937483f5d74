package io.fencelog.simulator;

import io.fencelog.node.Node;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.simulator.SimulatedNode.CrashMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Starts one fault of a given kind, with random parameters. */
final class FaultFactory {
    private static final long MAX_CLOCK_JUMP_MILLIS = 3_600_000;

    private final SimulationContext context;
    private final SplittableRandom random;
    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final Workload workload;
    private final Operator operator;
    private final DataLossFaults dataLoss;
    private final DivergenceFault divergence;
    private @Nullable SimulatedClock wrongClock;
    private long lastReplayMillis;

    FaultFactory(Simulation simulation, Workload workload, DataLossFaults dataLoss) {
        this.workload = workload;
        this.dataLoss = dataLoss;
        divergence = new DivergenceFault(simulation, dataLoss);
        context = simulation.context;
        cluster = simulation.cluster;
        operator = simulation.operator;
        random = context.random();
        network = cluster.network;
    }

    /** Starts a fault on the running {@code node}. The caller heals it after {@code durationMillis}. */
    ActiveFault startFault(FaultKind kind, SimulatedNode node, long durationMillis) {
        return switch (kind) {
            case CRASH -> crashNodes(List.of(node), durationMillis);
            case CRASH_ALL_NODES -> crashNodes(cluster.getNodes(), durationMillis);
            case CRASH_INSIDE_TASK -> crashInsideTask(node, durationMillis);
            case GRACEFUL_STOP -> stopGracefully(node, durationMillis);
            case PAUSE -> node.getProcess().pause();
            case CLOCK_JUMP -> runOnce(() -> shiftClocks(node.clock));
            case CLOCK_ERROR -> falsifyClock(node);
            case DIVERGENCE -> divergence.divergeReplica(node);
            case ISOLATE_NODE ->
                random.nextBoolean()
                        ? network.partitionNodes(List.of(node.id))
                        : network.dropPackets(packet -> packet.hasEndpoint(node.id));
            case PARTITION -> network.partitionNodes(drawNodeIds());
            case ONE_WAY_PARTITION -> dropOneDirection(node.id, random.nextBoolean());
            case PARTIAL_PARTITION -> dropRandomLinks(Packet::isBetweenNodes);
            case ISOLATE_NEW_LEADERS -> isolateNewLeaders();

            case PACKET_LOSS -> dropRandomPackets(random.nextDouble(0.5));
            case PACKET_DELAY -> delayPackets(node.id, random.nextLong(1, 200));
            case STALLED_CONNECTIONS ->
                stallConnections(node.id, context.drawElement(List.of(TrafficClass.values())), durationMillis);
            case REPLAY -> replayPackets(context.drawElement(List.of(1L, 100L, 2000L)));
            case CONNECTION_RESET -> runOnce(node.getProcess().getSockets()::closeAll);
            case SLOW_DISK -> slowDisk(node.disk, random.nextLong(1, 300));
            case HUNG_DISK -> node.getProcess().hangDisk();
            case FULL_DISK ->
                node.disk.limitFreeBytes(
                        random.nextBoolean()
                                ? 0
                                : random.nextLong(
                                        context.profile().storageOptions().reserveBytes()));
            case FAILED_FSYNC -> failNextSync(node);
            case BIT_FLIP -> dataLoss.flipBits(node);
            case READ_ERROR -> dataLoss.failReads(node);
            case PERMISSION_CHANGE -> {
                node.disk.getFiles().changePermissions();
                yield crashNodes(List.of(node), durationMillis);
            }
            case RESTORE_OVER_DIRECTORY -> dataLoss.restoreOverDirectory(node);
            case WIPE -> dataLoss.wipeDisk(node);
            case RESTORE_COPY -> dataLoss.restoreCopy(node);
            case SILENT_ROLLBACK -> dataLoss.rollBackSilently(node);
            case CLONE ->
                new ForeignNodes(context, cluster)
                        .startClones(random.nextBoolean() ? List.of(node) : cluster.getNodes());
            case EARLIER_CLUSTER -> new ForeignNodes(context, cluster).mountEarlierDirectory(node);
            case MEMBERSHIP_CHANGE -> runOnce(() -> operator.changeMembership(node.id));
            case CONFIGURATION_CHANGE -> runOnce(() -> operator.changeConfiguration(node.id));
            case CLIENT_RESTART ->
                runOnce(() -> context.drawElement(workload.getEngines())
                        .restart(random.nextBoolean() ? 0 : durationMillis, random.nextBoolean()));
        };
    }

    /** Either each task or each background write takes {@code delayMillis}. */
    private ActiveFault slowDisk(SimulatedDisk disk, long delayMillis) {
        return delayMillis % 3 == 0
                ? disk.limitBandwidth(1000L * context.profile().storageOptions().ioBytes() / delayMillis)
                : disk.addDelay(delayMillis);
    }

    DivergenceFault getDivergence() {
        return divergence;
    }

    /** Returns when the last copy of a packet arrives. A replay fault lasts until then. */
    long getLastReplayMillis() {
        return lastReplayMillis;
    }

    /** Cuts each directed link that carries packets matching {@code filter} with a probability of one half. */
    ActiveFault dropRandomLinks(Predicate<Packet> filter) {
        Map<List<Integer>, Boolean> droppedByLink = new HashMap<>();
        return network.dropPackets(packet -> filter.test(packet)
                && droppedByLink.computeIfAbsent(
                        List.of(packet.senderId(), packet.receiverId()), link -> random.nextBoolean()));
    }

    private ActiveFault crashNodes(List<SimulatedNode> nodes, long durationMillis) {
        CrashMode mode = context.drawElement(List.of(CrashMode.values()));
        for (SimulatedNode node : nodes) {
            node.crash(mode);
            long downMillis = random.nextLong(durationMillis);
            long loadMillis = random.nextBoolean() ? 0 : random.nextLong(downMillis + 1);
            context.events().scheduleMillis(downMillis - loadMillis, () -> node.startWithLoadTime(loadMillis));
        }
        return ActiveFault.NONE;
    }

    private ActiveFault crashInsideTask(SimulatedNode node, long durationMillis) {
        // Most operations are on the write-ahead log, so half of the crashes count only those on other files.
        boolean countsWal = random.nextBoolean();
        node.disk.armCrash(random.nextInt(countsWal ? 40 : 15), name -> countsWal || !name.startsWith("wal"));
        context.events().scheduleMillis(durationMillis / 2, () -> {
            if (!node.isRunning() && random.nextBoolean()) {
                node.disk.armCrash(random.nextInt(20), name -> true);
                node.start();
            }
        });
        return () -> disarmAndStart(node);
    }

    private static ActiveFault failNextSync(SimulatedNode node) {
        node.disk.armSyncFailure();
        return () -> disarmAndStart(node);
    }

    private static void disarmAndStart(SimulatedNode node) {
        node.disk.disarmFailures();
        node.start();
    }

    private ActiveFault stopGracefully(SimulatedNode node, long durationMillis) {
        node.getProcess().submit(Node::beginShutdown);
        context.events().scheduleMillis(durationMillis / 4, () -> node.crash(CrashMode.KILL));
        return node::start;
    }

    private ActiveFault falsifyClock(SimulatedNode node) {
        wrongClock = wrongClock == null ? node.clock : wrongClock;
        long errorMillis = random.nextLong(-SimulatedClock.YEAR_MILLIS, SimulatedClock.YEAR_MILLIS);
        wrongClock.shiftWallClock(errorMillis);
        return () -> wrongClock.shiftWallClock(-errorMillis);
    }

    private void shiftClocks(SimulatedClock clock) {
        clock.shiftWallClock(random.nextLong(-MAX_CLOCK_JUMP_MILLIS, MAX_CLOCK_JUMP_MILLIS));
        clock.advanceMonotonicClock(random.nextBoolean() ? 0 : random.nextLong(MAX_CLOCK_JUMP_MILLIS));
    }

    private ActiveFault dropOneDirection(int nodeId, boolean outbound) {
        return network.dropPackets(
                packet -> packet.isBetweenNodes() && nodeId == (outbound ? packet.senderId() : packet.receiverId()));
    }

    /** In each term, a follower gets no entries, those of earlier terms, or all; and only some nodes can campaign. */
    private ActiveFault isolateNewLeaders() {
        Map<List<Number>, Long> maxEntryTermByFollower = new HashMap<>();
        Map<Long, Boolean> droppedByCampaign = new HashMap<>();
        return network.dropPackets(packet -> {
            if (packet.message() instanceof RaftMessage.AppendEntries append) {
                long maxEntryTerm = maxEntryTermByFollower.computeIfAbsent(
                        List.of(append.shard(), append.term(), packet.receiverId()),
                        follower -> context.drawChance(0.1) ? append.term() : random.nextInt(2) * (append.term() - 1));
                return append.entries().stream().anyMatch(entry -> entry.term() > maxEntryTerm);
            }
            return packet.message() instanceof RaftMessage.VoteRequest request
                    && request.preVote()
                    && droppedByCampaign.computeIfAbsent(request.nonce(), campaign -> random.nextBoolean());
        });
    }

    /** Two nodes lead in turns and replicate only entries of earlier terms, as in figure 8 of the Raft paper. */
    ActiveFault alternateLeaders() {
        Map<List<Number>, Long> isolationMillisByTerm = new HashMap<>();
        Map<Integer, Integer> leaderByShard = new HashMap<>();
        Map<Integer, Integer> previousLeaderByShard = new HashMap<>();
        return network.dropPackets(packet -> {
            if (packet.message() instanceof RaftMessage.AppendEntries append) {
                Integer previousId = leaderByShard.put(append.shard(), packet.senderId());
                if (previousId != null && previousId != packet.senderId()) {
                    previousLeaderByShard.put(append.shard(), previousId);
                }
                long nowMillis = context.events().getNowMillis();
                return nowMillis
                                >= isolationMillisByTerm.computeIfAbsent(
                                        List.of(append.shard(), append.term()), term -> nowMillis + 200)
                        || previousLeaderByShard.getOrDefault(append.shard(), NodeInfo.NO_NODE) == packet.receiverId()
                        || append.entries().stream().anyMatch(entry -> entry.term() == append.term());
            }
            return packet.message() instanceof RaftMessage.VoteRequest request
                    && (leaderByShard.getOrDefault(request.shard(), NodeInfo.NO_NODE) == packet.senderId()
                            || previousLeaderByShard.getOrDefault(request.shard(), packet.senderId())
                                    != packet.senderId());
        });
    }

    private ActiveFault dropRandomPackets(double probability) {
        return network.dropPackets(packet -> context.drawChance(probability));
    }

    private ActiveFault delayPackets(int nodeId, long maxDelayMillis) {
        return network.delayPackets(packet -> packet.hasEndpoint(nodeId) ? random.nextLong(maxDelayMillis) : 0);
    }

    private ActiveFault stallConnections(int nodeId, TrafficClass trafficClass, long durationMillis) {
        return network.stallPackets(
                packet -> packet.hasEndpoint(nodeId) && packet.trafficClass() == trafficClass, durationMillis);
    }

    private ActiveFault replayPackets(long meanDelayMillis) {
        return network.observePackets((packet, delivery) -> {
            if (packet.message() != null && context.drawChance(0.2)) {
                long delayMillis = random.nextLong(2 * meanDelayMillis);
                lastReplayMillis = Math.max(lastReplayMillis, context.events().getNowMillis() + delayMillis);
                context.events().scheduleMillis(delayMillis, delivery);
            }
        });
    }

    private List<Integer> drawNodeIds() {
        return cluster.getNodes().stream()
                .filter(node -> random.nextBoolean())
                .map(node -> node.id)
                .toList();
    }

    private static ActiveFault runOnce(Runnable action) {
        action.run();
        return ActiveFault.NONE;
    }
}
