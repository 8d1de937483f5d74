package io.fencelog.ledger.client;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Unknown;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.LogOperations;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.ledger.LedgerStateMachine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Interprets the outcomes and records of a ledger's log. */
final class LedgerRecords {
    private LedgerRecords() {}

    /** Throws {@link IllegalArgumentException} unless the cluster runs the ledger. */
    static void checkStateMachine(LogOperations log) {
        String stateMachine = log.getMetadata().stateMachine();
        if (!stateMachine.equals(LedgerStateMachine.NAME)) {
            throw new IllegalArgumentException("expected a cluster with stateMachine=ledger, found " + stateMachine);
        }
    }

    static void checkSessionOperation(LedgerOperation operation) {
        if (operation instanceof LedgerOperation.Hold) {
            throw new IllegalArgumentException(
                    "a hold needs an idempotency key, which names it; use KeyedLedgerClient");
        }
    }

    static LedgerOutcome toLedgerOutcome(Outcome outcome, byte[] payload) {
        return toLedgerOutcome(outcome, payload, null);
    }

    /** Converts an outcome. {@code payload} is decoded only if the result needs a credit. */
    static LedgerOutcome toLedgerOutcome(Outcome outcome, byte[] payload, @Nullable PaymentKey key) {
        RequestId id = outcome.requestId();
        if (!(outcome instanceof Committed committed)) {
            return outcome instanceof Unknown unknown
                    ? new LedgerOutcome.Unknown(id, unknown.cause(), key)
                    : new LedgerOutcome.Never(id, key);
        }
        if (committed.detailsTrimmed()) {
            return new LedgerOutcome.DetailsTrimmed(id);
        }
        LedgerResult result = LedgerResult.decode(committed.result());
        return result.isPosted()
                ? new LedgerOutcome.Posted(id, committed.offset(), key, findCredits(id.shard(), payload, result))
                : new LedgerOutcome.Refused(id, committed.offset(), result.status(), key);
    }

    static boolean hasCode(Throwable failure, ErrorCode code) {
        return Futures.unwrapFailure(failure) instanceof FencelogException refusal && refusal.getCode() == code;
    }

    private static List<Credit> findCredits(int sourceShard, byte[] payload, LedgerResult result) {
        return result.needsCredit()
                        && payload.length > 0
                        && LedgerOperation.decode(payload) instanceof LedgerOperation.Payment payment
                ? payment.findCredits(sourceShard, result)
                : List.of();
    }
}
