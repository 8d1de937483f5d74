package io.fencelog.cli;

import io.fencelog.replica.state.SnapshotRequirements;
import io.fencelog.storage.DirectoryInspector;
import io.fencelog.storage.DirectoryReport;
import io.fencelog.storage.LostHistoryFile;
import io.fencelog.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "inspect",
        description =
                "Verifies every checksum in a stopped node's data directory and lists its replicas, or prints a lost-history file. Changes nothing; exits 1 if the directory has damage or lost history.",
        footer = "%nExample: fencelog inspect fencelog-data/node-1/data")
final class InspectCommand implements Callable<Integer> {
    private static final String ROW_FORMAT = "%5s %-6s %6s %12s %12s %8s %14s %12s  %s";

    @Parameters(paramLabel = "PATH", description = "The data directory of one node, or a lost-history file.")
    Path path;

    @Option(names = "--ledger", description = "Decode lost records as those of the ledger state machine.")
    boolean ledger;

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() throws IOException {
        LostHistoryPrinter printer = new LostHistoryPrinter(output, new RecordFormat(ledger));
        Optional<LostHistoryFile> lostFile = LostHistoryFile.parseName(String.valueOf(path.getFileName()));
        if (lostFile.isPresent()) {
            printer.printFile(new LocalDisk(path.resolveSibling(".")), lostFile.orElseThrow());
            return ExitCodes.SUCCESS;
        }
        LocalDisk disk = new LocalDisk(path);
        DirectoryReport report = DirectoryInspector.inspectDirectory(disk, SnapshotRequirements::new);
        List<String> lines = new ArrayList<>();
        lines.add("cluster %s, node %d, format version %d, %d WAL bytes"
                .formatted(report.clusterId(), report.nodeId(), report.formatVersion(), report.walBytes()));
        lines.add(ROW_FORMAT.formatted(
                "SHARD",
                "TRUST",
                "TERM",
                "SNAPSHOT",
                "LAST INDEX",
                "SEGMENTS",
                "BYTES",
                "KEYS",
                "OFFSETS IN SEGMENTS"));
        report.shards().forEach(shard -> lines.add(formatShard(shard)));
        report.damage().forEach(description -> lines.add("damage: " + description));
        report.preservedFiles().forEach(name -> lines.add("may hold lost records or keys: " + name));
        if (report.damage().isEmpty()) {
            lines.add("No damage found.");
        }
        output.printResult(report, String.join("\n", lines));
        if (!output.json) {
            for (LostHistoryFile file : report.lostHistory()) {
                System.out.println("lost history in " + file.getName() + ":");
                printer.printFile(disk, file);
            }
        }
        return ExitCodes.of(report.damage().isEmpty()
                && report.lostHistory().isEmpty()
                && report.preservedFiles().isEmpty());
    }

    private static String formatShard(DirectoryReport.Shard shard) {
        String offsets = shard.history().ranges().stream()
                .map(range -> "[" + range.firstOffset() + ", " + range.endOffset() + ")")
                .collect(Collectors.joining(" "));
        return ROW_FORMAT.formatted(
                shard.shard(),
                shard.trust(),
                shard.term(),
                shard.snapshotIndex(),
                shard.lastIndex(),
                shard.history().segmentCount(),
                shard.history().bytes(),
                shard.keyCount(),
                offsets);
    }
}
