package io.fencelog.simulator;

import io.fencelog.api.Routing;
import io.fencelog.api.TimeoutPolicy;
import io.fencelog.api.internal.Futures;
import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupDirectory;
import io.fencelog.backup.BackupInventory;
import io.fencelog.backup.BackupJob;
import io.fencelog.backup.BackupManifest;
import io.fencelog.backup.BackupOptions;
import io.fencelog.backup.BackupProgress;
import io.fencelog.backup.BackupSource;
import io.fencelog.backup.BackupVerifier;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.client.core.Replies;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;

/** One run of {@code backup create}, with the production job and client. */
final class BackupProcess {
    private final Simulation simulation;
    private final MemoryDisk directory;
    private final ClientProcess client;
    private final BackupJob job;
    private final CompletableFuture<BackupManifest> result;
    private final List<Long> startIndexes;
    private ToLongBiFunction<Integer, Request> callDelays = (shard, request) -> 0;
    private long blockedUntilMillis;
    private boolean alive = true;

    BackupProcess(Simulation simulation, MemoryDisk directory, BackupOptions options) throws IOException {
        this.simulation = simulation;
        this.directory = directory;
        SimulationContext context = simulation.context;
        ClusterMetadata metadata = simulation.cluster.getMetadata();
        startIndexes = IntStream.range(0, metadata.shardCount())
                .mapToObj(shard -> simulation.cluster.getLog(shard).getLastIndex())
                .toList();
        client = new ClientProcess(
                context, simulation.cluster, new ClientOptions(1000, 2000, TimeoutPolicy.RETRY, Routing.LEADER));
        job = new BackupJob(
                new BackupSource(
                        metadata,
                        this::sendCall,
                        task -> scheduleTask(
                                Math.max(
                                        0, blockedUntilMillis - context.events().getNowMillis()),
                                task),
                        new SimulatedClock(context.events()),
                        context.random().split()),
                directory,
                options);
        result = job.start().whenComplete((manifest, failure) -> scheduleTask(this::kill));
        scheduleRenewal();
    }

    private void scheduleRenewal() {
        scheduleTask(BackupJob.RENEWAL_INTERVAL_MILLIS, () -> {
            job.renewCheckpoints();
            scheduleRenewal();
        });
    }

    /** Sets the milliseconds by which a call to a shard starts late. */
    void setCallDelays(ToLongBiFunction<Integer, Request> callDelays) {
        this.callDelays = callDelays;
    }

    /** Delays the job's tasks, as slow writes in all of its threads do. */
    void blockExecutor(long durationMillis) {
        blockedUntilMillis = simulation.context.events().getNowMillis() + durationMillis;
    }

    boolean isRunning() {
        return alive;
    }

    BackupProgress getProgress() {
        return job.getProgress();
    }

    CompletableFuture<BackupManifest> getResult() {
        return result;
    }

    void kill() {
        alive = false;
        client.kill();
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

    private CompletableFuture<Reply> sendCall(int shard, Request request) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        scheduleTask(callDelays.applyAsLong(shard, request), () -> {
            client.core.call(
                    shard,
                    request,
                    Replies.splitReply(
                            reply::complete, failure -> reply.completeExceptionally(Replies.toException(failure))));
            client.core.flush();
        });
        return reply;
    }

    private void scheduleTask(Runnable task) {
        scheduleTask(0, task);
    }

    private void scheduleTask(long delayMillis, Runnable task) {
        simulation.context.events().scheduleMillis(delayMillis, () -> {
            if (alive) {
                task.run();
            }
        });
    }
}
