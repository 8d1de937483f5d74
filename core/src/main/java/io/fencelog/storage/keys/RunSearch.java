package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyTimes;
import io.fencelog.storage.file.DamagedFileException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The reads of one lookup: a page of the disk filter, and then the runs that no filter excludes. */
final class RunSearch {
    private final SearchView view;
    private final byte[] id;
    private final long horizonMillis;
    private final KeyLookup.Listener listener;
    private final int tag;
    private KeyLookup answer;

    /** {@code listener} receives {@code fallback} if every page that the search needs is intact, and none has the key. Event loop only. */
    RunSearch(SearchView view, byte[] id, KeyLookup fallback, KeyLookup.Listener listener, int tag) {
        this.view = view;
        this.id = id;
        this.listener = listener;
        this.tag = tag;
        horizonMillis = view.owner.horizonMillis;
        answer = fallback;
    }

    /** Loads the block of the memory filter, and returns an arbitrary number. */
    int prefetchBlock() {
        return view.prefetchBlock(KeyEntries.getHighBits(id, 0));
    }

    /** Searches the newest run first, so the highest ordinal of a key decides. {@code page} is a buffer of one page. Blocks. */
    void findAnswer(SearchFiles files, ByteBuffer page) throws IOException {
        boolean passesMemoryFilter = view.passesMemoryFilter(id);
        int tagMask = testDiskFilter(files, page);
        if (tagMask == 0 && !passesMemoryFilter && !view.hasUncoveredRuns) {
            return;
        }
        for (SearchView.Target target : view.targets) {
            KeyRun run = target.run();
            if (!view.isCandidate(target, KeyEntries.getTimeMillis(id, 0), passesMemoryFilter, tagMask)
                    || !run.groups.reachesId(id)) {
                continue;
            }
            try {
                KeyLookup.Settled verdict = files.readFile(run.name, file -> run.findVerdict(file, id, page));
                if (verdict != null && !verdict.isExpired(horizonMillis)) {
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
        listener.onLookup(tag, answer);
    }

    /** Returns the tags of the runs that may have the key. A damaged filter excludes nothing. */
    private int testDiskFilter(SearchFiles files, ByteBuffer page) throws IOException {
        DiskFilter filter = view.diskFilter;
        if (filter == null || KeyEntries.getTimeMillis(id, 0) != KeyTimes.NO_TIME) {
            return filter == null ? 0 : FilterPage.ALL_TAGS;
        }
        try {
            return filter.findTags(files.getOpenFile(filter.name()), id, page);
        } catch (DamagedFileException e) {
            view.owner.filters.reportDamage(filter, e);
            return FilterPage.ALL_TAGS;
        }
    }
}
