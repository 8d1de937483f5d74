package io.fencelog.server.security;

import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.protocol.transport.TlsFiles;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records in the data directory that the node has used a revocation list. Otherwise a start without that file would accept
 * the revoked certificates again. One thread uses it at a time.
 */
public final class CrlRequirement {
    public static final String FILE_NAME = "crl.required";

    private static final Logger LOG = LoggerFactory.getLogger(CrlRequirement.class);

    private final Disk disk;
    private boolean isRecorded;

    public CrlRequirement(Path dataDirectory) {
        disk = new LocalDisk(dataDirectory);
        isRecorded = Files.exists(dataDirectory.resolve(FILE_NAME));
    }

    /** Fails if the node has used a revocation list, and {@code files} has none. */
    public void checkFile(TlsFiles files) throws IOException {
        if (isRecorded && !Files.exists(files.crl())) {
            throw new IOException(
                    "tls.crl=%s is missing, and this node has used a revocation list; put it back, or delete %s in dataDirectory=%s to accept the revoked certificates again"
                            .formatted(files.crl(), FILE_NAME, disk));
        }
    }

    /** A failure is only logged, because a node must start on a full disk. The next call tries again. */
    public void recordUse(TlsContexts tls) {
        if (!isRecorded && tls.hasCrl()) {
            try (DiskFile file = disk.open(FILE_NAME, Disk.Mode.WRITE)) {
                file.syncMetadata();
                disk.syncDirectory();
                isRecorded = true;
            } catch (IOException e) {
                LOG.warn("cannot create {} in dataDirectory={}: {}", FILE_NAME, disk, e.toString());
            }
        }
    }
}
