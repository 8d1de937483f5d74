package io.fencelog.checker.history;

import java.util.List;

/**
 * What a reply or the log says about a request.
 *
 * @param offset {@link #NO_OFFSET} unless the request is committed and its details are retained
 * @param pairNumbers the numbers in the ledger's result that are not 0
 */
public record Answer(State state, long offset, Result result, List<Long> pairNumbers) {
    public static final long NO_OFFSET = -1;
    public static final Answer UNKNOWN = new Answer(State.UNKNOWN, NO_OFFSET, Result.NONE, List.of());
    public static final Answer NEVER = new Answer(State.NEVER, NO_OFFSET, Result.NONE, List.of());
    public static final Answer DETAILS_TRIMMED = new Answer(State.COMMITTED, NO_OFFSET, Result.NONE, List.of());

    /** Returns the answer for a committed request with details, and with no number if {@code pairNumber} is 0. */
    public static Answer of(long offset, Result result, long pairNumber) {
        return new Answer(State.COMMITTED, offset, result, pairNumber == 0 ? List.of() : List.of(pairNumber));
    }

    /** Returns the first of {@code pairNumbers}, or 0. */
    public long pairNumber() {
        return pairNumbers.isEmpty() ? 0 : pairNumbers.get(0);
    }

    /** The two verdicts, and the absence of one. */
    public enum State {
        UNKNOWN,
        COMMITTED,
        NEVER
    }

    /** The ledger's result of a committed record; {@link #NONE} if the answer has none. */
    public enum Result {
        NONE,
        OK,
        INSUFFICIENT_FUNDS,
        OVERFLOW,
        MALFORMED,
        WRONG_SHARD,
        ALREADY_CREDITED,
        CREDIT_OUT_OF_ORDER,
        ACCOUNT_FROZEN,
        HOLD_NOT_FOUND,
        EXCEEDS_HOLD
    }
}
