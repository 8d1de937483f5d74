package io.fencelog.ledger;

import io.fencelog.api.Committed;
import io.fencelog.api.HistoryLostException;
import io.fencelog.api.LogRecord;
import io.fencelog.api.PairStoppedException;
import io.fencelog.api.RecordPage;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.Verdict;
import io.fencelog.api.internal.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The calls about credits, for any transport that implements the abstract methods. */
public interface CreditCalls {
    CompletableFuture<byte[]> query(int shard, byte[] query);

    CompletableFuture<ShardDescription> describe(int shard);

    /** Reads records of the history that {@code shard} describes. */
    CompletableFuture<RecordPage> read(ShardDescription shard, long fromOffset, int maxRecords);

    /** Returns the offset at which to continue after the {@code failure} of a {@link #read}, or -1 if it has none. */
    default long findSurvivingOffset(Throwable failure) {
        return failure instanceof HistoryLostException loss ? loss.getSurvivingOffset() : -1;
    }

    /** Completes once the target shard has applied or skipped a message. A disputed one counts as skipped. */
    CompletableFuture<Verdict> awaitDelivery(int sourceShard, int targetShard, long pairNumber);

    /** Completes with a test of whether {@code sourceShard} has lost the message that has a given request ID on {@code targetShard}. */
    CompletableFuture<Predicate<RequestId>> fetchLostMessages(int sourceShard, int targetShard);

    /** Returns the request ID of an append with an idempotency key. */
    RequestId getRequestId(int shard, byte[] recordKey, String idempotencyKey);

    /** Commits a change for {@link LedgerStateMachine#applyChange}, and completes with its result. */
    CompletableFuture<byte[]> commitChange(int shard, byte[] change);

    /** Waits for the delivery of a credit, and completes with its status as {@link LedgerQuery#encodeCreditStatus} defines it. */
    default CompletableFuture<LedgerStatus> awaitCredit(int sourceShard, int targetShard, long pairNumber) {
        return awaitResult(sourceShard, targetShard, pairNumber)
                .thenCompose(result -> isPosted(result)
                        ? CompletableFuture.completedFuture(LedgerStatus.ALREADY_CREDITED)
                        : queryStatus(sourceShard, targetShard, pairNumber));
    }

    /** Calls {@link #awaitCredit} for all {@code credits} at once, and completes with their statuses in the same order. */
    default CompletableFuture<List<LedgerStatus>> awaitCredits(List<LedgerOperation.Credit> credits, int shardCount) {
        return Futures.collectResults(credits.stream()
                .map(credit -> awaitCredit(
                        credit.sourceShard(), Accounts.getShard(credit.account(), shardCount), credit.pairNumber()))
                .toList());
    }

    /**
     * Returns one sentence per pair whose last credit is not the one that its source sent. Totals cannot tell that from transfers
     * in transit, and a client's credit of release 0.3.0 has none. Any other failure to confirm a credit fails the call.
     */
    default CompletableFuture<List<String>> findStoppedPairs(List<CreditTotals> shards) {
        return Futures.collectShards(shards.size(), target -> findStoppedSources(shards, target))
                .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
    }

    private CompletableFuture<List<String>> findStoppedSources(List<CreditTotals> shards, int target) {
        CompletableFuture<List<String>> found = CompletableFuture.completedFuture(new ArrayList<>());
        for (int shard = 0; shard < shards.size(); shard++) {
            int source = shard;
            long creditedCount = shards.get(target).ledger().pairs().get(source).creditedCount();
            if (creditedCount > 0
                    && creditedCount
                            <= shards.get(source).ledger().pairs().get(target).sentCount()
                    && !shards.get(source)
                            .pairs()
                            .get(target)
                            .sent()
                            .equals(shards.get(target).pairs().get(source).expected())) {
                found = found.thenCompose(violations -> awaitDelivery(source, target, creditedCount)
                        .thenApply(verdict -> violations)
                        .exceptionallyCompose(failure -> {
                            if (!(Futures.unwrapFailure(failure) instanceof PairStoppedException stop)) {
                                return CompletableFuture.failedFuture(failure);
                            }
                            violations.add(
                                    "shard %d cannot confirm the last credit of shard %d; if the pair has stopped, run `fencelog messages resume --shard %d`: %s"
                                            .formatted(source, target, source, stop.getMessage()));
                            return CompletableFuture.completedFuture(violations);
                        }));
            }
        }
        return found;
    }

    /** Finds which credits of {@code ranges}, which all belong to one shard pair, have arrived. */
    default CompletableFuture<CreditMatch> matchCredits(List<MissingCredits> ranges, int shardCount) {
        return new CreditMatcher(this, ranges, shardCount).matchCredits();
    }

    /**
     * Pays a missing credit, after removing the credits of its pair that have arrived from the missing ones. Completes with
     * {@link LedgerStatus#OK} if this call paid it, with {@link LedgerStatus#MALFORMED} if its transfer has another payee,
     * amount or currency, with {@link LedgerStatus#DISPUTED} if the retained records do not show whether it has arrived, and otherwise
     * with its status.
     */
    default CompletableFuture<LedgerStatus> postMissingCredit(LedgerOperation.Credit credit, int shardCount) {
        return postMissingCredit(credit, CreditDecision.NONE, shardCount);
    }

