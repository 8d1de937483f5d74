package io.fencelog.cli;

import io.fencelog.backup.Backup;
import io.fencelog.server.ClusterRestorer;
import io.fencelog.server.config.ArchiveConfig;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.storage.objects.ObjectStore;
import io.fencelog.storage.objects.StoreOpener;
import java.io.IOException;
import java.nio.file.Path;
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
        ArchiveConfig archive = config.archive();
        if (archive != null && normalizeLocation(archive.location()).equals(normalizeLocation(backupDirectory))) {
            Output.printProgress(
                    "warning: archive=" + archive.location()
                            + " belongs to the original cluster, so the restored one will trim no record; list it under sourceArchives, and set archive to a new location");
        }
        output.printResult(
                Map.of("nodes", nodeIds, "restored", summary),
                "Restored " + summary + ", on nodes " + nodeIds + ". Start each with `fencelog server`.\n"
                        + KeysCommand.CLOSED_NOTICE);
    }

    private static String normalizeLocation(String location) {
        return StoreOpener.isUrl(location)
                ? location.replaceFirst("/+$", "")
                : Path.of(location).toAbsolutePath().normalize().toString();
    }
}
