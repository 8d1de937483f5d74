package io.fencelog.client.core;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An append with an idempotency key that names its client's session. It ends with {@code FENCED} only if none of its attempts can be in
 * a log. Otherwise it gets a verdict, as a session's pending request does: a history that the shard has lost may hold that attempt.
 */
final class EpochKeyedAppend {
    private final ClientEpoch epoch;
    private final CallGroup calls;
    private final int shard;
    private final Command.Append append;
    private final long startMillis;
    private final Consumer<Reply> callback;
    private @Nullable RetriedCall appendCall;

    EpochKeyedAppend(
            ClientEpoch epoch,
            CallGroup calls,
            int shard,
            Command.Append append,
            long startMillis,
            Consumer<Reply> callback) {
        this.epoch = epoch;
        this.calls = calls;
        this.shard = shard;
        this.append = KeyedBatch.addSender(append, epoch.getSessionId());
        this.startMillis = startMillis;
        this.callback = callback;
    }

    void start() {
        appendCall = calls.startCall(shard, append, startMillis, this::onAppendReply);
    }

    private void onAppendReply(Reply reply) {
        if (!(reply instanceof Reply.Failure failure && failure.code() == ErrorCode.FENCED)) {
            callback.accept(reply);
            return;
        }
        epoch.onFenced();
        if (Objects.requireNonNull(appendCall).getUnrefusedAttemptCount() == 1) {
            callback.accept(reply);
            return;
        }
        RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
        batch.next();
        calls.startCall(shard, KeyedBatch.decodeKey(batch).createResolve(), startMillis, this::onResolveReply);
    }

    private void onResolveReply(Reply reply) {
        if (reply instanceof Reply.Failure
                || RecordVerdict.ofFirstRecord(reply).status() == RecordVerdict.Status.NEVER) {
            finishAfterFence(reply);
        } else {
            // Another process has committed the key, and only an append compares the payloads.
            calls.startCall(shard, append, startMillis, this::finishAfterFence);
        }
    }

    /** {@code DISK_FULL} would claim that no attempt has reached a log. */
    private void finishAfterFence(Reply reply) {
        callback.accept(
                reply instanceof Reply.Failure failure && failure.code() == ErrorCode.DISK_FULL
                        ? new Reply.Failure(
                                ErrorCode.UNAVAILABLE,
                                "the client is fenced, and the Resolve of its append got DISK_FULL: "
                                        + failure.message())
                        : reply);
    }
}
