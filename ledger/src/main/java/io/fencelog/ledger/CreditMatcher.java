package io.fencelog.ledger;

import io.fencelog.api.LogRecord;
import io.fencelog.api.Never;
import io.fencelog.api.RecordPage;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.internal.Futures;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.ledger.LedgerOperation.Transfer;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Matches the transfers of one pair's missing numbers with the target's credits, by transfer offset. Pair numbers cannot decide
 * that, because a diverged leader numbers the same transfers differently. Both logs are read backward from their ends.
 */
final class CreditMatcher {
    private static final int WINDOW_RECORDS = 4096;

    private final CreditCalls calls;
    private final List<MissingCredits> ranges;
    private final int shardCount;
    private final int sourceShard;
    private final int targetShard;
    private final NavigableMap<Long, OwedCredit> owedByOffset = new TreeMap<>();
    private final Set<Long> paidOffsets = new HashSet<>();

    /** The credit of any transfer after this offset is among the records that were read. */
    private long coveredAfterOffset = Long.MAX_VALUE;

    /** Any credit may be among the abandoned records of the target. */
    private boolean targetHasGap;

    /** The number under which the credit of the transfer at {@link #coveredAfterOffset} arrived. */
    private long firstRetainedNumber = Long.MAX_VALUE;

    private record OwedCredit(long transferOffset, RequestId transferId, Credit credit) {}

    CreditMatcher(CreditCalls calls, List<MissingCredits> ranges, int shardCount) {
        this.calls = calls;
        this.ranges = ranges;
        this.shardCount = shardCount;
        sourceShard = ranges.get(0).sourceShard();
        targetShard = ranges.get(0).targetShard();
    }

    CompletableFuture<CreditMatch> matchCredits() {
        return scanShard(sourceShard, this::collectTransfer)
                .thenCompose(unused -> owedByOffset.isEmpty()
                        ? CompletableFuture.completedFuture(true)
                        : scanShard(targetShard, this::matchCredit))
                .thenCompose(complete ->
                        complete ? CompletableFuture.completedFuture(true) : checkTrimmedCreditsAreEarlier())
                .thenApply(complete -> new CreditMatch(
                        ranges,
                        selectCredits(paidOffsets::contains),
                        selectCredits(offset -> !paidOffsets.contains(offset)
                                && !targetHasGap
                                && (complete || offset > coveredAfterOffset))));
    }

    /** Returns whether no earlier record is needed. */
    private boolean collectTransfer(LogRecord record) {
        LedgerResult result = LedgerResult.decode(record.result());
        if (!result.needsCredit()
                || !(LedgerOperation.decode(record.payload()) instanceof Transfer transfer)
                || Accounts.getShard(transfer.creditAccount(), shardCount) != targetShard) {
            return false;
        }
        if (ranges.stream().anyMatch(range -> range.contains(sourceShard, result.pairNumber()))) {
            Credit credit = new Credit(sourceShard, result.pairNumber(), transfer.creditAccount(), transfer.amount());
            owedByOffset.put(record.offset(), new OwedCredit(record.offset(), record.requestId(), credit));
        }
        return ranges.stream().allMatch(range -> result.pairNumber() <= range.firstPairNumber());
    }

    /** Returns whether no earlier record is needed: credits arrive in the order of their transfers. */
    private boolean matchCredit(LogRecord record) {
        CreditOrigin origin = CreditOrigin.of(record).orElse(null);
        LedgerStatus status = LedgerResult.decode(record.result()).status();
        if (origin == null
                || (status != LedgerStatus.OK && status != LedgerStatus.OVERFLOW)
                || !(LedgerOperation.decode(record.payload()) instanceof Credit credit)
                || credit.sourceShard() != sourceShard) {
            return false;
        }
        OwedCredit owed = owedByOffset.get(origin.transferOffset());
        if (owed != null
                && owed.credit().account() == credit.account()
                && owed.credit().amount() == credit.amount()
                && (origin.transferRequestId() == null || owed.transferId().equals(origin.transferRequestId()))) {
            paidOffsets.add(origin.transferOffset());
        }
        if (origin.transferOffset() < coveredAfterOffset) {
            coveredAfterOffset = origin.transferOffset();
            firstRetainedNumber = credit.pairNumber();
        }
        return origin.transferOffset() < owedByOffset.firstKey();
    }

