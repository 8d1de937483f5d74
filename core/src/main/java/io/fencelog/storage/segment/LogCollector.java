package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** Collects consecutive entries from {@code firstIndex} on. The first does not count toward {@code maxBytes}. */
final class LogCollector {
    private final long firstIndex;

    private final List<LogEntry> entries = new ArrayList<>();
    private long remainingBytes;

    LogCollector(long firstIndex, int maxBytes) {
        this.firstIndex = firstIndex;

        remainingBytes = maxBytes;
    }

    /** Takes {@code candidates} in log order, and returns whether later ones are needed. */
    boolean addAll(List<AppliedEntry> candidates) {
        for (AppliedEntry applied : candidates) {
            long index = applied.entry().index();
            long nextIndex = firstIndex + entries.size();
            if (remainingBytes <= 0 || index > nextIndex) {
                return false;
            }
            if (index == nextIndex) {
                remainingBytes -= entries.isEmpty() ? 0 : EntryBlocks.getEncodedBytes(applied);
                entries.add(applied.entry());
            }
        }
        return remainingBytes > 0;
    }

    List<LogEntry> getEntries() {
        return entries;
    }
}
