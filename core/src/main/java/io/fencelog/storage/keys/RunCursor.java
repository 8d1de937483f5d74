package io.fencelog.storage.keys;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads the entries of a run in order, one group at a time. Damage withdraws the run. Blocks; for one thread at a time. */
final class RunCursor {
    private final EntryPage page = new EntryPage();

    /** Holds the current entry at {@link #index}. */
    final byte[] entries = page.entries;

    int index;

    private final FileSource source;
    private final RunSet runs;
    private final KeyRun run;
    private ByteBuffer pages = ByteBuffer.allocate(0);
    private int nextGroup;
    private int nextPageIndex;
    private int nextIndex;

    RunCursor(FileSource source, RunSet runs, KeyRun run) {
        this.source = source;
        this.runs = runs;
        this.run = run;
    }

    /** Moves to the first or next entry, and returns false if there is none. */
    boolean advance() throws IOException {
        if (nextIndex == page.length) {
            if (nextPageIndex == pages.limit() && !readNextGroup()) {
                return false;
            }
            page.loadPage(run.footer, pages, nextPageIndex);
            nextIndex = 0;
            nextPageIndex += Disk.PAGE_BYTES;
        }
        index = nextIndex;
        nextIndex += getLength();
        return true;
    }

    int getLength() {
        return KeyEntries.getLength(entries, index);
    }

    private boolean readNextGroup() throws IOException {
        if (nextGroup == run.footer.groupCount()) {
            return false;
        }
        try (DiskFile file = FileBytes.openExisting(source, run.name)) {
            GroupTable.Group group = run.groups.readGroup(file, nextGroup++);
            int length = group.entryPageCount() * Disk.PAGE_BYTES;
            if (length > pages.capacity()) {
                pages = LittleEndian.wrap(new byte[length]);
            }
            RunPages.readPages(
                    file, run.name.getFileId(), group.firstPage(), pages.clear().limit(length));
        } catch (DamagedFileException e) {
            runs.reportDamage(run, e);
            throw e;
        }
        nextPageIndex = 0;
        return true;
    }
}
