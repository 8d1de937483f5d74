package io.fencelog.simulator;

import io.fencelog.node.Node;
import io.fencelog.storage.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The faults of {@code fencelog chaos random}, with their durations and sizes, and the history checker's rule for which
 * of them make a node faulty. They last longer than those of {@link FaultSchedule}, and longer than every timeout.
 */
final class ChaosSchedule {
    private static final long MAX_FAULT_MILLIS = 8000;
    private static final long MAX_LOAD_MILLIS = 1500;
    private static final long SHUTDOWN_MILLIS = 100;
    private static final int TOLERATED_DELAY_MILLIS = 50;
    private static final int TOLERATED_DROP_PERCENT = 5;

    private final Simulation simulation;
    private final SimulationContext context;
    private final SplittableRandom random;
    private final EventQueue events;
    private final SimulatedCluster cluster;

    /** Only one node is ever wiped, because a majority without data stays down by design. */
    private final SimulatedNode wipedNode;

    // Each holds a node once per active fault.
    private final List<SimulatedNode> faultyNodes = new ArrayList<>();
    private final List<SimulatedNode> stoppedNodes = new ArrayList<>();

    private final LinkDelays linkDelays;
    private boolean wipedNodeRecovering;

    private enum Action {
        KILL,
        STOP,
        PAUSE,
        ISOLATE,
        DELAY,
        DROP,
        WIPE,
        SLOW_DISK,
        RECONFIGURE
    }

    /** The nodes that a fault makes faulty, and the packets that a network fault affects. */
    private record Target(String name, List<SimulatedNode> nodes, Predicate<Packet> links) {}

    ChaosSchedule(Simulation simulation) {
        this.simulation = simulation;
        context = simulation.context;
        random = context.random();
        events = context.events();
        cluster = simulation.cluster;
        wipedNode = context.drawElement(cluster.getNodes());
        linkDelays = new LinkDelays(events, cluster);
    }

    /** Starts faults for {@code durationMillis}, and runs the simulation until the last one is healed. */
    void injectFaults(long durationMillis) {
        List<Action> actions = drawActions();
        long meanGapMillis = context.drawElement(List.of(1500L, 3000L));
        for (long endMillis = events.getNowMillis() + durationMillis; events.getNowMillis() < endMillis; ) {
            events.runFor(random.nextLong(2 * meanGapMillis));
            injectFault(context.drawElement(actions));
        }
        events.runFor(MAX_FAULT_MILLIS);
    }

    /** A node that is loading its replicas counts as healthy. A wiped one does once all of its replicas vote. */
    boolean isMajorityHealthy() {
        wipedNodeRecovering &= wipedNode.getReplicas().isEmpty()
                || wipedNode.getReplicas().stream()
                        .anyMatch(replica -> replica.getRaft().isRecovering());
        return cluster.getNodes().stream()
                        .filter(node -> faultyNodes.contains(node) || (node == wipedNode && wipedNodeRecovering))
                        .count()
                <= context.profile().getToleratedFailures();
    }

    /** Half of the seeds combine restarts with only two other actions, which makes those overlap far more often. */
    private List<Action> drawActions() {
        List<Action> actions = List.of(Action.values());
        return random.nextBoolean()
                ? actions
                : List.of(
                        Action.KILL,
                        context.drawElement(actions),
                        context.drawElement(List.of(Action.DELAY, Action.DROP, Action.SLOW_DISK)));
    }

    private void injectFault(Action action) {
        Target target = action == Action.WIPE ? createTarget(wipedNode) : drawTarget(action);
        long durationMillis = random.nextLong(SHUTDOWN_MILLIS, MAX_FAULT_MILLIS);
        int size = switch (action) {
            case DELAY, SLOW_DISK -> 1 << random.nextInt(1, 10);
            case DROP -> 1 << random.nextInt(6);
            default -> 0;
        };
        Trace.LOG.info("injecting {} of size={} on {} for {} ms", action, size, target.name(), durationMillis);
        List<SimulatedNode> nodes = isTolerated(action, size) ? List.of() : target.nodes();
        faultyNodes.addAll(nodes);
        ActiveFault fault = startFault(action, target, size);
        events.scheduleMillis(durationMillis, () -> {
            Trace.LOG.info("healing {} of size={} on {}", action, size, target.name());
            fault.heal();
            nodes.forEach(faultyNodes::remove);
        });
    }

