package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.SessionId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entries that applied a range of one session's sequences. It bisects the segments by their session tables;
 * a segment without the session excludes neither half. Once the matches fill a page, the range ends with the last of them.
 */
final class SequenceSearch {
    static final int PAGE_BYTES = 1 << 20;

    private final HistoryView view;
    private final byte[] clientId;
    private final long epoch;
    private final long sessionHash;
    private final NavigableMap<Long, Match> matchesByIndex = new TreeMap<>();

    /** Only the segments from {@code firstCandidate} through {@code lastCandidate} can hold a match. */
    private int firstCandidate;

    private int lastCandidate;
    private int missingCount;
    private SequenceTable.Range target;
    private long matchedBytes;

    private record Match(AppliedEntry entry, long lastSequence) {}

    SequenceSearch(HistoryView view, SessionId session, long firstSequence, int count) {
        this.view = view;
        clientId = session.clientId().getBytes(StandardCharsets.US_ASCII);
        epoch = session.epoch();
        sessionHash = SequenceRows.hashSession(clientId, 0, clientId.length, epoch);
        target = new SequenceTable.Range(firstSequence, firstSequence + count - 1);
        lastCandidate = view.segments().size() - 1;
        missingCount = count;
    }

    List<AppliedEntry> findEntries() throws IOException {
        for (MemoryBlock block : view.unwritten()) {
            IndexRows rows = block.sequenceRows();
            SequenceTable.Range range = new SequenceTable(rows).findRange(sessionHash, 0, rows.getRowCount());
            if (range != null && range.overlaps(target)) {
                block.decodeEntries().forEach(this::addIfMatching);
            }
        }
        searchSegments(0, lastCandidate);
        return matchesByIndex.values().stream().map(Match::entry).toList();
    }

    private void searchSegments(int fromPosition, int toPosition) throws IOException {
        int low = Math.max(fromPosition, firstCandidate);
        int high = Math.min(toPosition, lastCandidate);
        if (low > high || missingCount <= 0) {
            return;
        }
        int middle = (low + high + 1) >>> 1;
        view.readSegment(view.segments().get(middle), this::searchSegment).ifPresent(range -> {
            if (range.first() <= target.first()) {
                firstCandidate = middle;
            }
            if (range.last() >= target.last()) {
                lastCandidate = middle;
            }
        });
        searchSegments(middle + 1, high);
        searchSegments(low, middle - 1);
    }

    /** Collects the matches in one segment, and returns the session's sequences in it. */
    private Optional<SequenceTable.Range> searchSegment(SegmentReader reader) throws IOException {
        SequenceTable sessions = reader.readSessions();
        SequenceTable.Range segmentRange =
                sessions.findRange(sessionHash, 0, sessions.rows().getRowCount());
        if (segmentRange != null && segmentRange.overlaps(target)) {
            BlockTable blocks = reader.readBlockTable();
            SequenceTable sequences = reader.readSequences();
            for (int block = blocks.firstBlock(); block < blocks.getBlockCount() && missingCount > 0; block++) {
                SequenceTable.Range range = sequences.findRange(
                        sessionHash, blocks.getFirstSequenceRow(block), blocks.getFirstSequenceRow(block + 1));
                if (range != null && range.overlaps(target)) {
                    searchEntries(reader, reader.readStoredEntries(blocks, block), range);
                }
            }
        }
        // The tables also cover entries that were cut off, whose sequences a later segment may have applied.
        return segmentRange == null || reader.hasSkippedEntries() ? Optional.empty() : Optional.of(segmentRange);
    }

    /**
     * Searches entries that applied the session's sequences in {@code range}. A referenced entry costs a disk read, so the
     * search starts where the target would be if those sequences were evenly spread, and moves outward to the first of them.
     */
    private void searchEntries(SegmentReader reader, List<EntryBlocks.StoredEntry> entries, SequenceTable.Range range)
            throws IOException {
        if (range.first() > range.last() || !range.overlaps(target)) {
            return;
        }
        long firstRank = Math.max(range.first(), target.first()) - range.first();
        long lastRank = Math.min(range.last(), target.last()) - range.first();
        double fraction = (firstRank / 2.0 + lastRank / 2.0 + 1) / (range.last() - range.first() + 2.0);
        int start = (int) (fraction * entries.size());
        int end = start;
        while (end - start < entries.size()) {
            boolean isForward = start == 0 || (end < entries.size() && (end - start) % 2 == 0);
            SequenceTable.Range found = addIfMatching(reader.loadEntry(entries.get(isForward ? end++ : --start)));
            if (found != null) {
                searchEntries(
                        reader, entries.subList(0, start), new SequenceTable.Range(range.first(), found.first() - 1));
                if (found.last() < range.last()) {
                    searchEntries(
                            reader,
                            entries.subList(end, entries.size()),
                            new SequenceTable.Range(found.last() + 1, range.last()));
                }
                return;
            }
        }
    }

    /** Keeps the shortest prefix of the matches that fills a page. */
    private void limitMatches() {
        while (matchedBytes >= PAGE_BYTES) {
            Match last = matchesByIndex.lastEntry().getValue();
            int lastBytes = EntryBlocks.getEncodedBytes(last.entry());
            if (matchedBytes - lastBytes < PAGE_BYTES) {
                target = new SequenceTable.Range(target.first(), Math.min(target.last(), last.lastSequence()));
                return;
            }
            matchesByIndex.pollLastEntry();
            matchedBytes -= lastBytes;
        }
    }

    /** Returns the session's sequences that {@code applied} holds, or null. */
    private SequenceTable.@Nullable Range addIfMatching(AppliedEntry applied) {
        int matchCount = 0;
        long firstSequence = Long.MAX_VALUE;
        long lastSequence = 0;
        AppliedRecordCursor cursor = new AppliedRecordCursor(applied);
        while (cursor.next()) {
            RecordBatch batch = cursor.getBatch();
            int start = batch.getClientIdIndex();
            if (batch.getEpoch() == epoch
                    && Arrays.equals(
                            batch.getArray(), start, start + batch.getClientIdLength(), clientId, 0, clientId.length)) {
                lastSequence = batch.getSequence();
                firstSequence = Math.min(firstSequence, lastSequence);
                if (lastSequence >= target.first() && lastSequence <= target.last()) {
                    matchCount++;
                }
            }
        }
        if (matchCount > 0 && matchesByIndex.put(applied.entry().index(), new Match(applied, lastSequence)) == null) {
            matchedBytes += EntryBlocks.getEncodedBytes(applied);
            limitMatches();
            missingCount -= matchCount;
        }
        return lastSequence == 0 ? null : new SequenceTable.Range(firstSequence, lastSequence);
    }
}
