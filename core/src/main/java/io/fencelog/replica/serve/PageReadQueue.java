package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.state.RecordReader;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The calls of one shard that wait for a page from the disk. They expire before their callers time out, so the disk reads only
 * pages that are still awaited. The node's own reads bypass this queue.
 */
final class PageReadQueue {
    static final long EXPIRY_MILLIS = 500;

    private static final Reply EXPIRY = new Reply.Failure(
            ErrorCode.UNAVAILABLE,
            "the read was not executed, because it waited for the disk for " + EXPIRY_MILLIS + " ms");

    private final RecordReader reader;
    private final LongSupplier clockMillis;
    private final Queue<WaitingRead> waitingReads = new ArrayDeque<>();
    private int activeCount;
    private boolean isStarting;

    private record WaitingRead(Consumer<Consumer<Reply>> starter, long deadlineMillis, Consumer<Reply> callback) {}

    PageReadQueue(RecordReader reader, LongSupplier clockMillis) {
        this.reader = reader;
        this.clockMillis = clockMillis;
    }

    /** As {@link RecordReader#read}, but may answer {@code UNAVAILABLE} without reading. */
    void readPage(long fromOffset, int maxRecords, int maxBytes, Consumer<Reply> callback) {
        if (reader.needsStore(fromOffset)) {
            addRead(onReply -> reader.read(fromOffset, maxRecords, maxBytes, onReply), callback);
        } else {
            reader.read(fromOffset, maxRecords, maxBytes, callback);
        }
    }

    /** As {@link RecordReader#readRecords}, but may answer {@code UNAVAILABLE} without reading. */
    void readRecords(Request.ReadRecords read, Consumer<Reply> callback) {
        Reply cached = reader.findCachedRecord(read);
        if (cached == null) {
            addRead(onReply -> reader.readRecords(read, onReply), callback);
        } else {
            callback.accept(cached);
        }
    }

    void expireReads() {
        while (!waitingReads.isEmpty() && waitingReads.element().deadlineMillis() < clockMillis.getAsLong()) {
            waitingReads.remove().callback().accept(EXPIRY);
        }
    }

    void failAll(Reply.Failure failure) {
        while (!waitingReads.isEmpty()) {
            waitingReads.remove().callback().accept(failure);
        }
    }

    private void addRead(Consumer<Consumer<Reply>> starter, Consumer<Reply> callback) {
        waitingReads.add(new WaitingRead(starter, clockMillis.getAsLong() + EXPIRY_MILLIS, callback));
        startReads();
    }

    private void startReads() {
        // After a trim, each waiting read completes at once, and would otherwise start the next recursively.
        if (isStarting) {
            return;
        }
        isStarting = true;
        expireReads();
        while (activeCount < RecordReader.MAX_ACTIVE_PAGE_READS && !waitingReads.isEmpty()) {
            WaitingRead read = waitingReads.remove();
            activeCount++;
            read.starter().accept(reply -> {
                activeCount--;
                startReads();
                read.callback().accept(reply);
            });
        }
        isStarting = false;
    }
}
