package io.fencelog.simulator;

import io.fencelog.backup.BackupFollower;
import io.fencelog.backup.BackupManifest;
import io.fencelog.backup.BackupOptions;
import io.fencelog.backup.BackupProgress;
import io.fencelog.backup.FollowOptions;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongBiFunction;

/** One run of {@code backup create --follow} on the bucket of an {@link ArchiveChecker}, which sees its calls and its backups. */
final class FollowerProcess implements BackupFollower.Listener {
    final BackupMachine machine;
    final CompletableFuture<Void> result;
    final List<BackupManifest> manifests = new ArrayList<>();
    final List<String> problems = new ArrayList<>();

    MemoryBucket.Faults faults = MemoryBucket.Faults.NONE;
    ToLongBiFunction<Integer, Request> callDelays = (shard, request) -> 0;

    private final Simulation simulation;
    private final ArchiveChecker checker;

    FollowerProcess(Simulation simulation, ArchiveChecker checker, BackupOptions options, FollowOptions followOptions) {
        this.simulation = simulation;
        this.checker = checker;
        machine = new BackupMachine(simulation);
        machine.setCallDelays((shard, request) -> {
            checker.checkCall(shard, request);
            return callDelays.applyAsLong(shard, request);
        });
        result = new BackupFollower(
                        machine.source,
                        checker.bucket.connect((operation, name) -> machine.isAlive()
                                ? faults.decideOutcome(operation, name)
                                : MemoryBucket.Outcome.REFUSED),
                        options,
                        followOptions,
                        millis -> task -> machine.scheduleTask(millis, task),
                        this)
                .start();
    }

    /** The second backup from now has every record that is committed now. */
    void awaitBackups(int count) {
        int expectedCount = manifests.size() + count;
        simulation.waitUntil("archive-continues", () -> {
            result.getNow(null);
            return manifests.size() >= expectedCount;
        });
    }

    @Override
    public void onBackup(BackupManifest manifest, BackupProgress progress) {
        manifests.add(manifest);
        checker.checkReportedBackup(manifest);
    }

    @Override
    public void onProblem(String description) {
        Trace.LOG.info("follower: {}", description);
        problems.add(description);
    }
}
