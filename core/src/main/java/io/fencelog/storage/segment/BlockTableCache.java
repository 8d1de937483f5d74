package io.fencelog.storage.segment;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** The block tables of one replica's segments in which retention and trims end. Event loop only. */
final class BlockTableCache {
    private static final int MAX_TABLES = 2;

    private final SegmentResources resources;
    private final HistoryReader reader;
    private final Map<Segment, BlockTable> tablesBySegment = new LinkedHashMap<>(MAX_TABLES + 1, 1, true);
    private boolean isLoading;

    BlockTableCache(SegmentResources resources, HistoryReader reader) {
        this.resources = resources;
        this.reader = reader;
    }

    /** Returns nothing while the table of {@code segment} is being read. */
    Optional<BlockTable> findTable(Segment segment) {
        Segment.OpenState open = segment.open();
        BlockTable table = open == null ? tablesBySegment.get(segment) : open.blocks();
        if (table == null && !isLoading) {
            isLoading = true;
            reader.readBlockTable(segment, loaded -> {
                isLoading = false;
                loaded.ifPresent(found -> addTable(segment, found));
            });
        }
        return Optional.ofNullable(table);
    }

    private void addTable(Segment segment, BlockTable table) {
        tablesBySegment.put(segment, table);
        if (tablesBySegment.size() > MAX_TABLES) {
            tablesBySegment.remove(tablesBySegment.keySet().iterator().next());
        }
        resources.isPlanStale = true;
    }
}
