package io.fencelog.harness.bench.fault;

import io.fencelog.api.internal.Futures;
import io.fencelog.checker.history.FaultEffect;
import io.fencelog.harness.bench.context.RunClock;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.bench.report.BenchResult;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.bench.workload.FaultTarget;
import io.fencelog.harness.bench.workload.Workload;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.harness.cluster.NodeLayout;
import io.fencelog.harness.proxy.Link;
import io.fencelog.harness.proxy.LinkRule;
import io.fencelog.harness.proxy.ProxyClient;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.replica.ReplicaRole;
import io.fencelog.testkit.Polling;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Maps a workload's faults to operations on a local cluster, and tells the checker about each. Thread-safe. */
public final class FaultInjector {
    /** A link, disk or process that is at most this much slower still counts toward the majority that must commit within 5 s. */
    private static final int TOLERATED_DELAY_MILLIS = 50;

    private static final double TOLERATED_DROP_PERCENT = 5;
    private static final Duration UNLIMITED = Duration.ofSeconds(Workload.MAX_SECONDS);

    private final RunContext context;
    private final StatusMonitor status;
    private final Map<Integer, NodeFaults> nodes = new ConcurrentHashMap<>();
    private final Queue<ActiveFault> faults = new ConcurrentLinkedQueue<>();

    /** The nodes that an active fault has selected, so that two faults on {@code follower:0} select two followers. */
    private final List<Integer> selectedNodeIds = new CopyOnWriteArrayList<>();

    public FaultInjector(RunContext context, StatusMonitor status) {
        this.context = context;
        this.status = status;
    }

    /** Throws {@link IllegalArgumentException} if this cluster cannot have {@code fault}. */
    public void checkFault(Fault fault) {
        LocalCluster cluster = context.target.requireLocalCluster();
        if (fault.action().isNetworkFault() && !cluster.hasProxy()) {
            throw new IllegalArgumentException(
                    "the fault \"" + fault.formatLabel() + "\" needs a cluster started with cluster up --proxy");
        }
        FaultTarget target = fault.target();
        int shardCount = context.controlTransport.getShardCount();
        boolean exists = switch (target.kind()) {
            case LEADER, FOLLOWER -> target.number() < shardCount;
            case NODE -> getNodeIds().contains(target.number());
            case ZONE -> !getZoneNodeIds(target).isEmpty();
            case LINK -> getNodeIds().containsAll(List.of(target.number(), target.toNodeId()));
            case ALL -> true;
        };
        if (!exists) {
            throw new IllegalArgumentException(
                    "target=\"%s\" does not exist; the cluster has shards 0 to %d and nodes %s"
                            .formatted(target, shardCount - 1, getNodeIds()));
        }
        // The checker expects an isolated node to serve nothing.
        if (fault.action() == Fault.Action.ISOLATE
                && target.kind() == FaultTarget.Kind.ZONE
                && hasMajority(getZoneNodeIds(target))) {
            throw new IllegalArgumentException(
                    "target=\"" + target + "\" has a majority of a shard, so isolate another zone");
        }
    }

    /** Starts one thread per fault of the workload. Each heals its fault after its duration or when the load ends. */
    public List<CompletableFuture<@Nullable Void>> startSchedule() {
        RunClock clock = context.clock;
        return context.workload.faults().stream()
                .map(fault -> RunContext.startThread("fault", () -> {
                    if (clock.awaitMicros(clock.toMicros(fault.atSecond()))) {
                        ActiveFault active = injectFault(fault);
                        clock.awaitMicros(clock.toMicros(clock.toSecond(clock.getMicros()) + fault.durationSeconds()));
                        active.heal();
                    }
                }))
                .toList();
    }

    public ActiveFault injectFault(Fault fault) {
        List<Integer> nodeIds = selectNodes(fault.target());
        ActiveFault active = declareFault(fault.formatLabel(), getEffect(fault), nodeIds);
        active.activateWith(() -> combineActions(startFault(fault, nodeIds), () -> releaseNodes(nodeIds)));
        return active;
    }

    public ActiveFault declareFault(String label, FaultEffect effect, List<Integer> nodeIds) {
        ActiveFault active = new ActiveFault(context, label, effect, nodeIds);
        faults.add(active);
        return active;
    }

    /** Heals the remaining faults at once, because one may depend on another's end, and returns all faults of the run. */
    public List<BenchResult.FaultSpan> healFaults() {
        RunContext.awaitAll(faults.stream()
                .map(fault -> RunContext.startThread("fault", fault::heal))
                .toList());
        return faults.stream().map(ActiveFault::getSpan).toList();
    }

    private static FaultEffect getEffect(Fault fault) {
        return switch (fault.action()) {
            case KILL, STOP, PAUSE, WIPE -> FaultEffect.DOWN;
            case ISOLATE ->
                fault.target().kind() == FaultTarget.Kind.LINK ? FaultEffect.IMPAIRED : FaultEffect.ISOLATED;
            case DELAY, SLOW_DISK, SLOW_CPU ->
                fault.delayMillis() > TOLERATED_DELAY_MILLIS ? FaultEffect.IMPAIRED : FaultEffect.NONE;
            case DROP -> fault.dropPercent() > TOLERATED_DROP_PERCENT ? FaultEffect.IMPAIRED : FaultEffect.NONE;
            case RECONFIGURE -> FaultEffect.RECONFIGURED;
        };
    }

