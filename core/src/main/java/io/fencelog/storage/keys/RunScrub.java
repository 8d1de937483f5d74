package io.fencelog.storage.keys;

import io.fencelog.storage.file.StorageContext;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Verifies the runs of one replica on the device, one group per step and in order of their file IDs. Event loop only. */
final class RunScrub {
    private final StorageContext context;
    private final RunSet runs;
    private long fileId;
    private int nextGroup;

    /** Runs that are created during a pass wait for the next one, or the pass of a busy shard would never end. */
    private long lastFileId;

    RunScrub(StorageContext context, RunSet runs) {
        this.context = context;
        this.runs = runs;
    }

    /** {@code callback} receives true when a pass is complete. */
    void verifyNext(Consumer<Boolean> callback) {
        NavigableMap<Long, KeyRun> runsById = new TreeMap<>();
        runs.getRuns().forEach(run -> runsById.put(run.name.getFileId(), run));
        if (fileId == 0 && !runsById.isEmpty()) {
            lastFileId = runsById.lastKey();
        }
        Map.Entry<Long, KeyRun> next = runsById.headMap(lastFileId, true).ceilingEntry(fileId);
        if (next == null) {
            fileId = 0;
            callback.accept(true);
            return;
        }
        KeyRun run = next.getValue();
        int group = next.getKey() == fileId ? nextGroup : 0;
        boolean isLast = group + 1 >= run.footer.groupCount();
        fileId = next.getKey() + (isLast ? 1 : 0);
        nextGroup = isLast ? 0 : group + 1;
        runs.readRun(
                run,
                () -> {
                    if (group < run.footer.groupCount()) {
                        run.verifyGroup(context.uncachedFiles, group);
                    }
                    return isLast ? KeyRun.load(context.uncachedFiles, context.header, run.name) : run;
                },
                verified -> callback.accept(false));
    }
}