    private static boolean isTolerated(Action action, int size) {
        return switch (action) {
            case DELAY, SLOW_DISK -> size <= TOLERATED_DELAY_MILLIS;
            case DROP -> size <= TOLERATED_DROP_PERCENT;
            default -> action == Action.RECONFIGURE;
        };
    }

    /** {@code size} is the milliseconds of a delay, or the percentage of dropped packets. */
    private ActiveFault startFault(Action action, Target target, int size) {
        return switch (action) {
            case KILL, STOP, WIPE -> startOnNodes(target, node -> stopNode(node, action));
            case PAUSE ->
                startOnNodes(
                        target, node -> node.isRunning() ? node.getProcess().pause() : stopNode(node, Action.KILL));
            case SLOW_DISK -> startOnNodes(target, node -> node.disk.addDelay(size));
            case ISOLATE -> cluster.network.dropPackets(target.links());
            case DROP -> cluster.network.dropPackets(target.links().and(packet -> random.nextInt(100) < size));
            case DELAY -> linkDelays.addDelay(target.links(), size);
            case RECONFIGURE -> {
                simulation.operator.changeMembership(target.nodes().get(0).id);
                yield ActiveFault.NONE;
            }
        };
    }

    private static ActiveFault startOnNodes(Target target, Function<SimulatedNode, ActiveFault> injection) {
        List<ActiveFault> faults = target.nodes().stream().map(injection).toList();
        return () -> faults.forEach(ActiveFault::heal);
    }

    private ActiveFault stopNode(SimulatedNode node, Action action) {
        stoppedNodes.add(node);
        if (action == Action.WIPE) {
            node.replaceDirectory(new MemoryDisk());
            wipedNodeRecovering = true;
        } else if (action == Action.STOP && node.isRunning()) {
            node.getProcess().submit(Node::beginShutdown);
            events.scheduleMillis(SHUTDOWN_MILLIS, () -> node.crash(SimulatedNode.CrashMode.KILL));
        } else {
            node.crash(SimulatedNode.CrashMode.KILL);
        }
        return () -> {
            stoppedNodes.remove(node);
            if (!stoppedNodes.contains(node)) {
                long loadMillis = random.nextLong(MAX_LOAD_MILLIS);
                Trace.LOG.info("node={} loads for {} ms", node.id, loadMillis);
                node.startWithLoadTime(loadMillis);
            }
        };
    }

    private Target drawTarget(Action action) {
        List<SimulatedNode> nodes = cluster.getNodes();
        SimulatedNode node = context.drawElement(nodes);
        int choice = random.nextInt(12);
        if (choice == 0) {
            return new Target("all", nodes, Packet::isBetweenNodes);
        }
        if (choice <= 3) {
            return createTarget(
                    cluster.findLeader(random.nextInt(context.profile().shardCount()))
                            .orElse(node));
        }
        if (choice <= 6 && Set.of(Action.ISOLATE, Action.DELAY, Action.DROP).contains(action)) {
            int receiverId = context.drawElement(
                            nodes.stream().filter(other -> other != node).toList())
                    .id;
            return new Target(
                    "link=" + node.id + ">" + receiverId,
                    List.of(node),
                    packet -> packet.senderId() == node.id && packet.receiverId() == receiverId);
        }
        return createTarget(node);
    }

    private static Target createTarget(SimulatedNode node) {
        return new Target(
                "node=" + node.id, List.of(node), packet -> packet.isBetweenNodes() && packet.hasEndpoint(node.id));
    }
}
