package io.fencelog.checker;

import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.Operation;

/** The transfers from one shard to another, and their credits. The source's thread adds the former, and the target's the latter.
 * Each leg counts as a transfer, and {@link BalanceKeys} names its payee. */
final class PairCredits {
    private final Event.CreditRange range;
    private final NumberedHashes transfers = new NumberedHashes();
    private final NumberedHashes credits = new NumberedHashes();
    /** The transfers within {@link #range}, including those whose result was trimmed before a client saw it. */
    private long transferCount;

    private long creditCount;

    PairCredits(Event.CreditRange range) {
        this.range = range;
    }

    /** Returns whether the history has this pair's counters. */
    boolean isRecorded() {
        return range.finalCount() >= 0;
    }

    /** Returns whether the target had not received {@code pairNumber} by the end. */
    boolean isUncredited(long pairNumber) {
        return pairNumber > range.finalCount();
    }

    /** Returns whether the transfer was credited during the history. */
    boolean addTransfer(long pairNumber, long payeeKey, long amount) {
        transfers.add(pairNumber, payeeKey, amount);
        transferCount += isInRange(pairNumber) ? 1 : 0;
        return isInRange(pairNumber);
    }

    void addTransferWithoutResult() {
        transferCount++;
    }

    /** Returns whether the credit is within the recorded range. */
    boolean addCredit(Operation credit, long payeeKey) {
        credits.add(credit.pairNumber(), payeeKey, credit.amount());
        creditCount += isInRange(credit.pairNumber()) ? 1 : 0;
        return isInRange(credit.pairNumber());
    }

    long countCredits() {
        return range.finalCount() - range.initialCount();
    }

    /** Returns how many credits the target counts that are not in its final log. */
    long countUnobservedCredits() {
        return countCredits() - creditCount;
    }

    /** Returns whether the history has a transfer for each credit that the target counts. */
    boolean hasAllTransfers() {
        return transferCount >= countCredits();
    }

    void checkObservedCredits(boolean sourceComplete, Violations violations) {
        credits.findMismatches(
                transfers,
                sourceComplete,
                pairNumber -> violations.add(
                        Promise.LEDGER,
                        "the credit with pairNumber=" + pairNumber + " matches no transfer of its source shard",
                        range));
    }

    private boolean isInRange(long pairNumber) {
        return pairNumber > range.initialCount() && !isUncredited(pairNumber);
    }
}
