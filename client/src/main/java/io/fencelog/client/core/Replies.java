package io.fencelog.client.core;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.HistoryLostException;
import io.fencelog.api.Never;
import io.fencelog.api.OffsetTrimmedException;
import io.fencelog.api.PairStoppedException;
import io.fencelog.api.RequestId;
import io.fencelog.api.Unknown;
import io.fencelog.api.Verdict;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import java.util.function.Consumer;

/** Converts wire replies to public types. */
public final class Replies {
    private Replies() {}

    public static FencelogException toException(Reply.Failure failure) {
        if (failure.details() instanceof FailureDetails.RetainedRecords retained) {
            return new OffsetTrimmedException(failure.message(), retained.firstRetainedOffset());
        }
        if (failure.details() instanceof FailureDetails.SurvivingHistory surviving) {
            return new HistoryLostException(failure.message(), surviving.generation(), surviving.survivingOffset());
        }
        if (failure.details() instanceof FailureDetails.DifferentMessages) {
            return new PairStoppedException(failure.message());
        }
        return new FencelogException(failure.code(), failure.message());
    }

    /** Returns a callback that passes a {@link Reply.Failure} to {@code onFailure} and any other reply to {@code onSuccess}. */
    public static Consumer<Reply> splitReply(Consumer<Reply> onSuccess, Consumer<? super Reply.Failure> onFailure) {
        return reply -> {
            if (reply instanceof Reply.Failure failure) {
                onFailure.accept(failure);
            } else {
                onSuccess.accept(reply);
            }
        };
    }

    /** Returns whether {@code reply} is a refusal by a working leader that still answers other requests, such as settled ones. */
    static boolean isSelectiveRefusal(Reply reply) {
        return reply instanceof Reply.Failure failure
                && (failure.code() == ErrorCode.DISK_FULL || failure.details() instanceof FailureDetails.ClosedShard);
    }

    static Reply.Failure createDeadlineFailure(String operation, int shard, long elapsedMillis, Reply.Failure cause) {
        return new Reply.Failure(
                cause.code(),
                operation + " on shard=" + shard + " did not succeed within " + elapsedMillis + " ms: "
                        + cause.message(),
                cause.details());
    }

    public static Unknown toUnknown(RequestId id, Reply.Failure cause) {
        return new Unknown(id, cause.code() + ": " + cause.message());
    }

    public static Verdict toVerdict(RequestId id, RecordVerdict verdict) {
        return verdict.status() == RecordVerdict.Status.NEVER
                ? new Never(id)
                : new Committed(
                        id, verdict.offset(), verdict.result(), verdict.status() != RecordVerdict.Status.APPLIED);
    }
}
