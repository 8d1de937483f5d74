package io.fencelog.checker;

import io.fencelog.checker.history.Answer;
import io.fencelog.checker.history.Answer.Result;
import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.HistoryFileReader;
import io.fencelog.checker.history.Operation;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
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
    /** No balance or pair number is negative. */
    static final long UNKNOWN = -1;

    private final int shard;
    private final int shardCount;
    private final ObservedLog log;
    private final CreditCheck credits;
    private final long trimmedCreditCount;
    private final Violations violations;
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
        history.readEach(shard, Event.InitialBalance.class, initial -> {
            if (initial.balance() < 0) {
                violations.add(Promise.LEDGER, "a balance is negative", initial);
            } else {
                balances.put(initial.account(), initial.balance());
            }
        });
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
            if (operation.kind() == Operation.Kind.TRANSFER) {
                credits.addTransferWithoutResult(shard, getShard(operation.counterparty()), operation.counterparty());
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
            Answer expected = computeAnswer(operation, actual);
            if (!expected.equals(actual)) {
                violations.add(
                        Promise.LEDGER,
                        "expected result=" + expected.result() + " pairNumber=" + expected.pairNumber(),
                        request);
            }
            if (expected.result() == Result.OK) {
                postOperation(request, operation, expected, listener);
            } else if (request.isCredit()) {
                balances.remove(operation.account()); // A later debit pays a held credit.
            }
            if (request.isCredit()) {
                nextCreditNumbers[(int) operation.counterparty()] = operation.pairNumber() + 1;
            }
        }
        invalidateBalances(log.getEnd().fromOffset(), log.getEnd().toOffset());
    }

    /** Returns the part of the balance that trimmed credits must explain, or {@link #UNKNOWN}. */
    long checkFinalBalance(Event.FinalBalance actual) {
        long expected = balances.get(actual.account());
        if (expected == UNKNOWN) {
            return UNKNOWN;
        }
        if (hasTrimmedCredits()) {
            credits.getShard(shard).addUnobservedAmount(actual.account(), actual.balance() - expected);
            return Math.max(0, actual.balance() - expected);
        }
        checkedBalanceCount++;
        if (expected != actual.balance()) {
            violations.add(Promise.LEDGER, "expected final balance=" + expected, actual);
        }
        return 0;
    }

    boolean hasTrimmedCredits() {
        return trimmedCreditCount > 0;
    }

    private Answer computeAnswer(Operation operation, Answer actual) {
        if (operation.kind() != Operation.Kind.MALFORMED && getShard(operation.account()) != shard) {
            return Answer.of(actual.offset(), Result.WRONG_SHARD, 0);
        }
        return switch (operation.kind()) {
            case DEPOSIT -> Answer.of(actual.offset(), computeAddResult(operation.account(), operation, actual), 0);
            case TRANSFER -> computeTransferAnswer(operation, actual);
            case CREDIT -> computeCreditAnswer(operation, actual);
            case CLIENT_CREDIT ->
                actual.result() == Result.OK ? Answer.of(actual.offset(), Result.ALREADY_CREDITED, 0) : actual;
            case MALFORMED -> Answer.of(actual.offset(), Result.MALFORMED, 0);
        };
    }

    private Answer computeTransferAnswer(Operation transfer, Answer actual) {
        long balance = balances.get(transfer.account());
        if (hasTrimmedCredits() && balance < transfer.amount() && actual.result() != Result.INSUFFICIENT_FUNDS) {
            balances.remove(transfer.account()); // Trimmed credits may have funded the transfer.
            balance = UNKNOWN;
        }
        if (balance == UNKNOWN ? actual.result() == Result.INSUFFICIENT_FUNDS : balance < transfer.amount()) {
            return Answer.of(actual.offset(), Result.INSUFFICIENT_FUNDS, 0);
        }
        int targetShard = getShard(transfer.counterparty());
        if (targetShard != shard) {
            long number = nextSentNumbers[targetShard];
            return Answer.of(actual.offset(), Result.OK, number == UNKNOWN ? Math.max(1, actual.pairNumber()) : number);
        }
        Result result = transfer.account() == transfer.counterparty()
                ? Result.OK
                : computeAddResult(transfer.counterparty(), transfer, actual);
        return Answer.of(actual.offset(), result, 0);
    }

    private Answer computeCreditAnswer(Operation credit, Answer actual) {
        long nextNumber = nextCreditNumbers[(int) credit.counterparty()];
        if (credit.pairNumber() < nextNumber) {
            return Answer.of(actual.offset(), Result.ALREADY_CREDITED, 0);
        }
        if (nextNumber != UNKNOWN && credit.pairNumber() > nextNumber) {
            return Answer.of(actual.offset(), Result.CREDIT_OUT_OF_ORDER, nextNumber);
        }
        return Answer.of(actual.offset(), computeAddResult(credit.account(), credit, actual), 0);
    }

    private Result computeAddResult(long account, Operation operation, Answer actual) {
        long balance = balances.get(account);
        boolean overflows =
                balance == UNKNOWN ? actual.result() == Result.OVERFLOW : balance > Long.MAX_VALUE - operation.amount();
        return overflows ? Result.OVERFLOW : Result.OK;
    }

    private void postOperation(RequestState request, Operation operation, Answer answer, BalanceListener listener) {
        if (operation.kind() != Operation.Kind.TRANSFER) {
            addAmount(operation.account(), operation.amount(), answer.offset(), listener);

            return;
        }
        int targetShard = getShard(operation.counterparty());
        if (targetShard != shard) {
            addAmount(operation.account(), -operation.amount(), answer.offset(), listener);
            nextSentNumbers[targetShard] = answer.pairNumber() + 1;
            credits.addTransfer(request, operation, targetShard, answer.pairNumber());
        } else if (operation.account() != operation.counterparty()) {
            addAmount(operation.account(), -operation.amount(), answer.offset(), listener);
            addAmount(operation.counterparty(), operation.amount(), answer.offset(), listener);
        }
    }

    private void addAmount(long account, long amount, long offset, BalanceListener listener) {
        long balance = balances.get(account);
        if (balance != UNKNOWN) {
            balances.put(account, balance + amount);
            listener.onBalance(account, offset, balance + amount);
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
        balances.remove(operation.account());
        if (operation.kind() == Operation.Kind.TRANSFER) {
            balances.remove(operation.counterparty());
        }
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
