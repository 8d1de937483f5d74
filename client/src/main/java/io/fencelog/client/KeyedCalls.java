package io.fencelog.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Verdict;
import io.fencelog.client.core.Replies;
import io.fencelog.client.core.ShardBacklog;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
import java.util.concurrent.CompletableFuture;

/** The calls with an idempotency key. They are idempotent, so they need no session and are retried like reads. */
final class KeyedCalls {
    /** A keyed append has its own call, timer and attempt, which the records of a session share. */
    private static final int CALL_OVERHEAD_BYTES = 512;

    private KeyedCalls() {}

    /** Does not resolve the request at the deadline: that would use up the key, which the caller may want to send again. */
    static CompletableFuture<Outcome> append(LogOperations log, RequestId id, Command.Append append) {
        if (log.isClosed()) {
            return CompletableFuture.failedFuture(PendingCall.createClosedException());
        }
        IoLoop loop = log.selectLoop(id.shard());
        AppendBudget budget = loop.getBudget();
        long chargeBytes = AppendBudget.computeCharge(append.getPayloadBytes()) + CALL_OVERHEAD_BYTES;
        budget.checkCapacity(id.shard(), chargeBytes);
        budget.charge(chargeBytes);
        ShardBacklog backlog = budget.getBacklog(id.shard());
        backlog.addAppend();
        long startMillis = TimeSource.SYSTEM.getMonotonicMillis();
        return PendingCall.startUnlimited(
                loop,
                log.createOutcomeExecutor(id.shard()),
                (core, call) -> log.sendKeyedAppend(core, id.shard(), append, startMillis, reply -> {
                    backlog.removeAppend();
                    call.completeWith(() -> {
                        budget.release(chargeBytes);
                        return toOutcome(id, reply);
                    });
                }));
    }

    /** A call ends with {@code DISK_FULL} only if each of its attempts was refused with that code. */
    private static Outcome toOutcome(RequestId id, Reply reply) {
        if (!(reply instanceof Reply.Failure failure && failure.code().isRetriable())) {
            return toVerdict(id, reply);
        }
        if (failure.code() == ErrorCode.DISK_FULL) {
            throw new FencelogException(
                    ErrorCode.DISK_FULL,
                    failure.message() + "; this is not a verdict, so retry with the same idempotency key");
        }
        return Replies.toUnknown(id, failure);
    }

    /** Throws {@link FencelogException} for a failure or a mismatch. */
    static Verdict toVerdict(RequestId id, Reply reply) {
        if (reply instanceof Reply.Failure failure) {
            throw Replies.toException(failure);
        }
        RecordVerdict verdict = RecordVerdict.ofFirstRecord(reply);
        if (verdict.status() == RecordVerdict.Status.PAYLOAD_MISMATCH) {
            throw new FencelogException(
                    ErrorCode.PAYLOAD_MISMATCH,
                    "the idempotency key of requestId=" + id
                            + " was committed with a different payload or createdAtMillis");
        }
        return Replies.toVerdict(id, verdict);
    }
}
