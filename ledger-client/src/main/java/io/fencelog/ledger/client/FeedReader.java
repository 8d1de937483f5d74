package io.fencelog.ledger.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.Limits;
import io.fencelog.api.LogRecord;
import io.fencelog.api.RecordPage;
import io.fencelog.api.internal.Futures;
import io.fencelog.ledger.Currencies;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.client.FeedCursor.Position;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.RecordPages;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one page of the feed. It keeps no state on a node, and a failed read has consumed nothing. */
final class FeedReader {
    private static final int MAX_PAGE_BYTES = 1 << 20;

    /** A node cannot cancel a poll, so each round waits for all of its polls. This bounds the delay of the first event. */
    private static final int POLL_MILLIS = 100;

    private final LedgerCalls calls;
    private final FeedCursor cursor;
    private final @Nullable String currency;
    private final int limit;
    private final List<ShardReader> shards;

    FeedReader(LedgerCalls calls, FeedCursor cursor, @Nullable String currency, int limit) {
        Currencies.checkName(currency);
        Limits.checkRange("limit", limit, 1, Integer.MAX_VALUE);
        this.calls = calls;
        this.cursor = checkCursor(calls, cursor);
        this.currency = currency;
        this.limit = Math.min(limit, LedgerFeed.MAX_LIMIT);
        shards = IntStream.range(0, calls.getShardCount())
                .mapToObj(ShardReader::new)
                .toList();
    }

    static FeedCursor checkCursor(LedgerCalls calls, FeedCursor cursor) {
        if (cursor.positions().size() != calls.getShardCount()) {
            throw new IllegalArgumentException("the cursor has %d shards, but this cluster has shardCount=%d"
                    .formatted(cursor.positions().size(), calls.getShardCount()));
        }
        return cursor;
    }

    /** Finds the first readable record of each shard, which may be in the archive. */
    static CompletableFuture<FeedCursor> findStart(LedgerCalls calls) {
        return Futures.collectShards(
                        calls.getShardCount(),
                        shard -> calls.describe(shard)
                                .thenCompose(description -> calls.read(description, 0, 1)
                                        .thenApply(page -> 0L)
                                        .exceptionallyCompose(failure -> findFirstOffset(calls, failure))
                                        .thenApply(offset -> new Position(offset, description.generation()))))
                .thenApply(FeedCursor::new);
    }

    static CompletableFuture<FeedCursor> findEnd(LedgerCalls calls) {
        return Futures.collectShards(
                        calls.getShardCount(),
                        shard -> calls.describe(shard)
                                .thenApply(
                                        description -> new Position(description.endOffset(), description.generation())))
                .thenApply(FeedCursor::new);
    }

    private static CompletableFuture<Long> findFirstOffset(LedgerCalls calls, Throwable failure) {
        FailureDetails details = calls.findDetails(failure);
        if (details instanceof FailureDetails.RetainedRecords retained) {
            return CompletableFuture.completedFuture(retained.firstRetainedOffset());
        }
        return details instanceof FailureDetails.SurvivingHistory surviving
                ? CompletableFuture.completedFuture(surviving.survivingOffset())
                : CompletableFuture.failedFuture(failure);
    }

    CompletableFuture<EventPage> readPage(long waitMillis) {
        return awaitRecords(0, waitMillis).thenCompose(unused -> readBacklogs()).thenCompose(unused -> {
            List<LogRecord> records =
                    mergeRecords().stream().filter(this::isSelected).toList();
            return PaymentKeys.fetchKeys(calls, records)
                    .thenApply(keys -> new EventPage(
                            records.stream()
                                    .map(record -> new LedgerEvent(record, keys.findKey(record)))
                                    .toList(),
                            new FeedCursor(shards.stream()
                                    .map(ShardReader::getPosition)
                                    .toList()),
                            shards.stream()
                                    .anyMatch(shard -> shard.getPosition().nextOffset() < shard.endOffset)));
        });
    }

    /** A void or a freeze without a currency acts on every currency. */
    private boolean isSelected(LogRecord record) {
        if (currency == null) {
            return true;
        }
        LedgerOperation operation = LedgerFields.decodeOperation(record).orElse(null);
        if (operation != null && operation.currency() != null) {
            return currency.equals(operation.currency());
        }
        return operation instanceof LedgerOperation.VoidHold
                || (operation instanceof LedgerOperation.AccountSettings settings && settings.frozen() != null);
    }

    private CompletableFuture<?> awaitRecords(int pollMillis, long remainingMillis) {
        long startNanos = System.nanoTime();
        return readShards(shards, limit, MAX_PAGE_BYTES, pollMillis).thenCompose(unused -> {
            long leftMillis = remainingMillis - Math.max(1, (System.nanoTime() - startNanos) / 1_000_000);
            return countRecords() > 0 || leftMillis <= 0 || calls.isCallerGone()
                    ? CompletableFuture.completedFuture(null)
                    : awaitRecords((int) Math.min(POLL_MILLIS, leftMillis), leftMillis);
        });
    }

