package io.fencelog.node.delivery;

import io.fencelog.protocol.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Limits the concurrent disk reads of all senders of a node. Each returns a whole entry, with megabytes of spilled messages. */
final class HistoryReadQueue {
    private static final int MAX_ACTIVE_READS = 8;
    private static final int MAX_READ_BYTES = 256 << 10;

    /** At most one for each pair, and one for each shard's {@link Backfill}. */
    private final Queue<Read> waitingReads = new ArrayDeque<>();

    private final List<ShardSender> activeSources = new ArrayList<>();

    private record Read(ShardSender source, long fromOffset, int maxRecords, Consumer<Reply> callback) {}

    void readEntries(ShardSender source, long fromOffset, int maxRecords, Consumer<Reply> callback) {
        if (source.replica.getRecordReader().needsStore(fromOffset)) {
            waitingReads.add(new Read(source, fromOffset, maxRecords, callback));
            startReads();
        } else {
            source.replica.getRecordReader().read(fromOffset, maxRecords, MAX_READ_BYTES, callback);
        }
    }

    /** Also stops counting the active reads of {@code source}, because its store may close before they complete. */
    void cancelReads(ShardSender source) {
        waitingReads.removeIf(read -> read.source() == source);
        activeSources.removeIf(active -> active == source);
    }

    void startReads() {
        while (activeSources.size() < MAX_ACTIVE_READS && !waitingReads.isEmpty()) {
            Read read = waitingReads.remove();
            ShardSender source = read.source();
            activeSources.add(source);
            source.replica.getRecordReader().read(read.fromOffset(), read.maxRecords(), MAX_READ_BYTES, reply -> {
                activeSources.remove(source);
                read.callback().accept(reply);
            });
        }
    }
}
