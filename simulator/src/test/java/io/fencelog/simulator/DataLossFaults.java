package io.fencelog.simulator;

import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.disk.RestoreTool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * Destroys stored data within the documented limit: at most a minority of a shard's replicas has lost data at any time.
 * A fault that would exceed the limit is skipped.
 */
final class DataLossFaults {
    private static final long OPERATOR_INTERVAL_MILLIS = 20_000;

    private final SimulationContext context;
    private final SimulatedCluster cluster;
    private final Map<Integer, DirectoryBackup> backups = new HashMap<>();

    /** The nodes that count as failed until they have caught up. */
    private final Set<Integer> damagedNodeIds = new TreeSet<>();

    /** These stay damaged for the whole run, because a flipped bit or a bad sector is not noticed before something reads it. */
    private final Set<Integer> corruptedNodeIds = new TreeSet<>();

    /** These stay damaged until {@link #repairDivergedNodes}. */
    private final Set<Integer> divergedNodeIds = new TreeSet<>();

    /** The writes that each process had started when it was first found to be caught up. */
    private final Map<NodeProcess, BooleanSupplier> recoveryBarriers = new HashMap<>();

    DataLossFaults(SimulationContext context, SimulatedCluster cluster) {
        this.context = context;
        this.cluster = cluster;
        cluster.getNodes().forEach(this::takeBackup);
        context.events().repeatWhile(() -> true, () -> OPERATOR_INTERVAL_MILLIS, this::emptyRefusedDirectories);
    }

    void takeBackup(SimulatedNode node) {
        backups.put(node.id, DirectoryBackup.take(node));
    }

    /** Returns the nodes that have lost data and have not durably recovered from it. */
    Set<Integer> findDamagedNodeIds() {
        damagedNodeIds.removeIf(nodeId -> cluster.getNode(nodeId).isDecommissioned());
        damagedNodeIds.removeIf(nodeId -> !corruptedNodeIds.contains(nodeId)
                && !divergedNodeIds.contains(nodeId)
                && hasRecovered(cluster.getNode(nodeId)));
        return damagedNodeIds;
    }

    boolean tryMarkDiverged(SimulatedNode node) {
        return tryMarkDamaged(node) && divergedNodeIds.add(node.id);
    }

    void repairDivergedNodes() {
        emptyRefusedDirectories();
        divergedNodeIds.clear();
    }

    private static boolean isOutvoted(SimulatedNode node) {
        return node.getReplicas().stream()
                .anyMatch(replica -> String.valueOf(replica.getHaltReason()).contains("differs from the majority's"));
    }

    ActiveFault wipeDisk(SimulatedNode node) {
        return replaceDirectory(node, node.disk.getFiles().createEmptyDirectory());
    }

    ActiveFault restoreCopy(SimulatedNode node) {
        MemoryDisk copy = node.disk.getFiles().createEmptyDirectory();
        RestoreTool.CP.restore(getBackupFiles(node), copy);
        return replaceDirectory(node, copy);
    }

    /** Restores an earlier backup at once, or takes one of the stopped node and restores it when the fault ends. */
    ActiveFault restoreOverDirectory(SimulatedNode node) {
        DirectoryBackup earlier = backups.get(node.id);
        if (earlier != null && context.drawChance(0.5)) {
            restoreIfTolerated(earlier);
            return node::start;
        }
        node.crash(context.drawElement(List.of(SimulatedNode.CrashMode.values())));
        DirectoryBackup backup = DirectoryBackup.take(node);
        node.start();
        return () -> {
            restoreIfTolerated(backup);
            node.start();
        };
    }

    /** Makes the end of the WAL or a part of any file unreadable, often across a restart. */
    ActiveFault failReads(SimulatedNode node) {
        if (!tryMarkCorrupted(node)) {
            return ActiveFault.NONE;
        }
        MemoryDisk files = node.disk.getFiles();
        String name = drawFileName(files);
        int position = context.random().nextInt(files.getFileBytes(name));
        int length = context.random().nextInt(1, 64 << 10);
        boolean isWalTail = context.drawChance(0.5);
        ActiveFault fault = isWalTail
                ? node.disk.failReadsOfWalTail(length)
                : files.failReads(name, position, position + length, context.drawChance(0.3))::run;
        if (isWalTail || context.drawChance(0.5)) {
            node.crash(SimulatedNode.CrashMode.KILL);
            node.start();
        }
        return fault;
    }

