package io.fencelog.server.security;

import io.fencelog.protocol.transport.RevocationSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's revocations in its data directory, so that a restart with an older list loses none. One thread uses it at a time. */
public final class RevocationStore {
    public static final String FILE_NAME = "revocations.txt";

    private static final Logger LOG = LoggerFactory.getLogger(RevocationStore.class);

    private final Path file;
    private final RevocationSet revocations;
    private int storedCount;

    /** Adds the stored entries to {@code revocations}, which is empty. */
    public RevocationStore(Path dataDirectory, RevocationSet revocations) throws IOException {
        file = dataDirectory.resolve(FILE_NAME);
        this.revocations = revocations;
        if (!Files.notExists(file)) {
            try {
                revocations.addEntries(Files.readAllLines(file));
            } catch (IOException | IllegalArgumentException e) {
                throw new IOException(
                        "cannot read %s: %s; delete it, and the node takes the revocations from tls.crl and its peers"
                                .formatted(file, e.getMessage()),
                        e);
            }
        }
        storedCount = revocations.getVersion().getCount();
    }

    /** A failure is only logged, because a node must run on a full disk. The next call tries again. */
    public void saveEntries() {
        if (revocations.getVersion().getCount() > storedCount) {
            List<String> entries = revocations.getEntries();
            try {
                DurableFiles.replaceFile(file, String.join("\n", entries) + "\n", "rw-------");
                storedCount = entries.size();
            } catch (IOException e) {
                LOG.warn("cannot write {}: {}", file, e.toString());
            }
        }
    }
}