    /** Returns the action that ends the fault. */
    private Runnable startFault(Fault fault, List<Integer> nodeIds) {

        return switch (fault.action()) {
            case KILL, STOP, PAUSE -> injectOnNodes(nodeIds, node -> node.injectProcessFault(fault.action()));
            case WIPE -> {
                Runnable restart = injectOnNodes(nodeIds, node -> node.injectProcessFault(fault.action()));
                nodeIds.forEach(status::markWiped);
                yield restart;
            }
            case SLOW_DISK -> injectOnNodes(nodeIds, node -> node.injectDiskDelay(fault.delayMillis()));
            case SLOW_CPU ->
                injectOnNodes(
                        nodeIds, node -> startLoop(isHealed -> node.throttleProcess(fault.delayMillis(), isHealed)));
            case DELAY, DROP ->
                impairLinks(getLinks(fault.target(), nodeIds), fault.delayMillis(), fault.dropPercent());
            case ISOLATE ->
                combineActions(
                        impairLinks(getLinks(fault.target(), nodeIds), 0, 100),
                        startLoop(isHealed -> Polling.pollCondition(
                                () -> {
                                    status.probeReads(nodeIds);
                                    return isHealed.getAsBoolean();
                                },
                                UNLIMITED)));
            case RECONFIGURE -> startLoop(new Reconfigurer(context, nodeIds, this::getNodeFaults)::runUntil);
        };
    }

    /** Injects on all nodes at once, so that {@code all} is one simultaneous failure and one simultaneous restart. */
    private Runnable injectOnNodes(List<Integer> nodeIds, Function<NodeFaults, Runnable> injection) {
        Queue<Runnable> undoActions = new ConcurrentLinkedQueue<>();
        RunContext.awaitAll(nodeIds.stream()
                .map(this::getNodeFaults)
                .map(node -> RunContext.startThread("fault", () -> undoActions.add(injection.apply(node))))
                .toList());
        return () -> RunContext.awaitAll(undoActions.stream()
                .map(action -> RunContext.startThread("fault", action))
                .toList());
    }

    private NodeFaults getNodeFaults(int nodeId) {
        return nodes.computeIfAbsent(nodeId, id -> new NodeFaults(context.target.requireLocalCluster(), id));
    }

    /** Runs {@code loop} on its own thread, and returns the action that tells it to end and waits for it. */
    private static Runnable startLoop(Consumer<BooleanSupplier> loop) {
        AtomicBoolean healed = new AtomicBoolean();
        CompletableFuture<?> completion = RunContext.startThread("fault", () -> loop.accept(healed::get));
        return () -> {
            healed.set(true);
            Futures.await(completion);
        };
    }

    private static Runnable combineActions(Runnable first, Runnable second) {
        return () -> {
            first.run();
            second.run();
        };
    }

    private synchronized List<Integer> selectNodes(FaultTarget target) {
        List<Integer> nodeIds = switch (target.kind()) {
            case LEADER, FOLLOWER ->
                List.of(status.awaitRole(
                        target.number(), ReplicaRole.valueOf(target.kind().name()), selectedNodeIds));
            case NODE, LINK -> List.of(target.number());
            case ZONE -> getZoneNodeIds(target);
            case ALL -> getNodeIds();
        };
        selectedNodeIds.addAll(nodeIds);
        return nodeIds;
    }

    /** Must not wait for {@link #selectNodes}, which awaits a leader: that would extend the fault and excuse a stall. */
    private void releaseNodes(List<Integer> nodeIds) {
        nodeIds.forEach(selectedNodeIds::remove);
    }

    private Runnable impairLinks(Set<Link> links, int delayMillis, double dropPercent) {
        ProxyClient proxy = context.target.requireLocalCluster().getProxy();
        return proxy.addRule(LinkRule.createImpairment(links, delayMillis, dropPercent))::endRule;
    }

    private Set<Link> getLinks(FaultTarget target, List<Integer> nodeIds) {
        if (target.kind() == FaultTarget.Kind.ZONE) {
            return Link.createTwoWay(
                    nodeIds,
                    Stream.concat(
                                    Stream.of(Link.CLIENT),
                                    getNodeIds().stream().filter(nodeId -> !nodeIds.contains(nodeId)))
                            .toList());
        }
        return target.kind() == FaultTarget.Kind.LINK
                ? Set.of(new Link(target.number(), target.toNodeId()))
                : Link.createTwoWay(nodeIds, getNodeIds());
    }

    private List<Integer> getZoneNodeIds(FaultTarget target) {
        return context.controlTransport.getMetadata().nodes().stream()
                .filter(node -> node.zone().equals(NodeLayout.formatZone(target.number())))
                .map(NodeInfo::id)
                .toList();
    }

    private boolean hasMajority(List<Integer> nodeIds) {
        return context.controlTransport.getMetadata().placement().values().stream()
                .anyMatch(
                        voters -> 2 * voters.stream().filter(nodeIds::contains).count() > voters.size());
    }

    private List<Integer> getNodeIds() {
        return context.controlTransport.getMetadata().nodes().stream()
                .map(NodeInfo::id)
                .toList();
    }
}