    /**
     * Completes with whether the last trimmed credit is undisputed and precedes all missing numbers whose transfers are
     * retained. No trimmed credit can then belong to one of those transfers.
     */
    private CompletableFuture<Boolean> checkTrimmedCreditsAreEarlier() {
        if (ranges.stream()
                .filter(this::hasRetainedTransfer)
                .anyMatch(range -> !range.disputed() || range.firstPairNumber() < firstRetainedNumber)) {
            return CompletableFuture.completedFuture(false);
        }
        return firstRetainedNumber == 1
                ? CompletableFuture.completedFuture(true)
                : calls.awaitDelivery(sourceShard, targetShard, firstRetainedNumber - 1)
                        .thenApply(verdict -> !(verdict instanceof Never));
    }

    private boolean hasRetainedTransfer(MissingCredits range) {
        return owedByOffset.values().stream()
                .anyMatch(owed -> range.contains(sourceShard, owed.credit().pairNumber()));
    }

    private List<Credit> selectCredits(LongPredicate offsetCondition) {
        return owedByOffset.values().stream()
                .filter(owed -> offsetCondition.test(owed.transferOffset()))
                .map(OwedCredit::credit)
                .toList();
    }

    /** Completes with false if {@code visitor} needs a trimmed record. */
    private CompletableFuture<Boolean> scanShard(int shard, Predicate<LogRecord> visitor) {
        return calls.describe(shard)
                .thenCompose(description -> scanBefore(description, description.endOffset(), visitor));
    }

    private CompletableFuture<Boolean> scanBefore(
            ShardDescription shard, long endOffset, Predicate<LogRecord> visitor) {
        if (endOffset == shard.trimOffset()) {
            return CompletableFuture.completedFuture(endOffset == 0);
        }
        long fromOffset = Math.max(shard.trimOffset(), endOffset - WINDOW_RECORDS);
        return scanWindow(shard, fromOffset, endOffset, visitor)
                .thenCompose(finished ->
                        finished ? CompletableFuture.completedFuture(true) : scanBefore(shard, fromOffset, visitor));
    }

    /** Visits every record of the window, and completes with whether {@code visitor} returned true for any. */
    private CompletableFuture<Boolean> scanWindow(
            ShardDescription shard, long fromOffset, long endOffset, Predicate<LogRecord> visitor) {
        if (fromOffset == endOffset) {
            return CompletableFuture.completedFuture(false);
        }
        return readPage(shard, fromOffset, endOffset).thenCompose(page -> {
            boolean finished = page.records().stream().map(visitor::test).reduce(false, Boolean::logicalOr);
            return scanWindow(shard, page.nextOffset(), endOffset, visitor)
                    .thenApply(laterFinished -> finished || laterFinished);
        });
    }

    /** Completes with an empty page for abandoned records. */
    private CompletableFuture<RecordPage> readPage(ShardDescription shard, long fromOffset, long endOffset) {
        return calls.read(shard, fromOffset, (int) (endOffset - fromOffset)).exceptionallyCompose(failure -> {
            long nextOffset = calls.findSurvivingOffset(Futures.unwrapFailure(failure));
            if (nextOffset <= fromOffset) {
                return CompletableFuture.failedFuture(failure);
            }
            targetHasGap |= shard.shard() == targetShard;
            return CompletableFuture.completedFuture(
                    new RecordPage(List.of(), Math.min(nextOffset, endOffset), shard.endOffset(), shard.generation()));
        });
    }
}
