package io.fencelog.node.call;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Where a cluster's trimmed records are. Its methods and callbacks run on the event loop, and never block. */
public interface Archive {
    /**
     * Asks for the records of {@code read}, whose offset is below the trim offset of {@code info}.
     *
     * @param maxGeneration the latest generation whose files may be used
     */
    record Query(ClusterMetadata metadata, int shard, Reply.ShardInfo info, Request.Read read, long maxGeneration) {}

    /**
     * Consecutive entries that the shard had in {@code generation}, of which the first has the requested offset. The shard may
     * have lost them since. Without entries, {@code nextOffset} is the next offset that may be readable.
     */
    record Page(long generation, List<AppliedEntry> entries, long nextOffset) {}

    /** Calls exactly one callback, within a bounded time. */
    void readPage(Query query, Consumer<Page> callback, Consumer<Reply.Failure> failureCallback);

    /** Returns the offset of this archive's checkpoint in {@code info}, below which it has every record that it will ever get. */
    OptionalLong findCheckpoint(ClusterMetadata metadata, Reply.ShardInfo info);

    /** Returns why {@link #findCheckpoint} has found none. */
    String describeMissingCheckpoint();
}
