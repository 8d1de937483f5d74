package io.fencelog.server;

import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Refuses data directories in memory, where an fsync succeeds and saves nothing. */
public final class FileSystemCheck {
    private static final Set<String> VOLATILE_TYPES = Set.of("tmpfs", "ramfs", "devtmpfs");

    private FileSystemCheck() {}

    /** Accepts any directory of a test cluster, which is one with {@link ClusterConfig#faultInjection}. */
    public static void checkDurable(ClusterConfig config, NodeConfig node) throws IOException {
        if (config.faultInjection()) {
            return;
        }
        String type = Files.getFileStore(
                        findExistingAncestor(node.dataDirectory().toAbsolutePath()))
                .type();
        if (VOLATILE_TYPES.contains(type)) {
            throw new IOException(
                    "dataDirectory=%s of node %d is on %s, which loses acknowledged writes at a reboot; use a directory on a disk"
                            .formatted(node.dataDirectory(), node.id(), type));
        }
    }

    private static Path findExistingAncestor(Path path) {
        Path parent = path.getParent();
        return parent == null || Files.exists(path) ? path : findExistingAncestor(parent);
    }
}
