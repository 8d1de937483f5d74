package io.fencelog.ledger;

import io.fencelog.api.Limits;
import io.fencelog.api.LogRecord;
import io.fencelog.api.MessageStream;
import io.fencelog.api.Never;
import io.fencelog.api.RequestId;
import io.fencelog.api.internal.MessageRepairs;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.ledger.LedgerOperation.Payment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Matches the transfers of one pair's missing numbers with the target's credits, by request ID and leg. Pair numbers and offsets cannot
 * decide that, because a diverged leader or a discarded generation gives the same transfers other ones.
 * Both logs are read backward from their ends.
 */
final class CreditMatcher {

    private final CreditCalls calls;
    private final List<MissingCredits> ranges;
    private final int shardCount;
    private final int sourceShard;
    private final int targetShard;
    private final NavigableMap<Long, OwedTransfer> owedByOffset = new TreeMap<>();
    private final Set<Long> correctedGenerations = new HashSet<>();
    private final Set<OwedLeg> paidLegs = new HashSet<>();
    private final Set<RequestId> matchedCreditIds = new HashSet<>();

    /** By the transfer's request ID, and by that of the replay or the original of a session's transfer. */
    private final Map<String, OwedTransfer> owedByRequestId = new HashMap<>();

    /** The transfers under {@code repair:GENERATION:KEY}, by the request IDs that the lost transfer {@code KEY} may have had. */
    private final Map<String, OwedTransfer> correctionsByRequestId = new HashMap<>();

    /** The arrived credits that name no transfer: those that an administrator has posted, and orphans of release 0.4.0. */
    private final Set<Credit> postedCredits = new HashSet<>();

    private final Set<List<Long>> unnamedOrphans = new HashSet<>();

    private Predicate<RequestId> isLostMessage = messageId -> false;

    /** The credit of any transfer after this offset is among the records that were read. */
    private long coveredAfterOffset = Long.MAX_VALUE;

    /** The number under which the credit of the transfer at {@link #coveredAfterOffset} arrived. */
    private long firstRetainedNumber = Long.MAX_VALUE;

    /** {@code legs} are those whose pair numbers are missing. */
    private record OwedTransfer(List<OwedLeg> legs, byte[] recordKey, String replayKey) {}

    private record OwedLeg(long transferOffset, int legIndex, Credit credit) {}

    CreditMatcher(CreditCalls calls, List<MissingCredits> ranges, int shardCount) {
        this.calls = calls;
        this.ranges = ranges;
        this.shardCount = shardCount;
        sourceShard = ranges.get(0).sourceShard();
        targetShard = ranges.get(0).targetShard();
    }

    CompletableFuture<CreditMatch> matchCredits() {
        LogScanner targetScanner = new LogScanner(calls, targetShard, this::matchCredit);
        return new LogScanner(calls, sourceShard, this::collectTransfer)
                .scanRecords()
                .thenCompose(unused -> owedByOffset.isEmpty()
                        ? CompletableFuture.completedFuture(true)
                        : calls.fetchLostMessages(sourceShard, targetShard).thenCompose(filter -> {
                            isLostMessage = filter;
                            return targetScanner.scanRecords();
                        }))
                .thenCompose(complete ->
                        complete ? CompletableFuture.completedFuture(true) : checkTrimmedCreditsAreEarlier())
                .thenApply(complete -> new CreditMatch(
                        ranges,
                        selectCredits(paidLegs::contains),
                        selectCredits(owed -> !paidLegs.contains(owed)
                                && !targetScanner.hasGap()
                                && !postedCredits.contains(owed.credit())
                                && !unnamedOrphans.contains(getPayment(owed.credit()))
                                && (complete || owed.transferOffset() > coveredAfterOffset)),
                        Set.copyOf(matchedCreditIds)));
    }

    /** Returns whether no earlier record is needed. */
    private boolean collectTransfer(LogRecord record) {
        List<OwedLeg> sentLegs = findSentLegs(record, targetShard, shardCount);
        if (sentLegs.isEmpty()) {
            return false;
        }
        List<OwedLeg> missingLegs = sentLegs.stream()
                .filter(leg -> ranges.stream()
                        .anyMatch(range ->
                                range.contains(sourceShard, leg.credit().pairNumber())))
                .toList();
        if (!missingLegs.isEmpty()) {
            String requestId = record.requestId().toString();
            String idempotencyKey = record.idempotencyKey();
            OwedTransfer owed =
                    new OwedTransfer(missingLegs, record.key(), Objects.requireNonNullElse(idempotencyKey, requestId));
            owedByOffset.put(record.offset(), owed);
            owedByRequestId.put(requestId, owed);
            owedByRequestId.put(
                    calls.getRequestId(sourceShard, record.key(), owed.replayKey())
                            .toString(),
                    owed);
            if (idempotencyKey != null) {
                owedByRequestId.putIfAbsent(idempotencyKey, owed);
                MessageRepairs.findCorrectedKey(idempotencyKey).ifPresent(correctedKey -> {
                    correctionsByRequestId.put(correctedKey, owed);
                    correctionsByRequestId.put(
                            calls.getRequestId(sourceShard, record.key(), correctedKey)
                                    .toString(),
                            owed);
                });
            }
        }
        return ranges.stream().allMatch(range -> sentLegs.get(0).credit().pairNumber() <= range.firstPairNumber());
    }

