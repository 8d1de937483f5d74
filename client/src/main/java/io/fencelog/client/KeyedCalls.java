package io.fencelog.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Verdict;
import io.fencelog.client.core.Replies;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TimeSource;
import java.util.concurrent.CompletableFuture;

/** The calls with an idempotency key. They are idempotent, so they need no session and are retried like reads. */
final class KeyedCalls {
    private KeyedCalls() {}

    /** Does not resolve the request at the deadline: that would use up the key, which the caller may want to send again. */
    static CompletableFuture<Outcome> append(IoLoop loop, RequestId id, Request append) {
        int bytes = append.getPayloadBytes();
        loop.getBudget().checkCapacity(bytes);
        loop.getBudget().charge(bytes);
        long startMillis = TimeSource.SYSTEM.getMonotonicMillis();
        return PendingCall.startUnlimited(
                loop,
                (core, call) -> core.call(
                        id.shard(),
                        append,
                        startMillis,
                        reply -> call.completeWith(() -> {
                            loop.getBudget().release(bytes);
                            return toOutcome(id, reply);
                        })));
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
                    "the idempotency key of requestId=" + id + " was committed with a different payload");
        }
        return Replies.toVerdict(id, verdict);
    }
}
