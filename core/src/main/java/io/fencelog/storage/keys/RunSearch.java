package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyId;
import io.fencelog.storage.file.DamagedFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** The reads of one lookup: a page of the disk filter, and then the runs that no filter excludes. */
final class RunSearch {
    private final SearchView view;
    private final KeyId id;
    private final boolean passesMemoryFilter;
    private final Consumer<KeyLookup> callback;
    private KeyLookup answer;

    RunSearch(SearchView view, KeyId id, boolean passesMemoryFilter, KeyLookup fallback, Consumer<KeyLookup> callback) {
        this.view = view;
        this.id = id;
        this.passesMemoryFilter = passesMemoryFilter;
        this.callback = callback;
        answer = fallback;
    }

    /** Searches the newest run first, so the highest ordinal of a key decides. {@code page} is a buffer of one page. Blocks. */
    void findAnswer(SearchFiles files, ByteBuffer page) throws IOException {
        boolean passesDiskFilter = testDiskFilter(files, page);
        if (!passesDiskFilter && !passesMemoryFilter && !view.hasUncoveredRuns) {
            return;
        }
        byte[] encodedId = KeyEntries.encodeId(id);
        for (SearchView.Target target : view.targets) {
            KeyRun run = target.run();
            if (!view.isCandidate(target, id.timeMillis(), passesMemoryFilter, passesDiskFilter)
                    || !run.groups.reachesId(encodedId)) {
                continue;
            }
            try {
                KeyLookup.Settled verdict = files.readFile(run.name, file -> run.findVerdict(file, encodedId, page));
                if (verdict != null) {
                    answer = verdict;
                    return;
                }
            } catch (DamagedFileException e) {
                view.owner.reportDamage(run, e);
                answer = KeyLookup.Missing.UNKNOWN;
            }
        }
    }

    /** Event loop only. */
    void runCallback() {
        callback.accept(answer);
    }

    /** A damaged filter excludes nothing. */
    private boolean testDiskFilter(SearchFiles files, ByteBuffer page) throws IOException {
        DiskFilter filter = view.diskFilter;
        if (filter == null || id.hasTime()) {
            return filter != null;
        }
        try {
            return filter.mayContain(files.getOpenFile(filter.name()), id, page);
        } catch (DamagedFileException e) {
            view.owner.filters.reportDamage(filter, e);
            return true;
        }
    }
}
