package io.fencelog.simulator;

import io.fencelog.replica.Replica;
import io.fencelog.storage.DiskStorage;
import io.fencelog.storage.Storage;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One machine. Its disk and clock outlive each {@link NodeProcess}. */
final class SimulatedNode {
    final int id;
    final SimulatedDisk disk;
    final SimulatedClock clock;

    /** A foreign node that listens at this address while this one is stopped. */
    @Nullable
    SimulatedNode substitute;

    private final SimulationContext context;
    private final SimulatedCluster cluster;
    private @Nullable NodeProcess process;
    private boolean decommissioned;

    /** Applies {@link DivergentMachine#invertOddTransfers} to each new state machine, and so to its replay. */
    boolean invertsTransfers;

    /** How many times longer than assumed the work of the event loop takes on this machine. */
    int slowdownFactor = 1;

    /** How a process ends. */
    enum CrashMode {
        /** The operating system closes its connections and keeps its unsynced writes in the page cache. */
        KILL,
        /** Connections go silent, and unsynced writes are torn or lost. */
        POWER_LOSS
    }

    SimulatedNode(int id, SimulationContext context, SimulatedCluster cluster) {
        this.id = id;
        this.context = context;
        this.cluster = cluster;
        disk = new SimulatedDisk(context.coverage(), this::runRemoval);
        clock = new SimulatedClock(context.events());
    }

    void chargeMicros(long micros) {
        clock.chargeMicros(micros * slowdownFactor);
    }

    /** Returns the running process, or null. */
    @Nullable
    NodeProcess getProcess() {
        return process;
    }

    /** Returns the process that answers at this node's address, or null. */
    @Nullable
    NodeProcess findListener() {
        return process == null && substitute != null ? substitute.getProcess() : process;
    }

    /** Returns whether {@link ForeignNodes} started this node. */
    boolean isForeign() {
        return cluster.getNode(id) != this;
    }

    boolean isRunning() {
        return process != null;
    }

    boolean isDecommissioned() {
        return decommissioned;
    }

    List<Replica> getReplicas() {
        return process == null ? List.of() : process.getNode().getReplicas();
    }

    Optional<Replica> findReplica(int shard) {
        return getReplicas().stream()
                .filter(replica -> replica.getShard() == shard)
                .findFirst();
    }

    /** Starts a process unless one is running. An armed disk failure may end it during start-up. */
    void start() {
        startWithLoadTime(0);
    }

    /** Like {@link #start}, for a process that takes {@code loadMillis} to load its replicas. */
    void startWithLoadTime(long loadMillis) {
        if (process != null || decommissioned) {
            return;
        }
        Trace.LOG.info("starting node={}", id);
        try {
            runTask(() -> process = new NodeProcess(context, cluster, this, loadMillis));
        } catch (UncheckedIOException e) {
            // A node with a damaged WAL needs space to start, so that it overwrites no evidence.
            if (!(e.getCause() instanceof DiskFullException) || !cluster.replicaChecker.isCorrupted(id)) {
                throw e;
            }
            crash(CrashMode.KILL);
        }
        if (process == null) {
            context.coverage().count(RareState.CRASH_DURING_START_UP);
        } else if (!isForeign()) {
            cluster.replicaChecker.checkRestartedNode(this);
        }
    }

    void crash(CrashMode mode) {
        Trace.LOG.info("crashing node={} by {}", id, mode);
        disk.disarmFailures();
        if (mode == CrashMode.KILL) {
            disk.getFiles().killProcess();
        } else {
            disk.getFiles().crash(context.random());
        }
        if (process != null) {
            NodeProcess crashed = process;
            process = null;
            if (mode == CrashMode.KILL) {
                crashed.getSockets().closeAll();
            }
        }
    }

    void decommission() {
        crash(CrashMode.KILL);
        decommissioned = true;
    }

    /** Stops the node and gives it another data directory: an empty one, an old copy or a damaged one. */
    void replaceDirectory(MemoryDisk replacement) {
        crash(CrashMode.KILL);
        disk.replaceFiles(replacement);
        cluster.replicaChecker.forgetDisk(id);
    }

    /** Opens the stopped node's directory as a command-line tool does, and closes it cleanly. */
    void editStorageOffline(Consumer<Storage> editor) {
        try (DiskStorage storage = DiskStorage.openOffline(
                disk.getFiles(),
                SimulatedCluster.CLUSTER_ID,
                id,
                context.profile().storageOptions(),
                clock)) {
            editor.accept(storage);
            storage.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void runRemoval(List<String> names, Runnable removal) throws IOException {
        if (isForeign()) {
            removal.run();
        } else {
            cluster.unlinkChecker.checkRemoval(this, names, removal);
        }
    }

    /** Runs production code. An exception ends the process if an injected failure caused it, and the run otherwise. */
    void runTask(Runnable task) {
        Trace.setContext(context.events().getNowMicros(), id);
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            RareState failure = disk.getTriggeredFailure();
            if (failure == null) {
                throw e;
            }
            context.coverage().count(failure);
            crash(failure == RareState.FAILED_FSYNC || context.drawChance(0.7) ? CrashMode.POWER_LOSS : CrashMode.KILL);
        }
        if (disk.getTriggeredFailure() != null) {
            throw new Violation(
                    "halt-on-disk-failure", "node=" + id + " continued after " + disk.getTriggeredFailure());
        }
    }
}
