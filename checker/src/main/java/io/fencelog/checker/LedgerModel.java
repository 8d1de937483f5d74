package io.fencelog.checker;

import io.fencelog.checker.history.Answer;
import io.fencelog.checker.history.Answer.Result;
import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.HistoryFileReader;
import io.fencelog.checker.history.Operation;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import org.agrona.collections.Long2LongHashMap;

/**
 * Replays one shard's log and compares each result with its own. Where a balance or a pair counter is unknown, the
 * model accepts the logged result, so the uncertainty does not spread to other accounts. A balance leaves out the credits that were trimmed, which
 * {@link ShardCredits} checks.
 */
final class LedgerModel {
    /** Below every balance and pair number. */
    static final long UNKNOWN = Long.MIN_VALUE;

    private final int shard;
    private final int shardCount;
    private final ObservedLog log;
    private final CreditCheck credits;
    private final long trimmedCreditCount;
    private final Violations violations;
    private final BalanceKeys keys;
    private final AccountSettings settings = new AccountSettings();
    private final HoldTable holds = new HoldTable();

    /** By {@link BalanceKeys}. */
    private final Long2LongHashMap balances = new Long2LongHashMap(UNKNOWN);

    private final long[] nextSentNumbers;
    private final long[] nextCreditNumbers;
    private long checkedBalanceCount;

    /** Receives each balance that a record changes. */
    interface BalanceListener {
        void onBalance(long account, long offset, long balance);
    }

    LedgerModel(ObservedLog log, CreditCheck credits, Violations violations) {
        this.shard = log.getStart().shard();
        shardCount = credits.getShardCount();
        this.log = log;
        this.credits = credits;
        keys = credits.getKeys();
        trimmedCreditCount = credits.addCredits(log);
        this.violations = violations;
        nextSentNumbers = new long[shardCount];
        nextCreditNumbers = new long[shardCount];
        resetPairNumbers(log.getStartOffset() == 0 ? 1 : UNKNOWN);
    }

    /** Loads the initial balances, except those that a record at an unknown offset can have changed. */
    void loadBalances(HistoryFileReader history) {
        if (log.countUnexplainedOffsets() > trimmedCreditCount) {
            return;
        }
        history.readEach(
                shard,
                Event.InitialBalance.class,
                initial -> loadBalance(initial.account(), initial.balance(), initial));
        history.readEach(
                shard,
                Event.InitialCurrencyBalance.class,
                initial -> loadBalance(keys.getKey(initial.account(), initial.currency()), initial.balance(), initial));
        log.getRequestsWithoutOffset().forEach(this::invalidateBalances);
        invalidateBalances(log.getStart().fromOffset(), log.getStart().toOffset());
    }

    long getBalance(long account) {
        return balances.get(account);
    }

    long getCheckedBalanceCount() {
        return checkedBalanceCount;
    }

    void replayLog(BalanceListener listener) {
        for (RequestState request : log.getRequestsWithoutOffset()) {
            Operation operation = request.getOperation();
            for (Operation.Leg leg : operation.getLegs()) {
                credits.addTransferWithoutResult(shard, getShard(leg.account()), getKey(leg.account(), operation));
            }
        }
        if (log.getUnobservedCount() > 0) {
            Arrays.fill(nextCreditNumbers, UNKNOWN);
        }
        for (long offset = log.getStartOffset(); offset < log.getEndOffset(); offset++) {
            RequestState request = log.findRequest(offset);
            if (request == null) {
                if (log.getUnobservedCount() > trimmedCreditCount) {
                    resetPairNumbers(UNKNOWN);
                }
                continue;
            }
            Operation operation = request.getOperation();
            Answer actual = request.getAnswer();
            Answer expected = computeAnswer(request, operation, actual);
            if (!expected.equals(actual)) {
                violations.add(
                        Promise.LEDGER,
                        "expected result=" + expected.result() + " pairNumber=" + expected.pairNumber()
                                + (expected.pairNumbers().size() > 1 ? " of " + expected.pairNumbers() : ""),
                        request);
            }
            if (operation.kind() == Operation.Kind.HOLD && holds.isVoided(operation)) {
                violations.add(Promise.LEDGER, "a hold committed after its void", request);
            } else if (operation.kind() == Operation.Kind.VOID) {
                holds.addVoid(operation);
            }
            if (expected.result() == Result.HOLD_NOT_FOUND) {
                holds.removeHold(operation);
            } else if (expected.result() == Result.OK) {
                postOperation(request, operation, expected, listener);
            } else if (request.isCredit()) {
                balances.remove(getKey(operation)); // A later debit pays a held credit.
            }
            if (request.isCredit()) {
                nextCreditNumbers[(int) operation.counterparty()] = operation.pairNumber() + 1;
            }
        }
        invalidateBalances(log.getEnd().fromOffset(), log.getEnd().toOffset());
    }

