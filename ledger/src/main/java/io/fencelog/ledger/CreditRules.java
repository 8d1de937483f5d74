package io.fencelog.ledger;

import io.fencelog.api.Limits;
import io.fencelog.api.RecordView;

/** Applies credits, and the changes by which an administrator accounts for lost ones. */
final class CreditRules {
    private final LedgerState state;
    private final ResultWriter results;

    CreditRules(LedgerState state, ResultWriter results) {
        this.results = results;
        this.state = state;
    }

    byte[] applyCredit(RecordView record, long currency, long account, long amount) {
        int sourceShard = OperationLayout.getSourceShard(record.getArray(), record.getPayloadIndex());
        long pairNumber = OperationLayout.getPairNumber(record.getArray(), record.getPayloadIndex());
        if (state.credits == null) {
            return applyClientCredit(record, sourceShard, pairNumber, account, amount);
        }
        if (!state.isOtherShard(sourceShard)) {
            // A diverged source can send any payload, and an exception would halt every replica of this shard.
            return results.encode(LedgerStatus.MALFORMED);
        }
        if (state.isOtherShard(record.getSourceShard())) {
            state.credits.recordReceived(
                    record, state.internalAccounts.getCreditedCount(sourceShard), currency, account, amount);
            state.internalAccounts.setCreditedCount(sourceShard, pairNumber);
        } else if (!record.isMessage() || state.credits.removeMissing(sourceShard, pairNumber, pairNumber) == 0) {
            return encodeCreditStatus(sourceShard, pairNumber);
        }
        if (tryPayCredit(record, state.books.openBook(currency), sourceShard, account, amount)) {
            return results.encode(LedgerStatus.OK);
        }
        state.credits.holdCredit(
                new HeldCredits.HeldCredit(sourceShard, pairNumber, currency, account, amount, record.getOffset()));
        return results.encode(LedgerStatus.OVERFLOW);
    }

    /** Posts a missing credit. The shard sends it to itself, so that subscribers see it; the result has that message's number. */
    byte[] applyChange(RecordView change) {
        byte[] payload = change.copyPayload();
        if (payload.length == AcceptedLoss.BYTES && payload[0] == AcceptedLoss.TYPE) {
            AcceptedLoss loss = AcceptedLoss.decode(OperationLayout.wrap(payload));
            Limits.checkRange("otherShard", loss.otherShard(), 0, state.shardCount - 1L);
            state.requireCredits().acceptLoss(loss);
            return results.encode(LedgerStatus.OK);
        }
        if (payload.length == LedgerOperation.Credit.BYTES && payload[0] == OperationLayout.ARRIVAL) {
            return recordArrival(OperationLayout.getSourceShard(payload, 0), OperationLayout.getPairNumber(payload, 0));
        }
        if (!(LedgerOperation.decode(payload) instanceof LedgerOperation.Credit credit)) {
            throw new IllegalArgumentException("an administrative change of the ledger must be a credit");
        }
        state.checkLocalAccount(credit.account());
        return state.requireCredits().isMissing(credit.sourceShard(), credit.pairNumber())
                ? results.encode(LedgerStatus.OK, change.sendMessage(state.shard, credit.getKey(), credit.encode()))
                : encodeCreditStatus(credit.sourceShard(), credit.pairNumber());
    }

    void recordMissing(MissingCredits range) {
        if (range.sourceShard() != state.shard) {
            state.requireCredits().recordSkipped(range);
            state.internalAccounts.setCreditedCount(range.sourceShard(), range.lastPairNumber());
        }
    }

    byte[] encodeCreditStatus(int sourceShard, long pairNumber) {
        if (!state.isOtherShard(sourceShard) || pairNumber <= 0) {
            return results.encode(LedgerStatus.MALFORMED);
        }
        long expectedNumber = state.internalAccounts.getCreditedCount(sourceShard) + 1;
        if (pairNumber >= expectedNumber
                || (state.credits != null && state.credits.isMissing(sourceShard, pairNumber))) {
            return results.encode(LedgerStatus.CREDIT_OUT_OF_ORDER, Math.min(pairNumber, expectedNumber));
        }
        return results.encode(
                state.credits != null && state.credits.isHeld(sourceShard, pairNumber)
                        ? LedgerStatus.OVERFLOW
                        : LedgerStatus.ALREADY_CREDITED);
    }

    /** Pays the held credits that fit after a debit of {@code account}. They share one entry, unless their sum overflows. */
    void payHeldCredits(RecordView record, Book book, long account) {
        long pendingAmount = 0;
        while (state.credits != null && state.credits.hasHeldCredits()) {
            long headroom = Long.MAX_VALUE - Math.max(0, book.balances.get(account) + pendingAmount);
            HeldCredits.HeldCredit credit = state.credits.releaseCredit(book.currency, account, headroom);
            if (credit == null) {
                break;
            }
            if (credit.amount() > Long.MAX_VALUE - pendingAmount) {
                state.changeBalance(record, book, account, pendingAmount);
                pendingAmount = 0;
            }
            pendingAmount += credit.amount();
            state.postIncoming(book, credit.sourceShard(), credit.amount());
        }
        if (pendingAmount > 0) {
            state.changeBalance(record, book, account, pendingAmount);
        }
    }

    /** The rule before {@link LedgerStateMachine#onMessagesEnabled}: the next pair number is posted, and stays unused if it overflows. */
    private byte[] applyClientCredit(RecordView record, int sourceShard, long pairNumber, long account, long amount) {
        if (!state.isOtherShard(sourceShard)
                || pairNumber != state.internalAccounts.getCreditedCount(sourceShard) + 1) {
            return encodeCreditStatus(sourceShard, pairNumber);
        }
        if (!tryPayCredit(record, state.books.unnamed, sourceShard, account, amount)) {
            return results.encode(LedgerStatus.OVERFLOW);
        }
        state.internalAccounts.setCreditedCount(sourceShard, pairNumber);
        return results.encode(LedgerStatus.OK);
    }

    private byte[] recordArrival(int sourceShard, long pairNumber) {
        if (state.isOtherShard(sourceShard)) {
            state.requireCredits().removeMissing(sourceShard, pairNumber, pairNumber);
        }
        return encodeCreditStatus(sourceShard, pairNumber);
    }

    /** Moves {@code amount} from a clearing account to {@code account}, or returns false if that would overflow. */
    private boolean tryPayCredit(RecordView record, Book book, int sourceShard, long account, long amount) {
        boolean paid = state.tryCredit(record, book, account, amount);
        if (paid) {
            state.postIncoming(book, sourceShard, amount);
        }
        return paid;
    }
}
