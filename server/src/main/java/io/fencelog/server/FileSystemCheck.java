package io.fencelog.server;

import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.storage.disk.LinuxFiles;
import io.fencelog.storage.disk.LocalDisk;
import io.fencelog.storage.file.FileName;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Refuses data directories in memory, where an fsync succeeds and saves nothing, and those that cannot show a copy. */
public final class FileSystemCheck {
    private static final Map<Long, String> VOLATILE_NAMES_BY_TYPE = Map.of(0x01021994L, "tmpfs", 0x858458F6L, "ramfs");
    private static final long OVERLAY_TYPE = 0x794C7630L;

    private FileSystemCheck() {}

    /** A test cluster, which is one with {@link ClusterConfig#faultInjection}, may be in memory. */
    public static void checkDataDirectory(ClusterConfig config, NodeConfig node) throws IOException {
        LinuxFiles.loadLibrary();
        Path existing = findExistingAncestor(node.dataDirectory().toAbsolutePath());
        String volatileName = config.faultInjection() ? null : findVolatileName(existing);
        if (volatileName != null) {
            throw new IOException(
                    "dataDirectory=%s of node %d is on %s, which loses acknowledged writes at a reboot; use a directory on a disk"
                            .formatted(node.dataDirectory(), node.id(), volatileName));
        }
        LinuxFiles.readInodeStatus(existing).checkBirthTime(node.dataDirectory().toString());
        if (Files.isDirectory(node.dataDirectory()) && LinuxFiles.readFileSystemType(existing) == OVERLAY_TYPE) {
            copyUpMarkers(existing);
        }
    }

    /** Every container of an image starts from the same lower layer, so that is a copy. Its marker shows this once it is copied up. */
    private static void copyUpMarkers(Path directory) throws IOException {
        for (FileName name : FileName.listFiles(new LocalDisk(directory))) {
            if (name.kind() == FileName.Kind.MARKER) {
                FileChannel.open(directory.resolve(name.toString()), StandardOpenOption.WRITE)
                        .close();
            }
        }
    }

    /** An overlay hides the type of its upper layer, whose path a container cannot reach. A node must start on a full one too. */
    private static @Nullable String findVolatileName(Path directory) throws IOException {
        long type = LinuxFiles.readFileSystemType(directory);
        LocalDisk disk = new LocalDisk(directory);
        return type == OVERLAY_TYPE && disk.getFreeBytes() > 0 && disk.isDirectWriteCached()
                ? "an overlay on tmpfs"
                : VOLATILE_NAMES_BY_TYPE.get(type);
    }

    private static Path findExistingAncestor(Path path) {
        Path parent = path.getParent();
        return parent == null || Files.isDirectory(path) ? path : findExistingAncestor(parent);
    }
}