    /** Returns the part of the balance that trimmed credits must explain, or {@link #UNKNOWN}. */
    long checkFinalBalance(Event.FinalBalance actual) {
        return checkFinalBalance(actual.account(), actual.balance(), actual);
    }

    void checkFinalBalance(Event.FinalCurrencyBalance actual) {
        checkFinalBalance(keys.getKey(actual.account(), actual.currency()), actual.balance(), actual);
    }

    boolean hasTrimmedCredits() {
        return trimmedCreditCount > 0;
    }

    private void loadBalance(long key, long balance, Event source) {
        if (balance < 0) {
            violations.add(Promise.LEDGER, "a balance is negative", source);
        } else {
            balances.put(key, balance);
        }
    }

    private long checkFinalBalance(long key, long actual, Event source) {
        long expected = balances.get(key);
        if (expected == UNKNOWN) {
            return UNKNOWN;
        }
        if (hasTrimmedCredits()) {
            credits.getShard(shard).addUnobservedAmount(key, actual - expected);
            return Math.max(0, actual - expected);
        }
        checkedBalanceCount++;
        if (expected != actual) {
            violations.add(Promise.LEDGER, "expected final balance=" + expected, source);
        }
        return 0;
    }

    private Answer computeAnswer(RequestState request, Operation operation, Answer actual) {
        if (operation.kind() != Operation.Kind.MALFORMED && getShard(operation.account()) != shard) {
            return Answer.of(actual.offset(), Result.WRONG_SHARD, 0);
        }
        return switch (operation.kind()) {
            case DEPOSIT ->
                Answer.of(actual.offset(), computeAddResult(getKey(operation), operation.amount(), actual), 0);
            case WITHDRAWAL, HOLD -> Answer.of(actual.offset(), computeDebitResult(request, actual), 0);
            case VOID -> Answer.of(actual.offset(), computeEndResult(request, actual), 0);
            case CAPTURE -> computeLegsAnswer(operation, computeEndResult(request, actual), actual);
            case SETTINGS -> Answer.of(actual.offset(), Result.OK, 0);
            case TRANSFER -> computeLegsAnswer(operation, computeDebitResult(request, actual), actual);
            case CREDIT -> computeCreditAnswer(operation, actual);
            case CLIENT_CREDIT ->
                actual.result() == Result.OK ? Answer.of(actual.offset(), Result.ALREADY_CREDITED, 0) : actual;
            case MALFORMED -> Answer.of(actual.offset(), Result.MALFORMED, 0);
        };
    }

    private Result computeDebitResult(RequestState request, Answer actual) {
        Operation debit = request.getOperation();
        long key = getKey(debit);
        long balance = balances.get(key);
        boolean isKnown = balance != UNKNOWN && settings.isKnown(debit.account());
        if (isKnown ? settings.isFrozen(debit.account(), key) : actual.result() == Result.ACCOUNT_FROZEN) {
            return Result.ACCOUNT_FROZEN;
        }
        boolean wasRefused = actual.result() == Result.INSUFFICIENT_FUNDS;
        long minBalance = debit.amount() - settings.getOverdraftLimit(key);
        boolean lacksFunds = isKnown
                ? (balance < 0 || balance - holds.getHeldBound(debit.account()) < minBalance)
                        && balance - holds.sumHeldAmount(request, !wasRefused) < minBalance
                : wasRefused;
        if (hasTrimmedCredits() && lacksFunds && !wasRefused) {
            balances.remove(key); // Trimmed credits may have funded the debit.
            return Result.OK;
        }
        return lacksFunds ? Result.INSUFFICIENT_FUNDS : Result.OK;
    }

    /** Returns whether a capture or a void ends its hold, apart from an overflow of a payee. */
    private Result computeEndResult(RequestState request, Answer actual) {
        Operation ending = request.getOperation();
        RequestState hold = holds.findHold(ending);
        boolean isKnown =
                settings.isKnown(ending.account()) && (hold != null || balances.get(getKey(ending)) != UNKNOWN);
        if (!isKnown) {
            return actual.result() == Result.OVERFLOW ? Result.OK : actual.result();
        }
        if (hold == null || (actual.result() == Result.HOLD_NOT_FOUND && HoldTable.mayHaveExpired(hold, request))) {
            return Result.HOLD_NOT_FOUND;
        }
        if (ending.kind() == Operation.Kind.VOID) {
            return Result.OK;
        }
        if (settings.isFrozen(ending.account(), getKey(ending))) {
            return Result.ACCOUNT_FROZEN;
        }
        return ending.amount() > hold.getOperation().amount() ? Result.EXCEEDS_HOLD : Result.OK;
    }