    /** The caller keeps a majority of up-to-date nodes reachable until {@code node} has recovered. */
    ActiveFault rollBackSilently(SimulatedNode node) {
        return replaceDirectory(node, getBackupFiles(node).copy(true));
    }

    /** Flips bits after a clean stop. After a crash, damage to the last write would be a rollback without evidence. */
    ActiveFault flipBits(SimulatedNode node) {
        if (!tryMarkCorrupted(node)) {
            return ActiveFault.NONE;
        }
        node.replaceDirectory(node.disk.getFiles().copy(true));
        node.editStorageOffline(storage -> {});
        MemoryDisk files = node.disk.getFiles();
        String name = drawFileName(files);
        long bitIndex = context.random().nextLong((long) Byte.SIZE * files.getFileBytes(name));
        Trace.LOG.info("flipping bitIndex={} of file={} on node={}", bitIndex, name, node.id);
        files.flipBit(name, bitIndex);
        return node::start;
    }

    private ActiveFault replaceDirectory(SimulatedNode node, MemoryDisk replacement) {
        if (!tryMarkDamaged(node)) {
            return ActiveFault.NONE;
        }
        Trace.LOG.info("replacing the directory of node={}", node.id);
        node.replaceDirectory(replacement);
        return node::start;
    }

    private void restoreIfTolerated(DirectoryBackup backup) {
        SimulatedNode node = backup.node();
        if (!node.isDecommissioned() && backup.isRestoreEvident() && tryMarkDamaged(node)) {
            cluster.replicaChecker.allowReportedLoss(node.id);
            backup.restoreOverDirectory(context.drawElement(List.of(RestoreTool.values())));
        }
    }

    private MemoryDisk getBackupFiles(SimulatedNode node) {
        return backups.containsKey(node.id) ? backups.get(node.id).files() : new MemoryDisk();
    }

    private String drawFileName(MemoryDisk files) {
        return context.drawElement(files.listFiles().stream()
                .filter(name -> files.getFileBytes(name) > 0)
                .toList());
    }

    private boolean tryMarkCorrupted(SimulatedNode node) {
        if (!tryMarkDamaged(node)) {
            return false;
        }
        corruptedNodeIds.add(node.id);
        cluster.replicaChecker.allowReportedLoss(node.id);
        return true;
    }

    /** Follows the advice in status, for a diverged replica too: a directory that predates the enrolled one may be from another cluster. */
    private void emptyRefusedDirectories() {
        for (int nodeId : List.copyOf(damagedNodeIds)) {
            SimulatedNode node = cluster.getNode(nodeId);
            if (node.isRunning()
                    && (isOutvoted(node)
                            || node.getProcess().getNode().getStatus().problems().stream()
                                    .anyMatch(problem -> problem.contains("node " + nodeId + " has directoryId=")))) {
                wipeDisk(node).heal();
            }
        }
    }

    private boolean tryMarkDamaged(SimulatedNode node) {
        if (findDamagedNodeIds().size() < context.profile().getToleratedFailures()) {
            damagedNodeIds.add(node.id);
        }
        return damagedNodeIds.contains(node.id);
    }

    /** Under load, storage may never be idle, so later writes do not count. */
    private boolean hasRecovered(SimulatedNode node) {
        NodeProcess process = node.getProcess();
        boolean isComplete = hasCompleteReplicas(node);
        if (isComplete
                && !process.isStorageIdle()
                && !recoveryBarriers
                        .computeIfAbsent(process, NodeProcess::createWriteBarrier)
                        .getAsBoolean()) {
            return false;
        }
        recoveryBarriers.remove(process);
        return isComplete;
    }

    /** A node that is still a voter of a shard which it no longer hosts has not recovered that replica. */
    private boolean hasCompleteReplicas(SimulatedNode node) {
        return cluster.isCaughtUp(node)
                && cluster.getMetadata().placement().keySet().stream()
                        .allMatch(shard -> node.findReplica(shard).isPresent()
                                || !cluster.getLog(shard)
                                        .getMembership()
                                        .getMembers()
                                        .contains(node.id));
    }
}
