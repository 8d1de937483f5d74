package io.fencelog.simulator;

import io.fencelog.api.LogRecord;
import io.fencelog.api.RecordPage;
import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupCheckpoints;
import io.fencelog.backup.BackupDirectory;
import io.fencelog.backup.BackupInventory;
import io.fencelog.backup.BackupManifest;
import io.fencelog.backup.BackupPruner;
import io.fencelog.backup.BackupVerifier;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.RecordPages;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Checks that a bucket, as the only copy of the trimmed records, never lacks one. */
final class ArchiveChecker {
    final MemoryBucket bucket;

    private final Simulation simulation;
    private final Set<Long> reportedNumbers = new HashSet<>();

    /** Per shard, the trim offset once the first backup was reported. No later record may be missing. */
    private final Map<Integer, Long> firstOwedOffsets = new HashMap<>();

    private long prunedBeforeMillis = Long.MIN_VALUE;

    /** The follower's futures would swallow an exception, so {@link #throwViolation} throws it later. */
    private @Nullable Violation violation;

    ArchiveChecker(Simulation simulation) {
        this.simulation = simulation;
        bucket = new MemoryBucket(simulation.context.events());
    }

    BackupDirectory openDirectory() throws IOException {
        return BackupDirectory.open(bucket.connect(MemoryBucket.Faults.NONE));
    }

    /** A checkpoint releases only records that a manifest in the bucket covers, or that are trimmed already. */
    void checkCall(int shard, Request request) {
        if (request instanceof Command.SetCheckpoint change
                && BackupCheckpoints.isBackupName(change.consumer())
                && change.offset() > getTrimOffset(shard)) {
            long archivedOffset = readArchivedOffset(shard);
            if (change.offset() > archivedOffset) {
                recordViolation(
                        "archive-checkpoint-follows-manifest",
                        "shard=%d gets %s, but the manifests end at offset=%d"
                                .formatted(shard, change, archivedOffset));
            }
        }
    }

    /** Each number is reported by one writer, and is the backup that the bucket holds. */
    void checkReportedBackup(BackupManifest manifest) {
        if (!reportedNumbers.add(manifest.number())) {
            recordViolation("archive-backup-unique", "two writers reported backup=" + manifest.number());
        }
        for (int shard = 0; shard < manifest.cuts().size(); shard++) {
            firstOwedOffsets.putIfAbsent(shard, manifest.cuts().get(shard).trimOffset());
        }
    }

    /** Restarts every node of {@code target} with {@code stores} as its archives. From now on, no record may be missing. */
    void configureNodes(Simulation target, List<ObjectStore> stores) {
        target.cluster.archiveStores = stores;
        target.cluster.getNodes().forEach(node -> node.crash(SimulatedNode.CrashMode.KILL));
        target.healAll();
        for (int shard = 0; shard < simulation.cluster.getMetadata().shardCount(); shard++) {
            firstOwedOffsets.putIfAbsent(shard, getTrimOffset(shard));
        }
    }

    /** Reads {@code shard} through the nodes of {@code target}. It continues where a refusal tells it to. */
    static List<LogRecord> readThroughNodes(Simulation target, int shard, long generation) {
        ClientProcess client = new ClientProcess(target.context, target.cluster, ClientOptions.DEFAULT);
        List<LogRecord> records = new ArrayList<>();
        long offset = 0;
        for (long endOffset = Long.MAX_VALUE; offset < endOffset; ) {
            int maxRecords = target.context.random().nextInt(1, 200);
            CompletableFuture<Reply> reply = new CompletableFuture<>();
            client.core.call(shard, new Request.Read(offset, maxRecords, 1 << 20, 0, generation), reply::complete);
            target.pollUntil("call-answered", reply::isDone);
            if (reply.join() instanceof Reply.Entries entries) {
                RecordPage page = RecordPages.decodePage(shard, offset, maxRecords, entries);
                records.addAll(page.records());
                offset = page.nextOffset();
                endOffset = Math.min(endOffset, entries.endOffset());
            } else if (((Reply.Failure) reply.join()).details() instanceof FailureDetails.RetainedRecords retained
                    && retained.firstRetainedOffset() > offset) {
                offset = retained.firstRetainedOffset();
            } else {
                throw new Violation("archive-readable", "offset=%d got %s".formatted(offset, reply.join()));
            }
        }
        client.kill();
        return records;
    }

