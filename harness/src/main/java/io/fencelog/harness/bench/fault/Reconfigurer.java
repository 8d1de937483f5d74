package io.fencelog.harness.bench.fault;

import io.fencelog.api.FencelogException;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Setting;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The {@code reconfigure} fault. It moves replicas to a spare node and back, and changes a setting all the while. A
 * single target node is drained; otherwise the spare node takes an even share.
 */
final class Reconfigurer {
    private static final Duration MOVE_DURATION = Duration.ofSeconds(3);
    private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(2);
    private static final Setting SETTING = Setting.CATCH_UP_BYTES_PER_SECOND;

    /** Overlapping faults edit the same configuration file. */
    private static final Object CONFIG_FILE_LOCK = new Object();

    private final RunContext context;

    private final IntFunction<NodeFaults> nodeFaults;
    private final ClusterAdmin admin;
    private final Optional<NodeInfo> replacedNode;
    private final long settingValue;

    Reconfigurer(RunContext context, List<Integer> nodeIds, IntFunction<NodeFaults> nodeFaults) {
        this.context = context;
        this.nodeFaults = nodeFaults;

        admin = new ClusterAdmin(context.controlTransport);
        ClusterMetadata metadata = context.controlTransport.getMetadata();
        replacedNode = nodeIds.size() == 1 ? metadata.findNode(nodeIds.get(0)) : Optional.empty();
        settingValue = metadata.getSetting(SETTING);
    }

    /** Loops until {@code isHealed}, then restores the nodes and the setting. */
    void runUntil(BooleanSupplier isHealed) {
        LocalCluster cluster = context.target.requireLocalCluster();
        try {
            NodeInfo spare = configureSpareNode(cluster);
            cluster.startNode(spare.id());
            moveReplicas(spare, isHealed);
            nodeFaults.apply(spare.id()).removeNode();
            synchronized (CONFIG_FILE_LOCK) {
                cluster.unconfigureNode(spare.id());
            }

        } catch (IOException e) {
            throw new UncheckedIOException("cannot configure a spare node: " + e, e);
        }
    }

    /** A removed node's ID cannot be used again, and its directory stays, so the first ID without one is unused. */
    private static NodeInfo configureSpareNode(LocalCluster cluster) throws IOException {
        synchronized (CONFIG_FILE_LOCK) {
            int nodeId = 1;
            while (Files.exists(cluster.getDirectory().resolve("node-" + nodeId))) {
                nodeId++;
            }
            Files.createDirectory(cluster.getDirectory().resolve("node-" + nodeId));
            return cluster.configureNode(nodeId);
        }
    }

    private void moveReplicas(NodeInfo spare, BooleanSupplier isHealed) {
        do {
            changeNodes(List.of(spare), replacedNode.stream().toList());
            toggleSetting(isHealed);
            changeNodes(replacedNode.stream().toList(), List.of(spare));
            toggleSetting(isHealed);
        } while (!isHealed.getAsBoolean());

        applyOnce(
                admin,
                () -> admin.removeNode(spare.id()),
                metadata -> metadata.findNode(spare.id()).isEmpty());
    }

    /** A separate addition would move replicas off the other nodes, and the cluster refuses to return them to an impaired one. */
    private void changeNodes(List<NodeInfo> addedNodes, List<NodeInfo> drainedNodes) {
        List<Integer> drainedIds = drainedNodes.stream().map(NodeInfo::id).toList();
        applyOnce(
                admin,
                // An overlapping fault may have added a node again already.
                () -> admin.readMetadata()
                        .thenCompose(metadata -> admin.changeNodes(
                                addedNodes.stream()
                                        .filter(node -> !metadata.nodes().contains(node))
                                        .toList(),
                                drainedIds)),
                metadata -> metadata.nodes().containsAll(addedNodes)
                        && drainedIds.stream()
                                .allMatch(nodeId -> metadata.findNode(nodeId)
                                        .filter(NodeInfo::draining)
                                        .isPresent()));
    }

    /** Applies a change that is refused when it is repeated, as after an attempt that timed out but was committed. */
    static void applyOnce(
            ClusterAdmin admin, Supplier<CompletableFuture<Long>> change, Predicate<ClusterMetadata> isApplied) {
        applyChange(() -> change.get()
                .exceptionallyCompose(failure -> admin.readMetadata()
                        .thenCompose(metadata -> isApplied.test(metadata)
                                ? CompletableFuture.completedFuture(metadata.version())
                                : CompletableFuture.failedFuture(failure))));
    }

    private void toggleSetting(BooleanSupplier isHealed) {
        Polling.pollCondition(
                () -> {
                    applyChange(() -> admin.setSetting(SETTING.getKey(), SETTING.getDefaultValue() + 1));
                    applyChange(() -> admin.setSetting(SETTING.getKey(), settingValue));
                    return isHealed.getAsBoolean();
                },
                MOVE_DURATION);
    }

    /** Retries a change while other faults keep the metadata shard unavailable, or a drain is unfinished. */
    private static void applyChange(Supplier<CompletableFuture<Long>> change) {
        BooleanSupplier attempt = () -> {
            try {
                Futures.await(change.get());
                return true;
            } catch (FencelogException e) {
                if (!e.getCode().isRetriable()) {
                    throw e;
                }
                return false;
            }
        };
        if (!Polling.pollCondition(attempt, CHANGE_TIMEOUT)) {
            throw new IllegalStateException(
                    "a change of the reconfigure fault was not accepted within " + CHANGE_TIMEOUT.toSeconds() + " s");
        }
    }
}
