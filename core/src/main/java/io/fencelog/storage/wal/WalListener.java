package io.fencelog.storage.wal;

import io.fencelog.storage.file.EntryLocation;
import io.fencelog.storage.file.FileName;

/** Takes over the entries and files of the log. The event loop calls it. */
public interface WalListener {
    /** A segment may refer to {@code location}. Precedes the report that the entry is durable. */
    void onEntryLocated(EntryLocation location);

    /** Recovery no longer needs the file, and no later location names it. */
    void onFileReleased(FileName name);
}
