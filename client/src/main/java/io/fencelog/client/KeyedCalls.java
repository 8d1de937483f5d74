package io.fencelog.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.RequestId;
import io.fencelog.api.Verdict;
import io.fencelog.client.core.Replies;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;

/** Decodes the replies to calls with an idempotency key. */
final class KeyedCalls {
    private KeyedCalls() {}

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
