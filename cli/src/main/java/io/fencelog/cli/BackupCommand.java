package io.fencelog.cli;

import io.fencelog.api.internal.Futures;
import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupCheckpoints;
import io.fencelog.backup.BackupDirectory;
import io.fencelog.backup.BackupFollower;
import io.fencelog.backup.BackupInventory;
import io.fencelog.backup.BackupManifest;
import io.fencelog.backup.BackupOptions;
import io.fencelog.backup.BackupProgress;
import io.fencelog.backup.BackupPruner;
import io.fencelog.backup.BackupVerifier;
import io.fencelog.backup.FollowOptions;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.protocol.transport.TlsFiles;
import io.fencelog.server.StateMachines;
import io.fencelog.server.http.JsonIntegers;
import io.fencelog.server.recovery.BackupSession;
import io.fencelog.server.recovery.OnlineBackup;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CallerRole;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "backup",
        description = "Takes, lists, verifies, reads and prunes backups. `restore` starts a cluster from one.",
        footer = "Example: fencelog backup create --to /mnt/backups/payments")
final class BackupCommand {
    private static final String ROW = "%6s  %-24s %10s %14s %14s";
    private static final int BYTES_PER_MEGABYTE = 1_000_000;

    @Command(
            name = "create",
            description =
                    "Adds a backup of the running cluster to a directory. It copies only what the directory lacks.")
    int createBackup(
            @Mixin ClusterOptions cluster,
            @Mixin Output output,
            @Option(
                            names = "--to",
                            paramLabel = StoreOptions.LABEL,
                            required = true,
                            description = StoreOptions.DESCRIPTION
                                    + " Empty, missing, or with earlier backups of this cluster.")
                    String location,
            @Mixin StoreOptions stores,
            @Option(
                            names = "--follow",
                            description = "Keeps adding backups until it is stopped, and keeps its checkpoint.")
                    boolean follows,
            @Option(
                            names = "--interval",
                            paramLabel = "DURATION",
                            description = "The time between the backups of --follow; by default, 2s.")
                    @Nullable
                    Duration interval,
            @Option(
                            names = "--keep-checkpoint",
                            description =
                                    "No trim deletes later records until the next backup into this directory has copied them.")
                    boolean keepCheckpoint,
            @Option(
                            names = "--generation",
                            paramLabel = "N",
                            description = "Continues after HISTORY_LOST, which names the generation.")
                    @Nullable
                    Long generation)
            throws IOException {
        if (interval != null && !follows) {
            throw new UsageException("--interval requires --follow");
        }
        BackupOptions options = new BackupOptions(
                keepCheckpoint,
                Objects.requireNonNullElse(generation, Generation.UNSPECIFIED),
                BackupOptions.DEFAULT.fileBytes(),
                findOwner(cluster.getTls()));
        try (ObjectStore store = stores.openStore(location);
                FencelogTransport transport = cluster.connectTransport()) {
            if (!follows) {
                return createSingleBackup(cluster, transport, store, options, output);
            }
            try (BackupSession session = new BackupSession(transport.getMetadata(), transport::call, store)) {
                Futures.await(new BackupFollower(
                                session.getSource(),
                                store,
                                options,
                                interval == null
                                        ? FollowOptions.DEFAULT
                                        : FollowOptions.DEFAULT.withInterval(interval.toMillis()),
                                session::createDelayedExecutor,
                                new FollowPrinter(output))
                        .start());
                return ExitCodes.SUCCESS;
            }
        }
    }

