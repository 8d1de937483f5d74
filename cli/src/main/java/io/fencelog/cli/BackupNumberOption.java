package io.fencelog.cli;

import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupDirectory;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects one backup of a directory. */
final class BackupNumberOption {
    @Option(
            names = "--backup",
            paramLabel = "N",
            description = "A number from `backup list`; by default, the latest backup.")
    @Nullable
    Long number;

    Backup readBackup(ObjectStore store, int shard) throws IOException {
        BackupDirectory backups = BackupDirectory.openShard(store, shard);
        return number == null ? backups.readLatestBackup() : backups.readBackup(number);
    }

    Backup readForRestore(ObjectStore store) throws IOException {
        return BackupDirectory.readForRestore(store, number);
    }
}