    private Answer computeLegsAnswer(Operation transfer, Result debitResult, Answer actual) {
        Result result = debitResult;
        List<Operation.Leg> legs = transfer.getLegs();
        List<Long> pairNumbers = new ArrayList<>();
        Map<Integer, Long> nextNumbers = new HashMap<>();
        for (int index = 0; index < legs.size() && result == Result.OK; index++) {
            long payee = legs.get(index).account();
            int targetShard = getShard(payee);
            if (targetShard != shard) {
                long number = nextNumbers.getOrDefault(targetShard, nextSentNumbers[targetShard]);
                if (number == UNKNOWN) {
                    number = actual.pairNumbers().size() > pairNumbers.size()
                            ? actual.pairNumbers().get(pairNumbers.size())
                            : 1;
                }
                pairNumbers.add(number);
                nextNumbers.put(targetShard, number + 1);
            } else if (payee != transfer.account()) {
                long amount = legs.stream()
                        .filter(leg -> leg.account() == payee)
                        .mapToLong(Operation.Leg::amount)
                        .sum();
                result = computeAddResult(getKey(payee, transfer), amount, actual);
            }
        }
        return new Answer(
                Answer.State.COMMITTED, actual.offset(), result, result == Result.OK ? pairNumbers : List.of());
    }

    private Answer computeCreditAnswer(Operation credit, Answer actual) {
        long nextNumber = nextCreditNumbers[(int) credit.counterparty()];
        if (credit.pairNumber() < nextNumber) {
            return Answer.of(actual.offset(), Result.ALREADY_CREDITED, 0);
        }
        if (nextNumber != UNKNOWN && credit.pairNumber() > nextNumber) {
            return Answer.of(actual.offset(), Result.CREDIT_OUT_OF_ORDER, nextNumber);
        }
        return Answer.of(actual.offset(), computeAddResult(getKey(credit), credit.amount(), actual), 0);
    }

    private Result computeAddResult(long key, long amount, Answer actual) {
        long balance = balances.get(key);
        boolean overflows = balance == UNKNOWN ? actual.result() == Result.OVERFLOW : balance > Long.MAX_VALUE - amount;
        return overflows ? Result.OVERFLOW : Result.OK;
    }

    private void postOperation(RequestState request, Operation operation, Answer answer, BalanceListener listener) {
        switch (operation.kind()) {
            case TRANSFER -> postLegs(request, operation, answer, listener);
            case CAPTURE -> {
                holds.removeHold(operation);
                postLegs(request, operation, answer, listener);
            }
            case HOLD -> holds.addHold(request);
            case VOID -> holds.removeHold(operation);
            case SETTINGS -> settings.applyChange(getKey(operation), operation);
            case WITHDRAWAL -> addAmount(getKey(operation), -operation.amount(), answer.offset(), listener);
            default -> addAmount(getKey(operation), operation.amount(), answer.offset(), listener);
        }
    }

    /** Reports each balance once, because no read can see a part of the legs. */
    private void postLegs(RequestState request, Operation transfer, Answer answer, BalanceListener listener) {
        Map<Long, Long> changes = new HashMap<>();
        Iterator<Long> pairNumbers = answer.pairNumbers().iterator();
        changes.put(getKey(transfer), -transfer.amount());
        for (Operation.Leg leg : transfer.getLegs()) {
            long payeeKey = getKey(leg.account(), transfer);
            int targetShard = getShard(leg.account());
            if (targetShard == shard) {
                changes.merge(payeeKey, leg.amount(), Long::sum);
            } else {
                long pairNumber = pairNumbers.next();
                nextSentNumbers[targetShard] = pairNumber + 1;
                credits.addTransfer(request, payeeKey, leg.amount(), targetShard, pairNumber);
            }
        }
        changes.forEach((key, change) -> addAmount(key, change, answer.offset(), listener));
    }

    private void addAmount(long key, long amount, long offset, BalanceListener listener) {
        long balance = balances.get(key);
        if (balance != UNKNOWN) {
            balances.put(key, balance + amount);
            listener.onBalance(key, offset, balance + amount);
        }
    }

    private void invalidateBalances(long fromOffset, long toOffset) {
        LongStream.range(fromOffset, toOffset)
                .mapToObj(log::findRequest)
                .filter(Objects::nonNull)
                .forEach(this::invalidateBalances);
    }

    private void invalidateBalances(RequestState request) {
        Operation operation = request.getOperation();
        balances.remove(getKey(operation));
        operation.getLegs().forEach(leg -> balances.remove(getKey(leg.account(), operation)));
        if (operation.kind() == Operation.Kind.SETTINGS || operation.details().holdId() != 0) {
            settings.invalidateAccount(operation.account());
        }
    }

    private long getKey(Operation operation) {
        return getKey(operation.account(), operation);
    }

    private long getKey(long account, Operation operation) {
        return keys.getKey(account, operation.details().currency());
    }

    private void resetPairNumbers(long nextNumber) {
        Arrays.fill(nextSentNumbers, nextNumber);
        Arrays.fill(nextCreditNumbers, nextNumber);
    }

    private int getShard(long account) {
        return getShard(account, shardCount);
    }

    static int getShard(long account, int shardCount) {
        CRC32 checksum = new CRC32();
        checksum.update(Long.toString(account).getBytes(StandardCharsets.US_ASCII));
        return (int) (checksum.getValue() % shardCount);
    }
}