    /** Gives the shares that some shards have not used to the others, so that one busy shard can fill a page. */
    private CompletableFuture<?> readBacklogs() {
        List<ShardReader> backlogged = shards.stream()
                .filter(shard -> shard.readOffset < shard.endOffset)
                .toList();
        long byteCount = shards.stream()
                .flatMap(shard -> shard.records.stream())
                .mapToLong(record -> record.payload().length)
                .sum();
        return backlogged.size() < shards.size() && countRecords() < limit && byteCount < MAX_PAGE_BYTES
                ? readShards(backlogged, limit - countRecords(), (int) (MAX_PAGE_BYTES - byteCount), 0)
                : CompletableFuture.completedFuture(null);
    }

    private static CompletableFuture<?> readShards(
            List<ShardReader> readers, int maxRecords, int maxBytes, int pollMillis) {
        return Futures.collectResults(readers.stream()
                .map(shard -> shard.readRecords(
                        (maxRecords - 1) / readers.size() + 1, (maxBytes - 1) / readers.size() + 1, pollMillis))
                .toList());
    }

    private int countRecords() {
        return shards.stream().mapToInt(shard -> shard.records.size()).sum();
    }

    /** Takes the oldest records first, so that no shard starves if {@code limit} is below the number of shards. */
    private List<LogRecord> mergeRecords() {
        Queue<Queue<LogRecord>> queues = new PriorityQueue<>(
                Comparator.comparingLong(records -> records.element().timestampMillis()));
        shards.stream()
                .map(shard -> shard.records)
                .filter(records -> !records.isEmpty())
                .forEach(queues::add);
        List<LogRecord> merged = new ArrayList<>();
        for (long byteCount = 0; merged.size() < limit && byteCount < MAX_PAGE_BYTES && !queues.isEmpty(); ) {
            Queue<LogRecord> records = queues.remove();
            byteCount += records.element().payload().length;
            merged.add(records.remove());
            if (!records.isEmpty()) {
                queues.add(records);
            }
        }
        return merged;
    }

    private final class ShardReader {
        private final int shard;

        /** Read, and not yet merged into the page. They end at {@link #readOffset}. */
        private final Queue<LogRecord> records = new ArrayDeque<>();

        private long readOffset;
        private long generation;
        private long endOffset;

        ShardReader(int shard) {
            this.shard = shard;
            readOffset = cursor.positions().get(shard).nextOffset();
            generation = cursor.positions().get(shard).generation();
        }

        Position getPosition() {
            return new Position(readOffset - records.size(), generation);
        }

        CompletableFuture<Boolean> readRecords(int maxRecords, int maxBytes, int pollMillis) {
            return calls.call(shard, new Request.Read(readOffset, maxRecords, maxBytes, pollMillis, generation))
                    .thenApply(reply ->
                            addPage(RecordPages.decodePage(shard, readOffset, maxRecords, (Reply.Entries) reply)))
                    .exceptionallyCompose(this::handleFailure);
        }

        private boolean addPage(RecordPage page) {
            if (readOffset > page.endOffset()) {
                throw new FencelogException(
                        ErrorCode.INVALID_REQUEST,
                        "the cursor has offset=%d on shard=%d, whose endOffset is %d; it belongs to another cluster"
                                .formatted(readOffset, shard, page.endOffset()));
            }
            readOffset = page.nextOffset();
            endOffset = page.endOffset();
            generation = page.generation();
            return records.addAll(page.records());
        }

        /** The records before a gap are delivered first. The next call then meets the gap at its cursor. */
        private CompletableFuture<Boolean> handleFailure(Throwable failure) {
            FailureDetails details = calls.findDetails(failure);
            if (details instanceof FailureDetails.None) {
                return CompletableFuture.failedFuture(failure);
            }
            if (!records.isEmpty()) {
                return CompletableFuture.completedFuture(false);
            }
            if (details instanceof FailureDetails.SurvivingHistory surviving) {
                long offset = surviving.survivingOffset();
                throw createGap(
                        ErrorCode.HISTORY_LOST,
                        "has lost the events from offset=%d up to offset=%d"
                                .formatted(Math.min(offset, readOffset), Math.max(offset, readOffset)),
                        new Position(offset, surviving.generation()));
            }
            long firstOffset = ((FailureDetails.RetainedRecords) details).firstRetainedOffset();
            throw createGap(
                    ErrorCode.OFFSET_TRIMMED,
                    "has trimmed the events from offset=%d up to offset=%d".formatted(readOffset, firstOffset),
                    new Position(firstOffset, generation));
        }

        private FeedGapException createGap(ErrorCode code, String cause, Position resumePosition) {
            return new FeedGapException(
                    code,
                    "shard=%d %s; reconcile them, then continue with the resumeCursor".formatted(shard, cause),
                    shard,
                    cursor.withPosition(shard, resumePosition));
        }
    }
}
