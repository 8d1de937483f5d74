package io.fencelog.cli;

import io.fencelog.backup.BackupFollower;
import io.fencelog.backup.BackupManifest;
import io.fencelog.backup.BackupProgress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Prints one line for each backup of {@code backup create --follow}, and its problems to standard error. */
record FollowPrinter(Output output) implements BackupFollower.Listener {
    @Override
    public void onBackup(BackupManifest manifest, BackupProgress progress) {
        BackupSummary summary = BackupSummary.of(manifest);
        output.printResult(
                BackupCommand.describeCopy(summary, progress)
                        .put("ageMillis", System.currentTimeMillis() - manifest.timeMillis()),
                BackupCommand.formatCopy(summary, progress));
    }

    @Override
    public void onProblem(String description) {
        Output.printProgress(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " warning: " + description);
    }
}
