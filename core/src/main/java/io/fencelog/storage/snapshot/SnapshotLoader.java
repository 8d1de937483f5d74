package io.fencelog.storage.snapshot;

import io.fencelog.raft.LogBase;
import java.io.IOException;
import java.io.InputStream;

/** Reads the state in a snapshot whose checksum has been verified. */
@FunctionalInterface
public interface SnapshotLoader {
    void load(LogBase base, InputStream state) throws IOException;
}