    private static int createSingleBackup(
            ClusterOptions cluster,
            FencelogTransport transport,
            ObjectStore store,
            BackupOptions options,
            Output output)
            throws IOException {
        try (OnlineBackup backup = new OnlineBackup(transport.getMetadata(), transport::call, store, options)) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> backup.cancel(cluster.timeout)));
            BackupProgress progress = backup.getProgress();
            BackupManifest manifest =
                    ProgressPrinter.runWithProgress(() -> describeProgress(progress), backup::awaitManifest);
            BackupDirectory directory = BackupDirectory.open(store);
            BackupSummary summary = BackupSummary.of(directory.readBackup(manifest.number()));
            BackupInventory inventory = new BackupInventory(directory);
            List<String> problems = addMissedRecords(inventory.getProblems(), inventory);
            output.printResult(
                    describeCopy(summary, progress)
                            .putPOJO("problems", problems)
                            .putPOJO("notes", inventory.getNotes()),
                    joinLines(List.of(formatCopy(summary, progress)), inventory.getNotes(), problems));
            return ExitCodes.of(problems.isEmpty());
        }
    }

    @Command(name = "list", description = "Lists the complete backups of a directory.")
    void listBackups(
            @Mixin StoreParameter location,
            @Mixin Output output,
            @Option(
                            names = "--last",
                            paramLabel = "N",
                            description =
                                    "Lists only the latest N backups and no size, which is fast in an old archive.")
                    @Nullable
                    Integer lastCount)
            throws IOException {
        if (lastCount != null && lastCount < 1) {
            throw new UsageException("--last=" + lastCount + " must be at least 1");
        }
        try (ObjectStore store = location.openStore()) {
            printBackups(
                    lastCount == null ? BackupDirectory.open(store) : BackupDirectory.openManifests(store),
                    lastCount,
                    output);
        }
    }

    private static void printBackups(BackupDirectory directory, @Nullable Integer lastCount, Output output)
            throws IOException {
        List<BackupSummary> summaries = new ArrayList<>();
        List<String> lines =
                new ArrayList<>(List.of(ROW.formatted("BACKUP", "TIME", "GENERATION", "RECORDS", "ARCHIVED")));
        List<Long> numbers = directory.getBackupNumbers();
        for (long number :
                numbers.subList(lastCount == null ? 0 : Math.max(0, numbers.size() - lastCount), numbers.size())) {
            BackupSummary summary = BackupSummary.of(directory.readBackup(number));
            summaries.add(summary);
            lines.add(ROW.formatted(
                    number,
                    summary.time(),
                    summary.generation(),
                    summary.recordCount(),
                    summary.archivedRecordCount()));
        }
        Map<String, Object> fields =
                new TreeMap<>(Map.of("backups", summaries, "consumer", directory.getConsumerName()));
        if (lastCount == null) {
            fields.put("bytes", directory.getTotalBytes());
            lines.add(
                    "%,d bytes in all; consumer=%s".formatted(directory.getTotalBytes(), directory.getConsumerName()));
        }
        output.printResult(fields, String.join("\n", lines));
    }

    @Command(
            name = "verify",
            description = "Checks every byte of a directory, reports what it lacks, and replays each backup in memory.")
    int verifyBackups(
            @Mixin StoreParameter location,
            @Mixin Output output,
            @Option(
                            names = "--state-machine-jar",
                            paramLabel = "FILE",
                            description = "The cluster's stateMachineJar, if it has one.")
                    @Nullable
                    Path stateMachineJar,
            @Option(names = "--shard", paramLabel = "S", description = "Verifies only this shard.") @Nullable
                    Integer shard,
            @Option(
                            names = "--skip-old-records",
                            description =
                                    "Checks the files of records that no kept backup restores only by their names.")
                    boolean skipsOldRecords)
            throws IOException {
        try (ObjectStore store = location.openStore()) {
            return verifyDirectory(BackupDirectory.openShard(store, shard), stateMachineJar, skipsOldRecords, output);
        }
    }

    private static int verifyDirectory(
            BackupDirectory directory, @Nullable Path stateMachineJar, boolean skipsOldRecords, Output output)
            throws IOException {
        BackupInventory inventory = new BackupInventory(directory);
        long totalBytes = directory.getTotalBytes() - (skipsOldRecords ? directory.getOldRecordBytes() : 0);
        AtomicLong verifiedBytes = new AtomicLong();
        List<String> damage = ProgressPrinter.runWithProgress(
                () -> "verified %,d of %,d MB"
                        .formatted(verifiedBytes.get() / BYTES_PER_MEGABYTE, totalBytes / BYTES_PER_MEGABYTE),
                () -> inventory.getBackups().isEmpty()
                        ? inventory.getProblems()
                        : BackupVerifier.findProblems(
                                inventory,
                                StateMachines.loadFactory(
                                        inventory
                                                .getBackups()
                                                .get(0)
                                                .getManifest()
                                                .metadata()
                                                .stateMachine(),
                                        stateMachineJar),
                                verifiedBytes::addAndGet,
                                !skipsOldRecords));
        List<String> problems = addMissedRecords(damage, inventory);
        int backupCount = directory.getBackupNumbers().size();
        output.printResult(
                Map.of(
                        "backupCount",
                        backupCount,
                        "bytes",
                        totalBytes,
                        "problems",
                        problems,
                        "notes",
                        inventory.getNotes()),
                joinLines(
                        problems.isEmpty()
                                ? List.of("No damage: backups=%d bytes=%d".formatted(backupCount, totalBytes))
                                : List.of(),
                        inventory.getNotes(),
                        problems));
        return ExitCodes.of(problems.isEmpty());
    }

    @Command(
            name = "read",
            description = "Prints the archived records of one shard as JSON Lines, trimmed ones included.")
    void readRecords(
            @Mixin StoreParameter location,
            @Mixin BackupNumberOption selection,
            @Mixin Output output,
            @Option(names = "--shard", paramLabel = "S", required = true, description = "The shard to read.") int shard,
            @Option(names = "--from", paramLabel = "OFFSET", description = "The first offset to print.")
                    long fromOffset,
            @Option(names = "--limit", paramLabel = "N", description = "The most records to print; by default, all.")
                    @Nullable
                    Long limit)
            throws IOException {
        try (ObjectStore store = location.openStore()) {
            printRecords(
                    selection.readBackup(store, shard),
                    shard,
                    fromOffset,
                    Objects.requireNonNullElse(limit, Long.MAX_VALUE),
                    output);
        }
    }

    private static void printRecords(Backup backup, int shard, long fromOffset, long maxRecords, Output output)
            throws IOException {
        RecordFormat format =
                new RecordFormat(backup.getManifest().metadata().stateMachine().equals(LedgerStateMachine.NAME));
        output.json = true;
        AtomicLong nextOffset = new AtomicLong(fromOffset);
        backup.readRecords(shard, fromOffset, maxRecords, records -> {
            if (records.isEmpty()) {
                return;
            }
            long expectedOffset =
                    nextOffset.getAndSet(records.get(records.size() - 1).offset() + 1);
            if (records.get(0).offset() > expectedOffset) {
                Output.printProgress(
                        "offsets %d through %d are not archived for this backup; see `backup verify`, and --backup for an earlier generation"
                                .formatted(expectedOffset, records.get(0).offset() - 1));
            }
            format.printRecords(output, records);
        });
    }

    @Command(
            name = "prune",
            description =
                    "Deletes old backups with their snapshots. It may run beside `create`, and keeps the latest backup.")
    void pruneBackups(
            @Mixin StoreParameter location,
            @Mixin Output output,
            @Option(
                            names = "--keep",
                            paramLabel = "DURATION",
                            required = true,
                            description = "Nothing younger is deleted; for example 12h or 1826d.")
                    Duration keep,
            @Option(
                            names = "--records",
                            description =
                                    "Also deletes the older records that the cluster has trimmed, of which this may be the only copy.")
                    boolean deletesRecords)
            throws IOException {
        try (ObjectStore store = location.openStore()) {
            BackupPruner.Result result =
                    BackupPruner.prune(store, System.currentTimeMillis() - keep.toMillis(), deletesRecords);
            output.printResult(
                    result,
                    "Pruned %,d backups and %,d records: %,d files of %,.1f MB. The first backup is now %d."
                            .formatted(
                                    result.backupCount(),
                                    result.recordCount(),
                                    result.fileCount(),
                                    (double) result.bytes() / BYTES_PER_MEGABYTE,
                                    result.firstBackup()));
        }
    }

    static ObjectNode describeCopy(BackupSummary summary, BackupProgress progress) {
        ObjectNode fields = JsonIntegers.MAPPER.valueToTree(summary);
        return fields.put("copiedRecordCount", progress.getCopiedRecordCount())
                .put("copiedBytes", progress.getCopiedBytes());
    }

    static String formatCopy(BackupSummary summary, BackupProgress progress) {
        return "Created " + summary + "; " + describeProgress(progress) + ".";
    }

    private static String findOwner(@Nullable TlsFiles tls) throws IOException {
        Caller caller = tls == null
                ? Caller.UNAUTHENTICATED
                : Caller.parseSubject(TlsContexts.load(tls).getSubject());
        return caller.role() == CallerRole.CONSUMER ? caller.identity() : BackupCheckpoints.NO_OWNER;
    }

    private static List<String> addMissedRecords(List<String> problems, BackupInventory inventory) {
        return Stream.concat(problems.stream(), inventory.getMissedRecords().stream())
                .toList();
    }

    private static String joinLines(List<String> summary, List<String> notes, List<String> problems) {
        return Stream.of(summary, notes, problems).flatMap(List::stream).collect(Collectors.joining("\n"));
    }

    private static String describeProgress(BackupProgress progress) {
        return "copied %,d of %,d new records and %,.1f MB"
                .formatted(
                        progress.getCopiedRecordCount(),
                        progress.getExpectedRecordCount(),
                        (double) progress.getCopiedBytes() / BYTES_PER_MEGABYTE);
    }
}
