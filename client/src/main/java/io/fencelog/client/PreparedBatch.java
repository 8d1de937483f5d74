package io.fencelog.client;

import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Unknown;
import io.fencelog.client.core.AppendListener;
import io.fencelog.client.core.ClientEpoch;
import io.fencelog.client.core.Replies;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Records that have their request IDs and share one future. A batch is not atomic: each record has its own outcome. */
public final class PreparedBatch<T> extends PreparedRequest {
    /** Bounds the time for which one batch keeps the I/O thread from its sockets. */
    public static final int MAX_RECORDS = 10_000;

    private final FencelogClient client;
    private final IoLoop loop;
    private final ClientEpoch epoch;
    private final List<RequestId> ids;
    private final List<BatchRecord> records;
    private final BiFunction<Outcome, byte[], T> decoder;
    private final CompletableFuture<List<BatchResult<T>>> future = new CompletableFuture<>();

    PreparedBatch(
            FencelogClient client,
            ClientEpoch epoch,
            List<RequestId> ids,
            List<BatchRecord> records,
            BiFunction<Outcome, byte[], T> decoder) {
        this.client = client;
        this.loop = client.loop;
        this.epoch = epoch;
        this.ids = ids;
        this.records = records;
        this.decoder = decoder;
    }

    /** Returns the request ID of each record, in order. */
    public List<RequestId> getIds() {
        return ids;
    }

    /**
     * Sends each record as {@link PreparedAppend#send} does. The future completes, with one result per record and in their
     * order, when the last has ended. The refusal of a record is in its result, so that it hides no other outcome.
     *
     * @throws IllegalStateException if the batch was cancelled
     */
    public CompletableFuture<List<BatchResult<T>>> send() {
        if (tryMarkSent()) {
            new Submission().start();
        }
        return future;
    }

    /** Cancels every record, unless the batch was sent. */
    public void cancel() {
        if (tryMarkCancelled()) {
            loop.submit(core -> ids.forEach(epoch::cancel));
        }
    }

    @Override
    String describeRequest() {
        return "the batch of " + ids.size() + " records";
    }

    /** Belongs to the I/O thread once it is submitted. */
    private final class Submission {
        private final Executor callbackExecutor = client.createOutcomeExecutor();
        private final long sendMillis = TimeSource.SYSTEM.getMonotonicMillis();
        private final List<RecordListener> listeners =
                IntStream.range(0, ids.size()).mapToObj(RecordListener::new).toList();
        private int pendingCount = ids.size();

        /** The budget of the settled records, which this batch keeps in memory until it completes. */
        private long settledBytes;

        void start() {
            loop.getBudget().charge(AppendBudget.computeCharge(records));
            ids.forEach(id -> loop.getBudget().getBacklog(id.shard()).addAppend());
            if (listeners.isEmpty()) {
                future.complete(List.of());
            } else if (!loop.submit(core -> listeners.forEach(RecordListener::sendRecord))) {
                listeners.forEach(RecordListener::onAbandoned);
            }
        }

        private void completeFuture() {
            long releasedBytes = settledBytes;
            callbackExecutor.execute(() -> {
                loop.getBudget().release(releasedBytes);
                future.completeAsync(
                        () -> listeners.stream().map(RecordListener::toResult).toList(), Runnable::run);
            });
        }

        private final class RecordListener implements AppendListener {
            private final RequestId id;
            private final BatchRecord record;
            private @Nullable Outcome outcome;
            private Reply.@Nullable Failure failure;

            RecordListener(int index) {
                id = ids.get(index);
                record = records.get(index);
            }

            void sendRecord() {
                epoch.send(id, record.key(), record.payload(), sendMillis, this);
            }

            @Override
            public void onOutcome(Outcome newOutcome) {
                if (!(newOutcome instanceof Unknown)) {
                    releaseBudget();
                }
                setResult(newOutcome, null);
            }

            @Override
            public void onFailure(Reply.Failure newFailure) {
                releaseBudget();
                setResult(null, newFailure);
            }

            @Override
            public void onAbandoned() {
                releaseBudget();
                setResult(new Unknown(id), null);
            }

            BatchResult<T> toResult() {
                return failure == null
                        ? new BatchResult<>(id, decoder.apply(Objects.requireNonNull(outcome), record.payload()), null)
                        : new BatchResult<>(id, null, Replies.toException(failure));
            }

            private void releaseBudget() {
                long byteCount = AppendBudget.computeCharge(record.getByteCount());
                if (pendingCount > 0) {
                    settledBytes += byteCount;
                } else {
                    loop.getBudget().release(byteCount);
                }
            }

            /** A verdict replaces {@link Unknown} until the batch completes. */
            private void setResult(@Nullable Outcome newOutcome, Reply.@Nullable Failure newFailure) {
                if (pendingCount > 0) {
                    boolean first = outcome == null;
                    outcome = newOutcome;
                    failure = newFailure;
                    if (first) {
                        loop.getBudget().getBacklog(id.shard()).removeAppend();
                        if (--pendingCount == 0) {
                            completeFuture();
                        }
                    }
                }
            }
        }
    }
}
