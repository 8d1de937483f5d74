package io.fencelog.storage.segment;

import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.file.DiskWork;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The segments of a replica that was reset, as far as a leader's log has matched them. Event loop only. */
public final class SharedPrefix {
    private final SegmentResources resources;
    private final ReplicaId replica;
    private final List<Segment> segments;
    private final long lastIndex;

    SharedPrefix(SegmentResources resources, ReplicaId replica, List<Segment> segments, long lastIndex) {
        this.resources = resources;
        this.replica = replica;
        this.segments = segments.stream()
                .filter(segment -> segment.open() == null && segment.extent().firstIndex() <= lastIndex)
                .toList();
        this.lastIndex = lastIndex;
    }

    /**
     * {@code callback} receives a chunk for the first of {@code gaps} that an intact segment reaches into, or an empty array.
     *
     * @param currentNames the names of the files that are set aside, by their original names
     */
    public void exportChunk(List<HistoryGap> gaps, Map<String, String> currentNames, Consumer<byte[]> callback) {
        StorageContext context = resources.context;
        FileSource files = name -> context.disk.openForReading(currentNames.getOrDefault(name, name));
        context.scheduler.submitStep(
                DiskWork.SCAN,
                completion -> context.reader.submit(() -> readChunk(files, gaps), chunk -> {
                    completion.accept(chunk.length);
                    callback.accept(chunk);
                }));
    }

    private byte[] readChunk(FileSource files, List<HistoryGap> gaps) throws IOException {
        List<Segment> intactSegments = new ArrayList<>(segments);
        byte[] chunk = new byte[0];
        for (int position = 0; position < gaps.size() && chunk.length == 0; ) {
            HistoryGap gap = gaps.get(position);
            try {
                chunk = new HistoryView(
                                files,
                                resources.prefetcher,
                                resources.context.header,
                                replica,
                                intactSegments,
                                List.of(),
                                lastIndex)
                        .exportBlocks(
                                gap.fromIndex(), gap.toIndex(), gap.fromOffset(), resources.context.options.ioBytes())
                        .chunk();
                position++;
            } catch (DamagedSegmentException e) {
                intactSegments.remove(e.segment);
            }
        }
        return chunk;
    }
}
