package io.fencelog.ledger;

import io.fencelog.api.LogRecord;
import io.fencelog.api.RecordPage;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.internal.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Visits the retained records of one shard, in windows from its end backward, while retention may trim it. */
final class LogScanner {
    private static final int WINDOW_RECORDS = 4096;

    /** Covers every operation and the origin of a credit, so that a window retains no memo. */
    private static final int MAX_PAYLOAD_BYTES = CreditMessage.MAX_BYTES;

    private final CreditCalls calls;
    private final int shard;
    private final Predicate<LogRecord> visitor;
    private boolean hasGap;

    /** {@code visitor} returns whether it needs no earlier window. */
    LogScanner(CreditCalls calls, int shard, Predicate<LogRecord> visitor) {
        this.calls = calls;
        this.shard = shard;
        this.visitor = visitor;
    }

    /** Completes with false if the visitor needs a trimmed record. */
    CompletableFuture<Boolean> scanRecords() {
        return calls.describe(shard).thenCompose(description -> scanBefore(description, description.endOffset()));
    }

    /** Returns whether the scan has passed abandoned records. */
    boolean hasGap() {
        return hasGap;
    }

    private CompletableFuture<Boolean> scanBefore(ShardDescription description, long endOffset) {
        if (endOffset <= description.trimOffset()) {
            return CompletableFuture.completedFuture(endOffset == 0);
        }
        long fromOffset = Math.max(description.trimOffset(), endOffset - WINDOW_RECORDS);
        return readWindow(description, fromOffset, endOffset, new ArrayList<>())
                .handle((records, failure) -> {
                    if (failure != null) {
                        return calls.describe(shard)
                                .thenCompose(later -> later.generation() == description.generation()
                                                && later.trimOffset() > fromOffset
                                        ? scanBefore(later, endOffset)
                                        : CompletableFuture.<Boolean>failedFuture(failure));
                    }
                    boolean finished = records.stream().map(visitor::test).reduce(false, Boolean::logicalOr);
                    return finished ? CompletableFuture.completedFuture(true) : scanBefore(description, fromOffset);
                })
                .thenCompose(Function.identity());
    }

    private CompletableFuture<List<LogRecord>> readWindow(
            ShardDescription description, long fromOffset, long endOffset, List<LogRecord> records) {
        if (fromOffset == endOffset) {
            return CompletableFuture.completedFuture(records);
        }
        return readPage(description, fromOffset, endOffset).thenCompose(page -> {
            page.records().forEach(record -> records.add(removeMemo(record)));
            return readWindow(description, page.nextOffset(), endOffset, records);
        });
    }

    /** Completes with an empty page for abandoned records. */
    private CompletableFuture<RecordPage> readPage(ShardDescription description, long fromOffset, long endOffset) {
        return calls.read(description, fromOffset, (int) (endOffset - fromOffset))
                .exceptionallyCompose(failure -> {
                    long nextOffset = calls.findSurvivingOffset(Futures.unwrapFailure(failure));
                    if (nextOffset <= fromOffset) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    hasGap = true;
                    return CompletableFuture.completedFuture(new RecordPage(
                            List.of(),
                            Math.min(nextOffset, endOffset),
                            description.endOffset(),
                            description.generation()));
                });
    }

    private static LogRecord removeMemo(LogRecord record) {
        return record.payload().length <= MAX_PAYLOAD_BYTES
                ? record
                : record.withPayload(Arrays.copyOf(record.payload(), MAX_PAYLOAD_BYTES));
    }
}
