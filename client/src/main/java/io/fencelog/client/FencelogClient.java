package io.fencelog.client;

import io.fencelog.api.Limits;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Sharding;
import io.fencelog.client.core.ClientCore;
import io.fencelog.client.core.ClientEpoch;
import io.fencelog.client.core.Replies;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends records exactly once under one client ID. It is thread-safe, and only {@link #close} and {@link #abandon}
 * block. Records of one shard commit in the order in which they were prepared; their futures may complete in any order.
 *
 * <p>Before a read or query, the client settles its own unknown requests on that shard, so none commits afterwards.
 *
 * <p>When another process connects under the same ID, this one is fenced for good: its pending appends in sessions still get their
 * verdicts, and its other uncommitted appends and its reads fail with {@code FENCED} on each shard that the fence has reached.
 */
public final class FencelogClient extends LogOperations implements AutoCloseable {
    private final ClientEpoch epoch;
    private final int shardCount;
    private final boolean ownsLoop;
    private final OutcomeDeliveries deliveries = new OutcomeDeliveries();
    private volatile boolean closed;

    FencelogClient(IoLoops loops, IoLoop loop, ClientEpoch epoch, boolean ownsLoop) {
        super(loops, loop, false);
        this.epoch = epoch;
        this.shardCount = loop.getMetadata().shardCount();
        this.ownsLoop = ownsLoop;
    }

    public static ClientBuilder builder() {
        return new ClientBuilder();
    }

    public String getClientId() {
        return epoch.getSessionId().clientId();
    }

    public long getEpoch() {
        return epoch.getSessionId().epoch();
    }

    /**
     * Copies a record and gives it a request ID, which the application can store before anything is sent. Send or cancel
     * it promptly: later requests for its shard wait for it for half the request timeout, and then it becomes never.
     * An exception means that no request ID was used.
     *
     * @throws IllegalArgumentException if the key or the payload exceeds its limit
     * @throws io.fencelog.api.FencelogException {@code OVERLOADED} if the buffer is full or the shard is overloaded, or {@code FENCED}
     * @throws IllegalStateException if the client is closed
     */
    public PreparedAppend prepare(byte[] key, byte[] payload) {
        Limits.checkRecord(key.length, payload.length);
        checkWritable();
        byte[] keyCopy = key.clone();
        int shard = Sharding.getShard(keyCopy, shardCount);
        loop.getBudget().checkCapacity(shard, AppendBudget.computeCharge(key.length + payload.length));
        byte[] payloadCopy = payload.clone();
        RequestId id = epoch.allocateRequestId(shard);
        return new PreparedAppend(this, epoch, id, keyCopy, payloadCopy);
    }

    /** Calls {@link #prepare} and {@link PreparedAppend#send}. */
    public CompletableFuture<Outcome> append(byte[] key, byte[] payload) {
        return prepare(key, payload).send();
    }

    /**
     * Prepares up to {@link PreparedBatch#MAX_RECORDS} records for any shards, in order. It throws as {@link #prepare} does,
     * and then no record has used a request ID.
     */
    public PreparedBatch<Outcome> prepareBatch(List<BatchRecord> records) {
        return prepareBatch(records, (outcome, payload) -> outcome);
    }

    /** For typed clients: {@code decoder} converts each outcome, given the record's payload, on the callback executor. */
    public <T> PreparedBatch<T> prepareBatch(List<BatchRecord> records, BiFunction<Outcome, byte[], T> decoder) {
        Objects.requireNonNull(decoder, "decoder");
        Limits.checkRange("record count", records.size(), 0, PreparedBatch.MAX_RECORDS);
        List<BatchRecord> copies = new ArrayList<>(records.size());
        for (BatchRecord record : records) {
            Limits.checkRecord(record.key().length, record.payload().length);
        }
        checkWritable();
        int[] shards = records.stream()
                .mapToInt(record -> Sharding.getShard(record.key(), shardCount))
                .toArray();
        loop.getBudget().checkBatchCapacity(records, shards);
        for (BatchRecord record : records) {
            copies.add(new BatchRecord(record.key().clone(), record.payload().clone()));
        }
        List<RequestId> ids =
                Arrays.stream(shards).mapToObj(epoch::allocateRequestId).toList();
        return new PreparedBatch<>(this, epoch, ids, copies, decoder);
    }

    /** Calls {@link #prepareBatch(List)} and {@link PreparedBatch#send}. */
    public CompletableFuture<List<BatchResult<Outcome>>> appendBatch(List<BatchRecord> records) {
        return prepareBatch(records).send();
    }

    /**
     * Blocks until every sent append has an outcome and every read or query a reply, and closes the sessions, which makes unsent requests never.
     * Without a majority it returns after the deadline and two request timeouts.
     *
     * <p>It also waits for the futures of those appends and their callbacks, unless one of them calls it, or none ends within the deadline.
     * On the only thread of the callback executor, those futures complete after it returns.
     */
    @Override
    public void close() {
        closed = true;
        if (ownsLoop) {
            loops.close();
            return;
        }
        CompletableFuture<@Nullable Void> done = new CompletableFuture<>();
        if (!loop.submit(core -> epoch.close(() -> done.complete(null)))) {
            done.complete(null);
        }
        loop.awaitOutcomes(done, deliveries);
    }

    /** Stops as a crash would: nothing is settled or closed, and pending appends complete as unknown. */
    public void abandon() {
        closed = true;
        if (ownsLoop) {
            loop.stop();
        } else {
            loop.submit(core -> epoch.abandon());
        }
    }

    @Override
    boolean isClosed() {
        return closed || loop.isClosed();
    }

    @Override
    IoLoop selectLoop(int shard) {
        return loop;
    }

    @Override
    Executor createOutcomeExecutor(int shard) {
        return createOutcomeExecutor();
    }

    Executor createOutcomeExecutor() {
        return ownsLoop ? loop.createOutcomeExecutor() : deliveries.trackTasks(loop.createOutcomeExecutor());
    }

    @Override
    void sendKeyedAppend(
            ClientCore core, int shard, Command.Append append, long startMillis, Consumer<Reply> callback) {
        epoch.sendKeyedAppend(shard, append, startMillis, callback);
    }

    @Override
    void sendRead(ClientCore core, int shard, Request request, Consumer<Reply> callback) {
        epoch.read(shard, request, callback);
    }

    private void checkWritable() {
        if (isClosed()) {
            throw new IllegalStateException("the client with clientId=" + getClientId() + " is closed");
        }
        if (epoch.isFenced()) {
            throw Replies.toException(epoch.createFencedFailure());
        }
    }
}
