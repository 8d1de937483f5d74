package io.fencelog.cli;

import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.server.security.AuditLog;
import io.fencelog.storage.UnsafeRecovery;
import io.fencelog.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "confirm-copy",
        description =
                "Opens a cluster whose data directories were copied or restored, in a new generation. Starts the nodes of a local cluster.",
        footer = "%nExample: fencelog confirm-copy --servers db1:7410 --yes")
final class ConfirmCopyCommand implements Callable<Integer> {
    @Mixin
    RecoveryOptions recovery = new RecoveryOptions();

    @Option(
            names = "--force",
            description =
                    "Only marks each DATA_DIR as copied. Run it after a restore of volume snapshots, before the first start.")
    boolean force;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (force) {
            markDirectories();
            return ExitCodes.SUCCESS;
        }
        LocalCluster local = recovery.dataDirectories.isEmpty() ? recovery.procedure.cluster.findLocalCluster() : null;
        if (local != null) {
            local.startNodes(local.getNodes().stream()
                    .filter(node -> !recovery.lostNodeIds.contains(node.id()))
                    .toList());
        }
        recovery.recoverShards(Set.of(), true);
        return ExitCodes.SUCCESS;
    }

    private void markDirectories() throws IOException {
        if (recovery.dataDirectories.isEmpty() || !recovery.lostNodeIds.isEmpty()) {
            throw new UsageException("--force requires the DATA_DIR of at least one stopped node, and takes no --lost");
        }
        if (!recovery.confirmed) {
            throw new UsageException(
                    "the replicas in %s will not vote until they catch up or a generation starts; add --yes to accept that"
                            .formatted(recovery.dataDirectories));
        }
        recovery.createOfflineRecovery().checkInstanceId();
        for (Path directory : recovery.dataDirectories) {
            UnsafeRecovery.markAsCopied(new LocalDisk(directory));
            Output.printProgress("marked " + directory + " as copied");
            AuditLog.recordOfflineAction(directory, "mark as copied");
        }
        recovery.procedure.output.printResult(
                Map.of(
                        "marked",
                        recovery.dataDirectories.stream().map(Path::toString).toList()),
                "Once every restored directory is marked, start the nodes and run `fencelog confirm-copy` without --force.");
    }
}
