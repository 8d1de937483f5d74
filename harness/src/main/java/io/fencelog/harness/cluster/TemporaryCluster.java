package io.fencelog.harness.cluster;

import io.fencelog.server.ClusterRestorer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/** A running cluster in a temporary directory. Closing it, or the exit of this JVM, kills it and deletes its data. */
public final class TemporaryCluster implements AutoCloseable {
    private final Path directory;
    private final Thread shutdownHook = new Thread(this::deleteCluster, "cluster-cleanup");

    /** Creates the empty directory below {@code parentDirectory}. */
    public TemporaryCluster(Path parentDirectory) throws IOException {
        directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "fencelog-");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Formats and starts the cluster, and returns when every shard serves. */
    public LocalCluster start(ClusterSpec spec) throws IOException {
        return start(spec, null);
    }

    /** With a {@code restorer}, the cluster continues from its backup. */
    public LocalCluster start(ClusterSpec spec, @Nullable ClusterRestorer restorer) throws IOException {
        LocalCluster cluster = formatCluster(spec, restorer);
        cluster.startAll();
        return cluster;
    }

    /** Copies the logs of all processes to a directory that stays, and returns it, unless the cluster is deleted already. */
    public synchronized Optional<Path> saveLogs() throws IOException {
        if (!Files.exists(directory)) {
            return Optional.empty();
        }
        Path logDirectory = Files.createDirectory(directory.resolveSibling(directory.getFileName() + "-logs"));
        try (Stream<Path> children = Files.list(directory)) {
            for (Path child : children.toList()) {
                Path logFile = new BackgroundJvm(child).getLogFile();
                if (Files.exists(logFile)) {
                    Files.copy(logFile, logDirectory.resolve(child.getFileName() + ".log"));
                }
            }
        }
        return Optional.of(logDirectory);
    }

    @Override
    public void close() {
        deleteCluster();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException expected) {
            // The JVM is exiting, and the hook finds nothing left to delete.
        }
    }

    private synchronized LocalCluster formatCluster(ClusterSpec spec, @Nullable ClusterRestorer restorer)
            throws IOException {
        return LocalCluster.create(directory.toRealPath(), spec, restorer);
    }

    private synchronized void deleteCluster() {
        try {
            if (LocalCluster.exists(directory)) {
                LocalCluster.open(directory).destroy();
            } else if (Files.exists(directory)) {
                FileUtils.deleteDirectory(directory.toFile());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete the cluster in " + directory + ": " + e, e);
        }
    }
}