    /** Requires {@link #configureNodes}. */
    void checkReadsThroughNodes() {
        for (int shard = 0; shard < simulation.cluster.getMetadata().shardCount(); shard++) {
            long endOffset = simulation.cluster.getHistory(shard).getEndOffset();
            checkRecords(readThroughNodes(simulation, shard, 0), shard, endOffset);
        }
    }

    BackupPruner.Result prune(MemoryBucket.Faults faults, long keepMillis, boolean deletesRecords) throws IOException {
        long keepSinceMillis = new SimulatedClock(simulation.context.events()).getWallMillis() - keepMillis;
        if (deletesRecords) {
            prunedBeforeMillis = Math.max(prunedBeforeMillis, keepSinceMillis);
        }
        return BackupPruner.prune(bucket.connect(faults), keepSinceMillis, deletesRecords);
    }

    void throwViolation() {
        if (violation != null) {
            throw violation;
        }
    }

    /** Verifies the bucket through {@code store}, and compares its latest backup with the committed history. */
    Backup checkArchive(ObjectStore store) throws IOException {
        throwViolation();
        BackupDirectory directory = BackupDirectory.open(store);
        BackupInventory inventory = new BackupInventory(directory);
        BackupChecker.checkEqual(
                "archive-verifies",
                BackupVerifier.findProblems(inventory, LedgerStateMachine::new, bytes -> {}),
                List.of());
        Backup latest = directory.readLatestBackup();
        int shardCount = latest.getManifest().cuts().size();
        new BackupChecker(simulation.cluster, latest).checkBackup(Collections.nCopies(shardCount, 0L));
        for (int shard = 0; shard < shardCount; shard++) {
            checkTrimmedRecords(latest, shard);
        }
        return latest;
    }

    Backup checkArchive() throws IOException {
        return checkArchive(bucket.connect(MemoryBucket.Faults.NONE));
    }

    private void checkTrimmedRecords(Backup backup, int shard) throws IOException {
        List<LogRecord> records = new ArrayList<>();
        backup.readRecords(shard, 0, Long.MAX_VALUE, records::addAll);
        checkRecords(records, shard, backup.getManifest().cuts().get(shard).endOffset());
    }

    private void checkRecords(List<LogRecord> records, int shard, long endOffset) {
        Set<Long> offsets = new HashSet<>();
        records.forEach(record -> offsets.add(record.offset()));
        BackupChecker.checkEqual("archive-holds-each-record-once", records.size(), offsets.size());
        RecordHistory history = simulation.cluster.getHistory(shard);
        records.forEach(record -> history.checkCommitted(record.requestId(), record.offset(), record.result()));
        BackupChecker.checkEqual(
                "archive-holds-trimmed-records",
                LongStream.range(firstOwedOffsets.get(shard), endOffset)
                        .filter(offset -> !offsets.contains(offset)
                                && history.getRecord(offset).timestampMillis() >= prunedBeforeMillis)
                        .boxed()
                        .toList(),
                List.of());
    }

    private long getTrimOffset(int shard) {
        return simulation.cluster.getLog(shard).getState().getTrimOffset();
    }

    private long readArchivedOffset(int shard) {
        try {
            return bucket.listNames("manifest_").isEmpty()
                    ? 0
                    : openDirectory()
                            .readLatestBackup()
                            .getManifest()
                            .cuts()
                            .get(shard)
                            .endOffset();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void recordViolation(String property, String message) {
        if (violation == null) {
            violation = new Violation(property, message);
        }
    }
}
