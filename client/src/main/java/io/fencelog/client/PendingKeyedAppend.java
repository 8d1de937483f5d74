package io.fencelog.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.client.core.Replies;
import io.fencelog.client.core.ShardBacklog;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries one append with an idempotency key to the I/O thread, and its reply to the callback executor. It does not resolve the request
 * at the deadline: that would use up the key, which the caller may want to send again.
 */
final class PendingKeyedAppend implements Consumer<Reply>, Runnable {
    /** Its request ID, and its share of a call. */
    private static final int CALL_OVERHEAD_BYTES = 512;

    private final CompletableFuture<Outcome> future = new CompletableFuture<>();
    private final RequestId id;
    private final AppendBudget budget;
    private final ShardBacklog backlog;
    private final Executor executor;
    private final long chargeBytes;
    private @Nullable Reply reply;

    private PendingKeyedAppend(RequestId id, AppendBudget budget, Executor executor, long chargeBytes) {
        this.id = id;
        this.budget = budget;
        this.executor = executor;
        this.chargeBytes = chargeBytes;
        backlog = budget.getBacklog(id.shard());
    }

    static CompletableFuture<Outcome> sendAppend(LogOperations log, RequestId id, Command.Append append) {
        if (log.isClosed()) {
            return CompletableFuture.failedFuture(PendingCall.createClosedException());
        }
        IoLoop loop = log.selectLoop(id.shard());
        AppendBudget budget = loop.getBudget();
        long chargeBytes = AppendBudget.computeCharge(append.getPayloadBytes()) + CALL_OVERHEAD_BYTES;
        budget.checkCapacity(id.shard(), chargeBytes);
        budget.charge(chargeBytes);
        PendingKeyedAppend pending =
                new PendingKeyedAppend(id, budget, log.createOutcomeExecutor(id.shard()), chargeBytes);
        pending.backlog.addAppend();
        int shard = id.shard();
        long startMillis = TimeSource.SYSTEM.getMonotonicMillis();
        if (!loop.submit(core -> log.sendKeyedAppend(core, shard, append, startMillis, pending))) {
            pending.future.completeExceptionally(PendingCall.createClosedException());
        }
        return pending.future;
    }

    /** Runs on the I/O thread. */
    @Override
    public void accept(Reply finalReply) {
        reply = finalReply;
        backlog.removeAppend();
        executor.execute(this);
    }

    /** Runs on the callback executor. */
    @Override
    public void run() {
        budget.release(chargeBytes);
        try {
            future.complete(toOutcome(Objects.requireNonNull(reply)));
        } catch (Throwable e) {
            future.completeExceptionally(e);
        }
    }

    /** A call ends with {@code DISK_FULL} only if each of its attempts was refused with that code. */
    private Outcome toOutcome(Reply finalReply) {
        if (!(finalReply instanceof Reply.Failure failure && failure.code().isRetriable())) {
            return KeyedCalls.toVerdict(id, finalReply);
        }
        if (failure.code() == ErrorCode.DISK_FULL) {
            throw new FencelogException(
                    ErrorCode.DISK_FULL,
                    failure.message() + "; this is not a verdict, so retry with the same idempotency key");
        }
        return Replies.toUnknown(id, failure);
    }
}
