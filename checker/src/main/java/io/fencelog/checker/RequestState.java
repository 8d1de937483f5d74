package io.fencelog.checker;

import io.fencelog.checker.history.Answer;
import io.fencelog.checker.history.Operation;
import io.fencelog.checker.history.RequestKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Everything that the history says about one request ID, in one flat object because a shard can have tens of millions. */
final class RequestState {
    static final long NO_TIME = Long.MAX_VALUE;

    final Session session;
    final long sequence;

    /** Whether a recorded client sent this request. If so, {@link #transferId} and {@link #invokeMicros} are set. */
    boolean written;

    /** Whether the final log holds this request. */
    boolean logged;

    long transferId;
    long invokeMicros = NO_TIME;

    /** When a client first received a verdict. */
    long settledMicros = NO_TIME;

    Answer.State state = Answer.State.UNKNOWN;
    long offset = Answer.NO_OFFSET;
    Answer.Result result = Answer.Result.NONE;
    private long resultPairNumber;

    /** Null unless the result has several. */
    private @Nullable List<Long> resultPairNumbers;

    private Operation.Kind kind = Operation.Kind.MALFORMED;
    private long account;
    private long counterparty;
    private long amount;
    private long pairNumber;
    private int checksum;
    private Operation.Details details = Operation.Details.NONE;

    RequestState(Session session, long sequence) {
        this.session = session;
        this.sequence = sequence;
    }

    /** Returns whether {@link #getOperation} is known. It is not for a request that was only resolved. */
    boolean hasOperation() {
        return written || logged;
    }

    /** Returns whether the cluster delivered this record as the second half of a transfer. */
    boolean isCredit() {
        return kind == Operation.Kind.CREDIT;
    }

    Operation getOperation() {
        return new Operation(kind, account, counterparty, amount, pairNumber, checksum, details);
    }

    void setOperation(Operation operation) {
        kind = operation.kind();
        account = operation.account();
        counterparty = operation.counterparty();
        amount = operation.amount();
        pairNumber = operation.pairNumber();
        checksum = operation.checksum();
        details = operation.details();
    }

    Answer getAnswer() {
        List<Long> singleNumber = resultPairNumber == 0 ? List.of() : List.of(resultPairNumber);
        return new Answer(state, offset, result, resultPairNumbers == null ? singleNumber : resultPairNumbers);
    }

    void setAnswer(Answer answer) {
        state = answer.state();
        offset = answer.offset();
        result = answer.result();
        resultPairNumber = answer.pairNumber();
        resultPairNumbers = answer.pairNumbers().size() > 1 ? answer.pairNumbers() : null;
    }

    RequestKey getKey() {
        return new RequestKey(session.clientId(), session.shard(), session.epoch(), sequence);
    }

    @Override
    public String toString() {
        return "request=" + getKey()
                + (written ? " transferId=" + transferId + " invokeMicros=" + invokeMicros : "")
                + (settledMicros == NO_TIME ? "" : " settledMicros=" + settledMicros)
                + " logged=" + logged + " " + getAnswer()
                + (hasOperation() ? " " + getOperation() : "");
    }

    record Session(String clientId, int shard, long epoch) {}
}