    /** As {@link #postMissingCredit(LedgerOperation.Credit, int)}, but {@code decision} settles a disputed credit. */
    default CompletableFuture<LedgerStatus> postMissingCredit(
            LedgerOperation.Credit credit, CreditDecision decision, int shardCount) {
        int shard = Accounts.getShard(credit.account(), shardCount);
        return query(shard, LedgerQuery.encodeCreditTotals()).thenCompose(answer -> {
            List<MissingCredits> ranges = CreditTotals.decode(answer).missingRanges().stream()
                    .filter(range -> range.sourceShard() == credit.sourceShard())
                    .toList();
            return ranges.stream().anyMatch(range -> range.contains(credit.sourceShard(), credit.pairNumber()))
                    ? matchCredits(ranges, shardCount)
                            .thenCompose(match -> postMatchedCredit(shard, credit, decision, match))
                    : verifyCredit(shard, credit, shardCount);
        });
    }

    /** Completes with the status of a pair number that is not missing, if a record shows that it belongs to {@code credit}. */
    private CompletableFuture<LedgerStatus> verifyCredit(int shard, LedgerOperation.Credit credit, int shardCount) {
        return queryStatus(credit.sourceShard(), shard, credit.pairNumber()).thenCompose(status -> {
            if (status != LedgerStatus.ALREADY_CREDITED && status != LedgerStatus.OVERFLOW) {
                return CompletableFuture.completedFuture(status);
            }
            return findLastCredit(
                            credit.sourceShard(),
                            credit.pairNumber(),
                            record -> CreditMatcher.findSentCredits(record, shard, shardCount))
                    .thenCompose(sent -> sent.isPresent()
                            ? CompletableFuture.completedFuture(sent)
                            : findLastCredit(
                                    shard,
                                    credit.pairNumber(),
                                    record -> Stream.ofNullable(
                                            CreditMatcher.findArrivedCredit(record, credit.sourceShard()))))
                    .thenApply(found -> found.map(other -> other.equals(credit) ? status : LedgerStatus.MALFORMED)
                            .orElse(LedgerStatus.DISPUTED));
        });
    }

    private CompletableFuture<Optional<LedgerOperation.Credit>> findLastCredit(
            int shard, long pairNumber, Function<LogRecord, Stream<LedgerOperation.Credit>> decoder) {
        List<LedgerOperation.Credit> credits = new ArrayList<>();
        return new LogScanner(
                        this,
                        shard,
                        record -> credits.addAll(decoder.apply(record)
                                .filter(credit -> credit.pairNumber() == pairNumber)
                                .toList()))
                .scanRecords()
                .thenApply(complete -> credits.stream().reduce((earlier, later) -> later));
    }

    private CompletableFuture<LedgerStatus> postMatchedCredit(
            int shard, LedgerOperation.Credit credit, CreditDecision decision, CreditMatch match) {
        if (match.isUndecided(credit) && decision == CreditDecision.NONE) {
            return CompletableFuture.completedFuture(LedgerStatus.DISPUTED);
        }
        if (decision == CreditDecision.PAID && !match.paid().contains(credit)) {
            return match.isUndecided(credit)
                    ? commitChange(shard, OperationCodec.encodeArrival(credit))
                            .thenApply(result -> LedgerResult.decode(result).status())
                    : CompletableFuture.completedFuture(LedgerStatus.CREDIT_OUT_OF_ORDER);
        }
        if (!match.findCredit(credit.pairNumber()).orElse(credit).equals(credit)) {
            return CompletableFuture.completedFuture(LedgerStatus.MALFORMED);
        }
        CompletableFuture<byte[]> recorded = CompletableFuture.completedFuture(new byte[0]);
        for (LedgerOperation.Credit paid : match.paid()) {
            recorded = recorded.thenCompose(unused -> commitChange(shard, OperationCodec.encodeArrival(paid)));
        }
        return recorded.thenCompose(unused -> postCredit(shard, credit));
    }

    private CompletableFuture<LedgerStatus> postCredit(int shard, LedgerOperation.Credit credit) {
        return commitChange(shard, credit.encode())
                .thenCompose(result -> isPosted(result)
                        ? awaitResult(shard, shard, LedgerResult.decode(result).pairNumber())
                        : CompletableFuture.completedFuture(result))
                .thenCompose(result -> isPosted(result)
                        ? CompletableFuture.completedFuture(LedgerStatus.OK)
                        : queryStatus(credit.sourceShard(), shard, credit.pairNumber()));
    }

    /** The result is empty if the message was skipped or its record is trimmed. */
    private CompletableFuture<byte[]> awaitResult(int sourceShard, int targetShard, long pairNumber) {
        return awaitDelivery(sourceShard, targetShard, pairNumber)
                .thenApply(verdict -> verdict instanceof Committed committed ? committed.result() : new byte[0]);
    }

    private CompletableFuture<LedgerStatus> queryStatus(int sourceShard, int targetShard, long pairNumber) {
        return query(targetShard, LedgerQuery.encodeCreditStatus(sourceShard, pairNumber))
                .thenApply(answer -> LedgerResult.decode(answer).status());
    }

    private static boolean isPosted(byte[] result) {
        return result.length > 0 && LedgerResult.decode(result).isPosted();
    }
}
