package io.fencelog.ledger.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.LogOperations;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The decoded records of all shards, with one cursor. A caller that stores each page's {@code nextCursor} together with the effects of its
 * events sees every event exactly once. After a failure, it repeats the call with the same cursor. Thread-safe.
 */
public final class LedgerFeed {
    /** Names the cursor before the oldest events that are retained or archived. */
    public static final String START = "start";

    /** Names the cursor after every event so far. */
    public static final String END = "end";

    /** A page also ends at about 1 MiB of payloads. */
    public static final int MAX_LIMIT = 10_000;

    private final LogOperations log;
    private final LedgerCalls calls;

    /** Wraps {@code log}, which needs no client ID and which the caller still closes. */
    public LedgerFeed(LogOperations log) {
        LedgerRecords.checkStateMachine(log);
        this.log = log;
        calls = new ClientLedgerCalls(log.withoutSession());
    }

    /**
     * Returns the cursor that {@code text} names: {@link #START}, {@link #END}, or the text of a cursor.
     *
     * @throws IllegalArgumentException if it is none of these
     */
    public CompletableFuture<FeedCursor> findCursor(String text) {
        return calls.findFeedCursor(text);
    }

    /**
     * Reads at most {@code limit} events, and waits up to {@code wait} for the first. It needs the leaders of all shards. It fails with
     * {@link FeedGapException} if events at {@code cursor} are trimmed or lost, or if events before it are lost.
     */
    public CompletableFuture<EventPage> readEvents(FeedCursor cursor, int limit, Duration wait) {
        return readEvents(cursor, null, limit, wait);
    }

    /**
     * As {@link #readEvents(FeedCursor, int, Duration)}, but omits the events that cannot affect {@code currency}, unless that is null. The
     * cursor passes those too, so a page may be empty before {@code wait} has ended.
     */
    public CompletableFuture<EventPage> readEvents(
            FeedCursor cursor, @Nullable String currency, int limit, Duration wait) {
        return calls.readEvents(cursor, currency, limit, TimeUnit.MILLISECONDS.convert(wait));
    }

    /** Returns the checkpoints of {@code consumer} as a cursor. Where it has none, this registers one at the first retained offset. */
    public CompletableFuture<FeedCursor> openConsumer(String consumer) {
        return Futures.collectShards(
                        log.getShardCount(),
                        shard -> calls.describe(shard)
                                .thenCompose(description -> registerConsumer(consumer, description))
                                .thenApply(description -> new FeedCursor.Position(
                                        description.checkpoints().getOrDefault(consumer, description.trimOffset()),
                                        description.generation())))
                .thenApply(FeedCursor::new);
    }

    /**
     * Moves those checkpoints of {@code consumer} that differ between the two cursors, which lets trims advance. The shards commit separately,
     * so after a failure, some checkpoints may still be at {@code savedCursor}.
     */
    public CompletableFuture<FeedCursor> saveConsumer(String consumer, FeedCursor savedCursor, FeedCursor cursor) {
        FeedReader.checkCursor(calls, savedCursor);
        FeedReader.checkCursor(calls, cursor);
        return Futures.collectShards(log.getShardCount(), shard -> {
                    FeedCursor.Position position = cursor.positions().get(shard);
                    return position.equals(savedCursor.positions().get(shard))
                            ? CompletableFuture.completedFuture(position)
                            : log.setCheckpoint(consumer, shard, position.nextOffset(), position.generation())
                                    .thenApply(unused -> position);
                })
                .thenApply(FeedCursor::new);
    }

    /** A trim may pass the offset before the checkpoint commits. */
    private CompletableFuture<ShardDescription> registerConsumer(String consumer, ShardDescription description) {
        if (description.checkpoints().containsKey(consumer)) {
            return CompletableFuture.completedFuture(description);
        }
        return log.setCheckpoint(consumer, description.shard(), description.trimOffset(), description.generation())
                .exceptionallyCompose(failure -> LedgerRecords.hasCode(failure, ErrorCode.OFFSET_TRIMMED)
                        ? calls.describe(description.shard()).thenCompose(later -> registerConsumer(consumer, later))
                        : CompletableFuture.failedFuture(failure));
    }
}
