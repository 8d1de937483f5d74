package io.fencelog.replica.dataloss;

import io.fencelog.api.LogRecord;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardMessage;
import io.fencelog.api.internal.MachineFailures;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.RecordPages;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.core.ReplicaCore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a session's request by the request ID that its replay had in a discarded generation. That ID is a digest, so no index
 * has it, and the scan computes it for the last records of the log. It misses an earlier or unreadable record.
 */
final class SessionReplayScan {
    private static final Logger LOG = LoggerFactory.getLogger(SessionReplayScan.class);

    // These bound the delay of a search for orphans, and its memory.
    private static final int MAX_RECORDS = 1 << 16;
    private static final int MAX_PAGES = 64;
    private static final int PAGE_BYTES = 1 << 20;

    private final ReplicaCore replica;
    private final int destinationShard;
    private final long term;
    private final Map<RequestId, Long> offsetsByReplayId = new HashMap<>();
    private @Nullable CompletableFuture<Boolean> scan;

    SessionReplayScan(ReplicaCore replica, int destinationShard) {
        this.replica = replica;
        this.destinationShard = destinationShard;
        term = replica.getTerm();
    }

    /** Completes with the offset of the request whose replay has {@code replayId} and that sends to the destination, or with -1. */
    CompletableFuture<Long> findOffset(RequestId replayId) {
        if (scan == null) {
            scan = new CompletableFuture<>();
            long endOffset = isLeading() ? replica.getState().getEndOffset() : 0;
            long trimOffset = isLeading() ? replica.getState().getTrimOffset() : 0;
            readPages(Math.max(trimOffset, endOffset - MAX_RECORDS), endOffset, MAX_PAGES, scan);
        }
        return scan.thenApply(done -> offsetsByReplayId.getOrDefault(replayId, -1L));
    }

    private void readPages(long fromOffset, long endOffset, int pageCount, CompletableFuture<Boolean> done) {
        if (fromOffset >= endOffset || pageCount == 0) {
            done.complete(true);
            return;
        }
        replica.getStore().readByOffset(fromOffset, (int) (endOffset - fromOffset), PAGE_BYTES, entries -> {
            if (entries.isEmpty() || !isLeading()) {
                done.complete(true);
            } else {
                entries.forEach(this::addRequests);
                readPages(entries.get(entries.size() - 1).getEndOffset(), endOffset, pageCount - 1, done);
            }
        });
    }

    private void addRequests(AppliedEntry entry) {
        List<LogRecord> records = RecordPages.decodeRecords(replica.getShard(), entry);
        long[] currentOffset = new long[1];
        try {
            replica.getState()
                    .createMessageFinder()
                    .recoverMessages(
                            entry,
                            offset -> {
                                currentOffset[0] = offset;
                                return true;
                            },
                            message ->
                                    addMessage(records.get((int) (currentOffset[0] - entry.firstOffset())), message));
        } catch (Throwable exception) {
            MachineFailures.rethrowIfFatal(exception);
            LOG.warn("shard={}: recoverMessages failed at offset={}", replica.getShard(), currentOffset[0], exception);
        }
    }

    private void addMessage(LogRecord record, ShardMessage message) {
        SessionId session = SessionId.of(record.requestId());
        if (message.destinationShard() == destinationShard && !session.isKeyed() && !session.isMessageStream()) {
            RequestId replayId =
                    KeyId.of(record.key(), record.requestId().toString()).toRequestId(replica.getShard());
            offsetsByReplayId.put(replayId, record.offset());
        }
    }

    private boolean isLeading() {
        return replica.isServing() && replica.getTerm() == term;
    }
}