    /** Returns whether no earlier record is needed: credits arrive in the order of their transfers. */
    private boolean matchCredit(LogRecord record) {
        CreditOrigin origin = CreditOrigin.of(record).orElse(null);
        Credit credit = findArrivedCredit(record, sourceShard);
        if (credit == null) {
            matchRepair(record);
            return false;
        }
        if (origin == null) {
            if (MessageStream.of(record.requestId()).isPresent()) {
                postedCredits.add(credit);
            }
            return false;
        }
        boolean isLost = isLostMessage.test(record.requestId());
        RequestId transferId = origin.transferRequestId();
        if (isLost && transferId == null) {
            unnamedOrphans.add(getPayment(credit));
            return false;
        }
        if (isLost) {
            addCorrectionIds(MessageStream.ofEpoch(record.requestId().epoch()).generation());
        }
        OwedTransfer owed = transferId == null
                ? owedByOffset.get(origin.transferOffset())
                : owedByRequestId.get(transferId.toString());
        if (owed == null && isLost) {
            owed = correctionsByRequestId.get(String.valueOf(transferId));
        }
        for (OwedLeg leg : owed == null ? List.<OwedLeg>of() : owed.legs()) {
            if (leg.legIndex() == origin.legIndex() && getPayment(leg.credit()).equals(getPayment(credit))) {
                paidLegs.add(leg);
                matchedCreditIds.add(record.requestId());
            }
        }
        if (isLost) {
            // Its transfer offset belongs to another history.
            return false;
        }
        if (origin.transferOffset() < coveredAfterOffset) {
            coveredAfterOffset = origin.transferOffset();
            firstRetainedNumber = credit.pairNumber();
        }
        return origin.transferOffset() < owedByOffset.firstKey();
    }

    /** In a discarded {@code generation}, an operator may have replayed each transfer with the prefix of corrections before its key. */
    private void addCorrectionIds(long generation) {
        if (correctedGenerations.add(generation)) {
            for (OwedTransfer owed : owedByOffset.values()) {
                String key = MessageRepairs.KEY_PREFIX + generation + ":" + owed.replayKey();
                if (key.length() <= Limits.MAX_IDEMPOTENCY_KEY_LENGTH) {
                    owedByRequestId.putIfAbsent(
                            calls.getRequestId(sourceShard, owed.recordKey(), key)
                                    .toString(),
                            owed);
                }
            }
        }
    }

    /** An operator's deposit has replaced a credit that both shards had lost, and the source may have regained its transfer. */
    private void matchRepair(LogRecord record) {
        RequestId messageId = Optional.ofNullable(record.idempotencyKey())
                .flatMap(MessageRepairs::findMessageId)
                .orElse(null);
        if (messageId != null
                && MessageStream.ofEpoch(messageId.epoch()).sourceShard() == sourceShard
                && !isLostMessage.test(messageId)
                && LedgerResult.decode(record.result()).isPosted()
                && LedgerOperation.decode(record.payload()) instanceof LedgerOperation.Deposit deposit) {
            Credit credit = new Credit(
                    sourceShard, messageId.sequence(), deposit.account(), deposit.amount(), deposit.currency());
            streamOwedLegs().filter(owed -> owed.credit().equals(credit)).forEach(paidLegs::add);
        }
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
        return streamOwedLegs()
                .anyMatch(owed -> range.contains(sourceShard, owed.credit().pairNumber()));
    }

    private List<Credit> selectCredits(Predicate<OwedLeg> condition) {
        return streamOwedLegs().filter(condition).map(OwedLeg::credit).toList();
    }

    private Stream<OwedLeg> streamOwedLegs() {
        return owedByOffset.values().stream().flatMap(owed -> owed.legs().stream());
    }

    /** Returns the credit from {@code sourceShard} that {@code record} has paid or holds, if any. */
    static @Nullable Credit findArrivedCredit(LogRecord record, int sourceShard) {
        LedgerStatus status = LedgerResult.decode(record.result()).status();
        boolean isHeld = status == LedgerStatus.OVERFLOW
                && MessageStream.of(record.requestId()).isPresent();
        return (status == LedgerStatus.OK || isHeld)
                        && LedgerOperation.decode(record.payload()) instanceof Credit credit
                        && credit.sourceShard() == sourceShard
                ? credit
                : null;
    }

    private static List<Long> getPayment(Credit credit) {
        return List.of(credit.account(), credit.amount(), Currencies.encodeName(credit.currency()));
    }

    /** Returns the credits for {@code targetShard} that {@code record} has sent. */
    static Stream<Credit> findSentCredits(LogRecord record, int targetShard, int shardCount) {
        return findSentLegs(record, targetShard, shardCount).stream().map(OwedLeg::credit);
    }

    private static List<OwedLeg> findSentLegs(LogRecord record, int targetShard, int shardCount) {
        LedgerResult result = LedgerResult.decode(record.result());
        List<OwedLeg> legs = new ArrayList<>();
        if (result.needsCredit() && LedgerOperation.decode(record.payload()) instanceof Payment payment) {
            for (int legIndex = 0; legIndex < payment.legs().size(); legIndex++) {
                Credit credit = payment.findCredit(record.requestId().shard(), result, legIndex);
                if (credit != null && Accounts.getShard(credit.account(), shardCount) == targetShard) {
                    legs.add(new OwedLeg(record.offset(), legIndex, credit));
                }
            }
        }
        return legs;
    }
}
