package io.fencelog.cli;

import io.fencelog.harness.cluster.LocalCluster;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "confirm-copy",
        description =
                "Opens a cluster whose data directories were copied or restored, in a new generation. Starts the nodes of a local cluster.",
        footer = "%nExample: fencelog confirm-copy --servers db1:7410 --yes")
final class ConfirmCopyCommand implements Callable<Integer> {
    @Mixin
    RecoveryOptions recovery = new RecoveryOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster local = recovery.dataDirectories.isEmpty() ? recovery.procedure.cluster.findLocalCluster() : null;
        if (local != null) {
            local.startNodes(local.getNodes().stream()
                    .filter(node -> !recovery.lostNodeIds.contains(node.id()))
                    .toList());
        }
        recovery.recoverShards(Set.of(), true);
        return ExitCodes.SUCCESS;
    }
}
