package io.fencelog.simulator;

import io.fencelog.api.internal.Futures;
import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupDirectory;
import io.fencelog.backup.BackupInventory;
import io.fencelog.backup.BackupJob;
import io.fencelog.backup.BackupManifest;
import io.fencelog.backup.BackupOptions;
import io.fencelog.backup.BackupProgress;
import io.fencelog.backup.BackupVerifier;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Request;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.objects.DirectoryStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;

/** One run of {@code backup create}, with the production job and client. */
final class BackupProcess {
    private final Simulation simulation;
    private final MemoryDisk directory;
    private final BackupMachine machine;
    private final BackupJob job;
    private final CompletableFuture<BackupManifest> result;
    private final List<Long> startIndexes;

    BackupProcess(Simulation simulation, MemoryDisk directory, BackupOptions options) throws IOException {
        this.simulation = simulation;
        this.directory = directory;
        ClusterMetadata metadata = simulation.cluster.getMetadata();
        startIndexes = IntStream.range(0, metadata.shardCount())
                .mapToObj(shard -> simulation.cluster.getLog(shard).getLastIndex())
                .toList();
        machine = new BackupMachine(simulation);
        job = new BackupJob(machine.source, new DirectoryStore(directory), options);
        result = job.start().whenComplete((manifest, failure) -> machine.scheduleTask(0, this::kill));
        scheduleRenewal();
    }

    private void scheduleRenewal() {
        machine.scheduleTask(BackupJob.RENEWAL_INTERVAL_MILLIS, () -> {
            job.renewCheckpoints();
            scheduleRenewal();
        });
    }

    void setCallDelays(ToLongBiFunction<Integer, Request> callDelays) {
        machine.setCallDelays(callDelays);
    }

    void blockExecutor(long durationMillis) {
        machine.blockExecutor(durationMillis);
    }

    boolean isRunning() {
        return machine.isAlive();
    }

    BackupProgress getProgress() {
        return job.getProgress();
    }

    CompletableFuture<BackupManifest> getResult() {
        return result;
    }

    void kill() {
        machine.kill();
    }

    /** Requires that the backup succeeds, and checks it against the committed history. */
    Backup awaitBackup() throws IOException {
        simulation.pollUntil("backup-completes", result::isDone);
        long number = Futures.await(result).number();
        BackupDirectory backups = BackupDirectory.open(directory);
        Backup backup = backups.readBackup(number);
        BackupChecker.checkEqual(
                "backup-verifies",
                BackupVerifier.findProblems(new BackupInventory(backups), LedgerStateMachine::new, bytes -> {}),
                List.of());
        if (!simulation.cluster.isHistoryLossPermitted()) {
            new BackupChecker(simulation.cluster, backup).checkBackup(startIndexes);
        }
        return backup;
    }
}
