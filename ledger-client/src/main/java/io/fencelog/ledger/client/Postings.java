package io.fencelog.ledger.client;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.HistoryLostException;
import io.fencelog.api.RequestId;
import io.fencelog.api.Verdict;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.LogOperations;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The calls that follow the verdict of an operation, with or without a session. They read outside the caller's session,
 * whose {@code FENCED} or {@code HISTORY_LOST} says nothing about the posting.
 */
final class Postings {
    private static final byte[] NO_PAYLOAD = {};

    private Postings() {}

    /** Reads the record of a transfer between shards for its credit. The result of a keyed one outlasts the record. */
    static CompletableFuture<LedgerOutcome> readOutcome(LogOperations log, Verdict verdict, @Nullable PaymentKey key) {
        RequestId id = verdict.requestId();
        if (!(verdict instanceof Committed committed) || !needsCredit(committed)) {
            return CompletableFuture.completedFuture(LedgerRecords.toLedgerOutcome(verdict, NO_PAYLOAD, key));
        }
        LedgerOutcome trimmed = KeyId.isKeyEpoch(id.epoch())
                ? LedgerRecords.toLedgerOutcome(verdict, NO_PAYLOAD, key)
                : new LedgerOutcome.DetailsTrimmed(id);
        return new ClientLedgerCalls(log.withoutSession())
                .readRecord(id, committed.offset())
                .thenApply(record -> LedgerRecords.toLedgerOutcome(verdict, record.payload(), key))
                .exceptionallyCompose(failure -> isTrimmedOrAbandoned(failure, committed.offset())
                        ? CompletableFuture.completedFuture(trimmed)
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean isTrimmedOrAbandoned(Throwable failure, long offset) {
        return LedgerRecords.hasCode(failure, ErrorCode.OFFSET_TRIMMED)
                || (Futures.unwrapFailure(failure) instanceof HistoryLostException loss
                        && loss.getSurvivingOffset() > offset);
    }

    static FencelogException createLoss(long offset) {
        return new FencelogException(
                ErrorCode.HISTORY_LOST, "the surviving history lacks the transfer at offset=" + offset);
    }

    /** {@code outcome} must be that of an append, whose payload shows whether there is a credit. */
    static CompletableFuture<LedgerOutcome> awaitCreditIfPosted(LogOperations log, LedgerOutcome outcome) {
        return outcome instanceof LedgerOutcome.Posted posted && posted.credit() != null
                ? awaitCredit(log, posted).thenApply(unused -> outcome)
                : CompletableFuture.completedFuture(outcome);
    }

    /** Implements {@link LedgerClient#postCredit}. */
    static CompletableFuture<@Nullable Void> awaitCredit(LogOperations log, LedgerOutcome.Posted transfer) {
        LedgerCalls calls = new ClientLedgerCalls(
                log.withoutSession(), Generation.ofRequest(transfer.requestId()), () -> checkTransfer(log, transfer));
        CompletableFuture<@Nullable Void> paid = transfer.credits().isEmpty()
                ? checkTransfer(log, transfer)
                : calls.awaitCredits(transfer.credits(), log.getShardCount()).thenAccept(statuses -> {
                    for (int index = 0; index < statuses.size(); index++) {
                        checkPaid(transfer.credits().get(index), statuses.get(index));
                    }
                });
        return paid.exceptionally(failure -> {
            throw new CreditPendingException(transfer, Futures.unwrapFailure(failure));
        });
    }

    /** Fails unless the shard's current history has {@code transfer}. A session's request that is lost gets {@code HISTORY_LOST}. */
    private static CompletableFuture<@Nullable Void> checkTransfer(LogOperations log, LedgerOutcome.Posted transfer) {
        RequestId id = transfer.requestId();
        if (!KeyId.isKeyEpoch(id.epoch())) {
            return log.resolve(id).thenAccept(verdict -> {
                if (!(verdict instanceof Committed)) {
                    throw createLoss(transfer.offset());
                }
            });
        }
        PaymentKey key = transfer.key();
        return (key == null
                        ? log.lookUp(id)
                        : log.lookUp(Accounts.getKey(key.account()), key.idempotencyKey(), key.createdAtMillis()))
                .thenAccept(verdict -> checkKeyedTransfer(transfer, verdict));
    }

    /** A keyed request ID does not tell its generation, in which another transfer may have had the same pair number. */
    private static void checkKeyedTransfer(LedgerOutcome.Posted transfer, Optional<Verdict> verdict) {
        List<Long> pairNumbers =
                transfer.credits().stream().map(Credit::pairNumber).toList();
        if (!(verdict.orElse(null) instanceof Committed committed)
                || committed.offset() != transfer.offset()
                || (!pairNumbers.isEmpty() && !pairNumbers.equals(listPairNumbers(committed)))) {
            throw createLoss(transfer.offset());
        }
        if (transfer.credit() == null && needsCredit(committed)) {
            throw new FencelogException(
                    ErrorCode.OFFSET_TRIMMED,
                    "the record with the payee was trimmed; repeat the transfer with its idempotency key to wait for the credit");
        }
    }

    private static List<Long> listPairNumbers(Committed committed) {
        return LedgerResult.decode(committed.result()).pairNumbers().stream()
                .filter(pairNumber -> pairNumber != 0)
                .toList();
    }

    private static boolean needsCredit(Committed committed) {
        return !committed.detailsTrimmed()
                && LedgerResult.decode(committed.result()).needsCredit();
    }

    private static void checkPaid(Credit credit, LedgerStatus status) {
        if (status == LedgerStatus.OVERFLOW) {
            throw new CreditPendingException.HeldCreditException(credit);
        }
        if (status != LedgerStatus.ALREADY_CREDITED) {
            throw new FencelogException(
                    ErrorCode.UNAVAILABLE, credit + " was not delivered; `fencelog ledger audit` lists it");
        }
    }
}
