package io.fencelog.storage.wal;

import io.fencelog.storage.file.ArchivedEntry;
import io.fencelog.storage.file.FileName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes over archives: the files that the log uses under heavy load, and that it never overwrites or deletes, so that
 * segments can refer to the entries in them. The event loop calls every method.
 */
public interface ArchiveOwner {
    /** Returns whether there is enough free space for another archive. */
    boolean canAddArchive();

    /** Returns an archive whose contents are no longer needed, or null. The caller then owns the file. */
    @Nullable
    FileName takeReusableArchive();

    /** Precedes the report that the writes of {@code entries} are durable. */
    void onEntriesArchived(List<ArchivedEntry> entries);

    /** Recovery of the log no longer needs the archive, and no later {@link ArchivedEntry} names it. */
    void onArchiveReleased(long archiveId);
}
