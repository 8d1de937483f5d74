package io.fencelog.simulator;

import io.fencelog.client.core.ClientOptions;
import io.fencelog.node.Node;
import io.fencelog.node.NodeStatus;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.raft.Survivor;
import io.fencelog.replica.Replica;
import io.fencelog.replica.state.RecoveryStage;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.UnsafeRecovery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Runs {@code confirm-copy} and {@code unsafe-recover} on the running nodes, with the production planner. */
final class RecoveryOperator {
    static final int TIMEOUT_MILLIS = 10_000;

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    final SimulatedClock clock;

    /** How the command reaches the replicas. */
    enum Access {
        ONLINE,
        /** The nodes are stopped for the command, and started again. */
        OFFLINE
    }

    @FunctionalInterface
    private interface DirectoryAction {
        void run(UnsafeRecovery recovery) throws IOException;
    }

    RecoveryOperator(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.cluster;
        clock = new SimulatedClock(simulation.context.events());
    }

    /** Returns once the chosen replicas have their requests. A node may still refuse one. */
    GenerationPlanner.Plan startGeneration(Access access, GenerationPlanner.Decision decision) {
        List<SimulatedNode> nodes = getRunningNodes();
        GenerationPlanner.Plan plan = surveyNodes(access, nodes).createPlan(decision, clock.getWallMillis());
        simulation.context.events().runFor(plan.waitMillis());
        if (access == Access.ONLINE) {
            plan.chosen().forEach(chosen -> sendRequest(plan, chosen));
            return plan;
        }

        for (SimulatedNode node : nodes) {
            openDirectory(node, recovery -> {
                for (Survivor chosen : plan.chosen()) {
                    recovery.startGeneration(
                            plan.generation(), chosen, plan.getKeptIndex(chosen.shard()), plan.wholeCopy());
                }
            });
        }
        nodes.forEach(SimulatedNode::start);
        return plan;
    }

    /** Returns the leader of {@code shard} if it accepts requests. */
    Optional<Replica> findOpenLeader(int shard) {
        return cluster.findLeader(shard)
                .flatMap(node -> node.findReplica(shard))
                .filter(leader -> leader.isServing() && !leader.isAwaitingGeneration());
    }

    boolean areAllShardsOpen() {
        return cluster.getMetadata().placement().keySet().stream()
                .allMatch(shard -> findOpenLeader(shard).isPresent());
    }

    /** A leader that has yet to notice the loss of its majority is open too, but has refused the plan. */
    boolean isPlanComplete(GenerationPlanner.Plan plan) {
        return areAllShardsOpen()
                && plan.chosen().stream()
                        .map(chosen -> findOpenLeader(chosen.shard()).orElseThrow())
                        .allMatch(leader -> Generation.of(leader.getTerm()) >= plan.generation());
    }

    /** Runs {@code keys reconcile} on the closed shards, with the stopped nodes as lost. */
    void reconcileKeys() {
        ClientProcess client = new ClientProcess(simulation.context, cluster, ClientOptions.DEFAULT);
        for (int index = 0; index < cluster.getMetadata().shardCount(); index++) {
            int shard = index;
            simulation.pollUntil(
                    "generation-starts", () -> findOpenLeader(shard).isPresent());
            ShardState state = findOpenLeader(shard).orElseThrow().getState();
            if (state.getRecoveryStage() != RecoveryStage.OPEN) {
                CompletableFuture<Reply> reply = new CompletableFuture<>();
                client.core.call(shard, createOpening(state), reply::complete);
                simulation.pollUntil("call-answered", reply::isDone);
                BackupChecker.checkEqual("reconciled-shard-opens", reply.join(), new Reply.Done());
            }
        }
        client.kill();
    }

    Command createOpening(ShardState state) {
        Set<Integer> lostNodeIds = cluster.getNodes().stream()
                .filter(node -> !node.isRunning() && state.supports(CommandType.OPEN_SHARD))
                .map(node -> node.id)
                .collect(Collectors.toSet());
        return Command.OpenShard.createCommand(state.getLostGeneration(), 0, lostNodeIds);
    }

    /** Waits until every placed replica votes, and has the state and the records of its leader. */
    void awaitConvergence() {
        simulation.pollUntil(
                "replicas-converge",
                () -> cluster.getMetadata().placement().entrySet().stream()
                        .allMatch(shard -> findOpenLeader(shard.getKey())
                                .filter(leader -> hasConverged(leader, shard.getValue()))
                                .isPresent()));
    }

    private boolean hasConverged(Replica leader, List<Integer> placedIds) {
        return leader.getMembership().voters().containsAll(placedIds)
                && placedIds.stream()
                        .map(cluster::getNode)
                        .allMatch(node -> node.findReplica(leader.getShard())
                                .filter(replica -> !replica.getRaft().isRecovering()
                                        && replica.isHistoryComplete()
                                        && replica.getMembership().equals(leader.getMembership())
                                        && replica.getState().getStateHash()
                                                == leader.getState().getStateHash())
                                .isPresent());
    }

    private List<SimulatedNode> getRunningNodes() {
        return cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList();
    }

    Set<Integer> findShardsWithoutTrustedMajority() {
        return surveyNodes(Access.ONLINE, getRunningNodes()).findShardsWithoutTrustedMajority();
    }

    private GenerationPlanner surveyNodes(Access access, List<SimulatedNode> nodes) {
        List<Survivor> survivors = new ArrayList<>();
        List<Long> nodeWallMillis = new ArrayList<>();
        List<ClusterMetadata> copies = new ArrayList<>();
        for (SimulatedNode node : nodes) {
            node.disk.setSurveyed(true);
            if (access == Access.ONLINE) {
                NodeStatus status = node.getProcess().getNode().getStatus();
                nodeWallMillis.add(node.clock.getWallMillis());
                copies.add(status.metadata());
                status.replicas().forEach(replica -> survivors.add(replica.toSurvivor(node.id)));
            } else {
                node.crash(SimulatedNode.CrashMode.KILL);
                openDirectory(node, recovery -> {
                    Node.findStoredMetadata(recovery.getStorage()).ifPresent(copies::add);
                    survivors.addAll(recovery.surveyReplicas());
                });
            }
            node.disk.setSurveyed(false);
        }

        ClusterMetadata newest = Collections.max(copies, Comparator.comparingLong(ClusterMetadata::version));
        Set<Integer> nodeIds = nodes.stream().map(node -> node.id).collect(Collectors.toSet());
        return new GenerationPlanner(
                nodeIds,
                survivors,
                newest.version(),
                newest.nodes().stream().map(NodeInfo::id).toList(),
                newest.placement(),
                nodeWallMillis);
    }

    private void sendRequest(GenerationPlanner.Plan plan, Survivor chosen) {
        Request request = new Request.ForceRecovery(
                chosen.nodeId(),
                plan.generation(),
                chosen.log().lastTerm(),
                chosen.log().lastIndex(),
                plan.getKeptIndex(chosen.shard()),
                plan.wholeCopy(),
                cluster.getNode(chosen.nodeId()).clock.getWallMillis() + TIMEOUT_MILLIS);
        new SimulatedClientSocket(
                        cluster, cluster.network.allocateClientId(), chosen.nodeId(), (senderId, message) -> {})
                .sendToNode(new Message.Call(1, chosen.shard(), request));
    }

    private void openDirectory(SimulatedNode node, DirectoryAction action) {
        try (UnsafeRecovery recovery = UnsafeRecovery.open(
                node.disk.getFiles(), simulation.context.profile().storageOptions(), node.clock)) {
            action.run(recovery);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
