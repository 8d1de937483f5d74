package io.fencelog.storage.segment;

import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.Reverification;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;

/** A sealed segment that was set aside as damaged. */
public final class QuarantinedSegment implements Reverification.Step {
    private final SegmentResources resources;
    private final ReplicaId replica;
    private final Segment segment;
    private final String originalName;
    private final String currentName;

    QuarantinedSegment(SegmentResources resources, ReplicaId replica, FileName originalName, String currentName) {
        this.resources = resources;
        this.replica = replica;
        this.originalName = originalName.toString();
        this.currentName = currentName;
        segment = Segment.ofSealed(originalName);
    }

    public SharedPrefix toPrefix() {
        return new SharedPrefix(resources, replica, List.of(segment), Long.MAX_VALUE);
    }

    @Override
    public OptionalLong verifyPart(long fromIndex) throws IOException {
        StorageContext context = resources.context;
        HistoryView view = new HistoryView(
                name -> context.uncachedFiles.openForReading(name.equals(originalName) ? currentName : name),
                resources.prefetcher,
                context.header,
                replica,
                List.of(),
                List.of(),
                Long.MAX_VALUE);
        try {
            long nextIndex = view.verifySegment(segment, fromIndex, context.options.ioBytes());
            return OptionalLong.of(nextIndex > segment.extent().lastIndex() ? Reverification.END_POSITION : nextIndex);
        } catch (DamagedSegmentException e) {
            return OptionalLong.empty();
        }
    }
}
