package io.fencelog.ledger.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.LogRecord;
import io.fencelog.api.RecordLink;
import io.fencelog.api.RecordPage;
import io.fencelog.api.RequestId;
import io.fencelog.api.Verdict;
import io.fencelog.ledger.CreditCalls;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.MessageReplies;
import io.fencelog.protocol.PairRanges;
import io.fencelog.protocol.RecordSelection;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls of the audit, a wait for a credit, a lookup, a statement and the feed, which the Java client and a node's HTTP API share. Applications need not implement it. */
public interface LedgerCalls extends CreditCalls {
    int getShardCount();

    /** Sends {@code request} to the leader of {@code shard}. A {@link Reply.Failure} fails the future. */
    CompletableFuture<Reply> call(int shard, Request request);

    /** Returns whether the {@code failure} of a {@link #call} is a refusal with {@code code}. */
    boolean hasCode(Throwable failure, ErrorCode code);

    /** Returns where a read can continue after {@code failure}: {@code RetainedRecords}, {@code SurvivingHistory} or {@code None}. */
    FailureDetails findDetails(Throwable failure);

    /** Returns whether nobody may be waiting for the answer any more, which ends a long wait. */
    default boolean isCallerGone() {
        return false;
    }

    /** Returns the generation to which the pair numbers of {@link #awaitDelivery} belong. */
    long generation();

    /** Returns the check that follows a wait if the source has lost history. It fails unless the awaited transfer has that pair number. */
    Supplier<CompletableFuture<?>> transferCheck();

    @Override
    default long findSurvivingOffset(Throwable failure) {
        return findDetails(failure) instanceof FailureDetails.SurvivingHistory history ? history.survivingOffset() : -1;
    }

    @Override
    default CompletableFuture<Verdict> awaitDelivery(int sourceShard, int targetShard, long pairNumber) {
        Request.AwaitDelivery request = new Request.AwaitDelivery(targetShard, pairNumber, generation());
        return call(sourceShard, request)
                .thenCompose(reply -> MessageReplies.hasSourceLostHistory(reply)
                        ? transferCheck().get().thenApply(unused -> reply)
                        : CompletableFuture.completedFuture(reply))
                .thenApply(reply -> MessageReplies.decodeVerdict(request, reply));
    }

    @Override
    default CompletableFuture<Predicate<RequestId>> fetchLostMessages(int sourceShard, int targetShard) {
        return describePair(sourceShard, targetShard).thenApply(ranges -> ranges::hasLostMessage);
    }

    @Override
    default RequestId getRequestId(int shard, byte[] recordKey, String idempotencyKey) {
        return KeyId.of(recordKey, idempotencyKey).toRequestId(shard);
    }

    @Override
    default CompletableFuture<byte[]> commitChange(int shard, byte[] change) {
        return call(shard, new Command.ChangeMachine(change)).thenApply(reply -> ((Reply.Value) reply).bytes());
    }

    default CompletableFuture<PairRanges> describePair(int shard, int otherShard) {
        return call(shard, new Request.DescribePair(otherShard)).thenApply(PairRanges::decode);
    }

    /** See {@link KeyedLedgerClient#readStatement(long, String, int, long)}. */
    default CompletableFuture<Statement> readStatement(
            long account, @Nullable String currency, int limit, long before) {
        return new StatementReader(this, account, currency, limit, before).readPage();
    }

    /** See {@link LedgerFeed#findCursor}. */
    default CompletableFuture<FeedCursor> findFeedCursor(String text) {
        return switch (text) {
            case "", LedgerFeed.START -> FeedReader.findStart(this);
            case LedgerFeed.END -> FeedReader.findEnd(this);
            default -> CompletableFuture.completedFuture(FeedReader.checkCursor(this, FeedCursor.parse(text)));
        };
    }

    /** See {@link LedgerFeed#readEvents(FeedCursor, String, int, Duration)}. */
    default CompletableFuture<EventPage> readEvents(
            FeedCursor cursor, @Nullable String currency, int limit, long waitMillis) {
        return new FeedReader(this, cursor, currency, limit).readPage(waitMillis);
    }

    /** Reads the record of a verdict. If the shard has lost history since, another record may have its offset, which fails the call. */
    default CompletableFuture<LogRecord> readRecord(RequestId id, long offset) {
        return call(
                        id.shard(),
                        Request.ReadRecords.of(
                                List.of(offset), RecordLink.PRIMARY, 1, Request.ReadRecords.MAX_PAYLOAD_BYTES))
                .thenCompose(
                        reply -> completeRecord(id.shard(), offset, RecordSelection.Page.decode(id.shard(), reply)))
                .thenApply(records -> records.stream()
                        .filter(record -> hasRequestId(record, id))
                        .findFirst()
                        .orElseThrow(() -> Postings.createLoss(offset)));
    }

    /** An ordinary read sends a whole block. But only it has a long memo, continues in the archive, and tells why a record is gone. */
    private CompletableFuture<List<LogRecord>> completeRecord(int shard, long offset, RecordSelection.Page page) {
        LogRecord record =
                page.records().isEmpty() ? null : page.records().get(0).record();
        return record != null && record.payload().length < Request.ReadRecords.MAX_PAYLOAD_BYTES
                ? CompletableFuture.completedFuture(List.of(record))
                : describe(shard)
                        .thenCompose(description -> read(description, offset, 1))
                        .thenApply(RecordPage::records);
    }

    /** A record of release 0.4.0 has the request ID of its key as that was spelled. */
    private boolean hasRequestId(LogRecord record, RequestId id) {
        String idempotencyKey = record.idempotencyKey();
        return record.requestId().equals(id)
                || (idempotencyKey != null
                        && getRequestId(id.shard(), record.key(), idempotencyKey)
                                .equals(id));
    }
}
