package io.fencelog.storage;

import io.fencelog.raft.DiskTrust;
import io.fencelog.storage.segment.HistoryReport;
import java.util.List;

/**
 * What a data directory holds, as a node that started on it would find it.
 *
 * @param bootCount the boot generation, which rises each time the directory is opened for writing
 * @param walBytes the part of the WAL that start-up reads
 * @param preservedFiles the files out of service that may hold the only copy of records or keys
 * @param damage one description per fault; empty if every checksum is right and no needed file is missing
 */
public record DirectoryReport(
        String clusterId,
        int nodeId,
        int formatVersion,
        int bootCount,
        long walBytes,
        List<Shard> shards,
        List<LostHistoryFile> lostHistory,
        List<String> preservedFiles,
        List<String> damage) {
    /**
     * One replica.
     *
     * @param snapshotIndex 0 if there is no valid snapshot
     * @param lastIndex the end of the log that survives start-up
     * @param keyCount the idempotency keys in intact runs
     */
    public record Shard(
            int shard,
            long term,
            int votedFor,
            DiskTrust trust,
            long snapshotIndex,
            long lastIndex,
            HistoryReport history,
            long keyCount) {}
}
