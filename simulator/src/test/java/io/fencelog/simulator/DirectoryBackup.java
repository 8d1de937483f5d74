package io.fencelog.simulator;

import io.fencelog.storage.DirectoryInspector;
import io.fencelog.storage.DirectoryReport;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.disk.RestoreTool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files of one node at one moment.
 *
 * @param process the process that was running then
 * @param replacementCount how often the node's files had been replaced or restored by then
 */
record DirectoryBackup(
        SimulatedNode node, MemoryDisk files, @Nullable NodeProcess process, int replacementCount) {
    static DirectoryBackup take(SimulatedNode node) {
        return new DirectoryBackup(
                node, node.disk.getFiles().copy(true), node.getProcess(), node.disk.getReplacementCount());
    }

    /** Returns whether a restore must leave evidence: the node has started or has renamed its marker file since. */
    boolean isRestoreEvident() {
        return (node.isRunning() && node.getProcess() != process)
                || !listMarkers(files).equals(listMarkers(node.disk.getFiles()));
    }

    /** Kills the node and writes the files over its directory. Exactly the backup's logs must result. */
    void restoreOverDirectory(RestoreTool tool) {
        Trace.LOG.info("restoring node={} with {}", node.id, tool);
        boolean isExact = replacementCount == node.disk.getReplacementCount();
        node.crash(SimulatedNode.CrashMode.KILL);
        tool.restore(files, node.disk.getFiles());
        node.disk.replaceFiles(node.disk.getFiles().copy(true));
        if (isExact && !listMarkers(files).isEmpty()) {
            checkSameLogs(inspectFiles(files), inspectFiles(node.disk.getFiles()));
        }
    }

    private void checkSameLogs(DirectoryReport expected, DirectoryReport restored) {
        if (expected.damage().isEmpty() && !describeLogs(restored).equals(describeLogs(expected))) {
            throw new Violation(
                    "restore-excludes-newer-files",
                    "node=%d has %s; expected %s".formatted(node.id, describeLogs(restored), describeLogs(expected)));
        }
    }

    private static List<String> describeLogs(DirectoryReport report) {
        return report.shards().stream()
                .map(shard -> "shard=%d, term=%d, lastIndex=%d, lastSegmentIndex=%d"
                        .formatted(
                                shard.shard(),
                                shard.term(),
                                shard.lastIndex(),
                                shard.history().findLastConsecutiveIndex(shard.snapshotIndex())))
                .toList();
    }

    private static DirectoryReport inspectFiles(MemoryDisk disk) {
        try {
            return DirectoryInspector.inspectDirectory(disk);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> listMarkers(MemoryDisk disk) {
        return disk.listFiles().stream()
                .filter(name -> name.startsWith("marker"))
                .toList();
    }
}
