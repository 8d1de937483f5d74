package io.fencelog.ledger;

import io.fencelog.api.RecordView;
import io.fencelog.api.ShardMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Posts the legs of a {@link LedgerOperation.Payment}, all or none, and creates their credits. */
final class PaymentRules {
    private final LedgerState state;
    private final CreditRules creditRules;
    private final ResultWriter results;
    private final CreditMessage outgoingCredit = new CreditMessage();

    /** The shard of each leg's payee, in the payment that {@link #postLegs} is applying. */
    private final int[] legShards = new int[Leg.MAX_COUNT];

    PaymentRules(LedgerState state, CreditRules creditRules, ResultWriter results) {
        this.state = state;
        this.creditRules = creditRules;
        this.results = results;
    }

    byte[] applyTransfer(RecordView record, long currency, long debitAccount, long amount) {
        if (OperationLayout.getLegAccount(record.getArray(), record.getPayloadIndex(), 0) < 0) {
            return results.encode(LedgerStatus.MALFORMED);
        }
        Book book = state.books.findBook(currency);
        LedgerStatus refusal = state.books.findDebitRefusal(book, debitAccount, amount);
        return refusal == null ? postLegs(record, book, debitAccount) : results.encode(refusal);
    }

    /**
     * Posts a payment whose funds the caller has checked, unless it would overflow the balance of a payee on this shard. A leg to
     * {@code debitAccount} itself moves nothing.
     */
    byte[] postLegs(RecordView record, Book book, long debitAccount) {
        byte[] array = record.getArray();
        int index = record.getPayloadIndex();
        int legCount = OperationLayout.getLegCount(array, index);
        long debitAmount = 0;
        boolean sendsCredit = false;
        for (int legIndex = 0; legIndex < legCount; legIndex++) {
            long payee = OperationLayout.getLegAccount(array, index, legIndex);
            legShards[legIndex] = state.getShard(payee);
            if (legShards[legIndex] != state.shard) {
                sendsCredit = true;
            } else if (payee != debitAccount && sumLegsTo(array, index, payee) > book.getHeadroom(payee)) {
                return results.encode(LedgerStatus.OVERFLOW);
            }
            debitAmount += payee == debitAccount ? 0 : OperationLayout.getLegAmount(array, index, legIndex);
        }
        if (debitAmount > 0) {
            state.changeBalance(record, book, debitAccount, -debitAmount);
            creditRules.payHeldCredits(record, book, debitAccount);
        }
        byte[] result = results.startResult(LedgerStatus.OK, sendsCredit ? legCount : 0);
        for (int legIndex = 0; legIndex < legCount; legIndex++) {
            long pairNumber = postLeg(record, book, debitAccount, legIndex);
            if (sendsCredit) {
                ResultWriter.setPairNumber(result, legIndex, pairNumber);
            }
        }
        return result;
    }

    /** Returns the credits of a well-formed record, without reading the state. {@code pairNumbers} maps a leg's index to its number. */
    List<ShardMessage> createMessages(RecordView record, IntToLongFunction pairNumbers) {
        byte[] array = record.getArray();
        int index = record.getPayloadIndex();
        List<ShardMessage> messages = new ArrayList<>();
        for (int legIndex = 0; legIndex < OperationLayout.getLegCount(array, index); legIndex++) {
            long payee = OperationLayout.getLegAccount(array, index, legIndex);
            if (payee >= 0 && state.getShard(payee) != state.shard) {
                messages.add(CreditMessage.create(
                        record, legIndex, state.shard, state.getShard(payee), pairNumbers.applyAsLong(legIndex)));
            }
        }
        return messages;
    }

    /** Returns whether a well-formed payment has a payee on this shard that has no balance in {@code book} yet. */
    boolean hasNewPayee(byte[] array, int index, Book book) {
        for (int legIndex = 0; legIndex < OperationLayout.getLegCount(array, index); legIndex++) {
            long payee = OperationLayout.getLegAccount(array, index, legIndex);
            if (payee >= 0 && state.getShard(payee) == state.shard && !book.balances.containsKey(payee)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the pair number of the leg's credit, or 0 if its payee is on this shard. */
    private long postLeg(RecordView record, Book book, long debitAccount, int legIndex) {
        long payee = OperationLayout.getLegAccount(record.getArray(), record.getPayloadIndex(), legIndex);
        long amount = OperationLayout.getLegAmount(record.getArray(), record.getPayloadIndex(), legIndex);
        int targetShard = legShards[legIndex];
        if (targetShard == state.shard) {
            if (payee != debitAccount) {
                state.changeBalance(record, book, payee, amount);
            }
            return 0;
        }
        long pairNumber = state.postOutgoing(book, targetShard, amount);
        CreditAccounts credits = state.credits;
        if (credits != null) {
            credits.recordSent(targetShard, pairNumber, book.currency, payee, amount);
            outgoingCredit.setLeg(record, legIndex, state.shard, pairNumber);
            outgoingCredit.sendWithTotals(
                    record, targetShard, credits.getSentAmount(targetShard), credits.getSentHash(targetShard));
        }
        return pairNumber;
    }

    private static long sumLegsTo(byte[] array, int index, long payee) {
        long sum = 0;
        for (int legIndex = 0; legIndex < OperationLayout.getLegCount(array, index); legIndex++) {
            if (OperationLayout.getLegAccount(array, index, legIndex) == payee) {
                sum += OperationLayout.getLegAmount(array, index, legIndex);
            }
        }
        return sum;
    }
}
