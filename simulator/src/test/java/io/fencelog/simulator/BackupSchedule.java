package io.fencelog.simulator;

import io.fencelog.api.internal.Futures;
import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupDirectory;
import io.fencelog.backup.BackupOptions;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.Generation;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds backups to one directory at random times, and ends some of them by a power loss of their machine. */
final class BackupSchedule {
    private final Simulation simulation;
    private final SimulationContext context;
    private final MemoryDisk directory = new MemoryDisk();
    private final BackupOptions options;
    private final List<Backup> backups = new ArrayList<>();
    private @Nullable BackupProcess process;
    private boolean running = true;

    BackupSchedule(Simulation simulation) {
        this.simulation = simulation;
        context = simulation.context;
        options = new BackupOptions(
                context.drawChance(0.3),
                Generation.UNSPECIFIED,
                context.random().nextInt(256, 8192));
        context.events().repeatWhile(() -> running, () -> context.drawDelay(100), () -> {
            try {
                advanceSchedule();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Requires a cluster without faults. One more backup must complete, and any of the backups must restore. */
    void finishAndRestore() {
        running = false;
        interruptProcess();
        simulation.pollUntil("backup-completes", this::hasInstanceId);
        try {
            backups.add(startProcess().awaitBackup());
            int nodeCount = context.random().nextInt(1, 5);
            Backup backup = BackupDirectory.open(directory)
                    .readBackup(context.drawElement(backups).getManifest().number());
            new RestoredCluster(simulation, backup, nodeCount, context.random().nextInt(1, nodeCount + 1))
                    .checkRestore();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void advanceSchedule() throws IOException {
        if (process == null) {
            process = hasInstanceId() ? startProcess() : null;
        } else if (!process.isRunning()) {
            BackupProcess ended = process;
            interruptProcess();
            if (!ended.getResult()
                    .handle((manifest, failure) -> failure != null && Futures.isRetriable(failure))
                    .join()) {
                backups.add(ended.awaitBackup());
                context.coverage().count(RareState.BACKUP_UNDER_LOAD);
            }
        } else if (context.drawChance(0.05)) {
            context.coverage().count(RareState.BACKUP_INTERRUPTED);
            interruptProcess();
        }
    }

    private void interruptProcess() {
        if (process != null) {
            process.kill();
            process = null;
            directory.crash(context.random());
        }
    }

    private BackupProcess startProcess() throws IOException {
        BackupProcess started = new BackupProcess(simulation, directory, options);
        // As on a busy machine, the calls of one cut reach the shards at different times.
        started.setCallDelays((shard, request) ->
                context.drawChance(request instanceof BackupRequest.TakeCut ? 0.3 : 0.05) ? context.drawDelay(40) : 0);
        return started;
    }

    private boolean hasInstanceId() {
        return ClusterIdentity.of(simulation.cluster.getMetadata()).instanceId() != 0;
    }
}
