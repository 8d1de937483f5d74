package io.fencelog.cli;

import io.fencelog.backup.Backup;
import io.fencelog.server.ClusterRestorer;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = "Creates a cluster from a backup: run it in place of `init` on each node, with the same backup.",
        footer = "Example: fencelog restore --from /mnt/backups/payments --config cluster.yaml --node 1")
final class RestoreCommand extends FoundingCommand {
    @Option(
            names = "--from",
            paramLabel = StoreOptions.LABEL,
            required = true,
            description = StoreOptions.DESCRIPTION + " It is only read.")
    String backupDirectory;

    @Mixin
    StoreOptions stores = new StoreOptions();

    @Mixin
    BackupNumberOption selection = new BackupNumberOption();

    @Override
    void formatNodes(ClusterConfig config, List<Integer> nodeIds) throws IOException {
        BackupSummary summary;
        try (ObjectStore store = stores.openStore(backupDirectory)) {
            Backup backup = selection.readForRestore(store);
            ClusterRestorer restorer = new ClusterRestorer(backup);
            summary = ProgressPrinter.runWithProgress(restorer::describeProgress, () -> {
                restorer.restoreNodes(config, nodeIds);
                return BackupSummary.of(backup);
            });
        }
        output.printResult(
                Map.of("nodes", nodeIds, "restored", summary),
                "Restored " + summary + ", on nodes " + nodeIds + ". Start each with `fencelog server`.\n"
                        + KeysCommand.CLOSED_NOTICE);
    }
}
