package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyCursor;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes the run of an abandoned range, with the entries in the intact pages of a damaged run. Each step copies one group. */
final class RunSalvage implements RunJob.Step {
    private final StorageContext context;
    private final FileName damagedName;
    private final KeyCursor range;
    private final long maxFileBytes;
    private @Nullable KeyRun source;
    private int nextGroup;

    /** The run stays empty if the damaged one exceeds {@code maxFileBytes}, or if its footer or group table is damaged. */
    RunSalvage(StorageContext context, FileName damagedName, KeyCursor range, long maxFileBytes) {
        this.context = context;
        this.damagedName = damagedName;
        this.range = range;
        this.maxFileBytes = maxFileBytes;
    }

    @Override
    public boolean addEntries(RunWriter writer) throws IOException {
        writer.markAbandonedKeys();
        KeyRun run = source == null ? loadSource() : source;
        if (run == null || run.getFileBytes() > maxFileBytes || nextGroup == run.footer.groupCount()) {
            return true;
        }
        source = run;
        writer.raiseHorizon(run.footer.horizonMillis());
        byte[] entries = run.readIntactEntries(context.disk, nextGroup++);
        for (int index = 0; index < entries.length; index += KeyEntries.getLength(entries, index)) {
            long ordinal = KeyEntries.getOrdinal(entries, index);
            if (ordinal >= range.fromOrdinal() && ordinal < range.endOrdinal()) {
                writer.addEntry(entries, index);
            }
        }
        return false;
    }

    private @Nullable KeyRun loadSource() throws IOException {
        try {
            return KeyRun.load(context.disk, context.header, damagedName);
        } catch (DamagedFileException e) {
            return null;
        }
    }
}
