package io.fencelog.cli;

import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupManifest;
import io.fencelog.protocol.ClusterIdentity;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the commands print about a backup.
 *
 * @param recordCount the records that a restore retains
 * @param archivedRecordCount those that {@code backup read} prints, which include trimmed ones
 */
record BackupSummary(
        long backup,
        String time,
        String clusterId,
        @Nullable String instanceId,
        long generation,
        long recordCount,
        long archivedRecordCount,
        List<Long> endOffsets) {
    static BackupSummary of(Backup backup) {
        return of(backup.getManifest(), backup.countArchivedRecords());
    }

    /** Counts the pruned records as archived, because a manifest does not know them. */
    static BackupSummary of(BackupManifest manifest) {
        return of(
                manifest,
                manifest.cuts().stream()
                        .mapToLong(BackupManifest.ShardCut::archivedRecordCount)
                        .sum());
    }

    private static BackupSummary of(BackupManifest manifest, long archivedRecordCount) {
        List<BackupManifest.ShardCut> cuts = manifest.cuts();
        return new BackupSummary(
                manifest.number(),
                Instant.ofEpochMilli(manifest.timeMillis()).toString(),
                manifest.metadata().clusterId(),
                ClusterIdentity.of(manifest.metadata()).formatInstanceId(),
                cuts.stream()
                        .mapToLong(BackupManifest.ShardCut::generation)
                        .max()
                        .orElse(0),
                cuts.stream()
                        .mapToLong(cut -> cut.endOffset() - cut.trimOffset())
                        .sum(),
                archivedRecordCount,
                cuts.stream().map(BackupManifest.ShardCut::endOffset).toList());
    }

    @Override
    public String toString() {
        return "backup %d of %s, with %,d records in %d shards".formatted(backup, time, recordCount, endOffsets.size());
    }
}
