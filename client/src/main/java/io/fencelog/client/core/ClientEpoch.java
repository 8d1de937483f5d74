package io.fencelog.client.core;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.RequestId;
import io.fencelog.client.core.RecordWindow.PendingRecord;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One client ID in one epoch, with its session on every shard. {@link #getSessionId}, {@link #isFenced} and {@link
 * #allocateRequestId} are thread-safe; the other methods belong to the core's thread.
 */
public final class ClientEpoch {
    private final ClientContext context;
    private final SessionId sessionId;
    private final AtomicLongArray lastSequences;
    private final KeyedAppendGroup keyedAppends;

    /** By shard: the last settled sequence of a session that has no writer. */
    private final long[] settledSequences;

    private final @Nullable SessionWriter[] writers;
    private final BitSet openedShards = new BitSet();

    /** By shard: the Open or Close that is being retried. */
    private final TreeMap<Integer, RetriedCall> lifecycleCalls = new TreeMap<>();

    private final List<Runnable> stopListeners = new ArrayList<>();
    private State state = State.OPEN;
    private boolean openedEverywhere;
    private long unreportedCount;
    private long pendingReadCount;
    private volatile boolean fenced;
    private volatile Reply.@Nullable Failure historyLoss;

    ClientEpoch(ClientContext context, SessionId sessionId, int shardCount) {
        this.context = context;
        this.sessionId = sessionId;
        lastSequences = new AtomicLongArray(shardCount);
        keyedAppends = new KeyedAppendGroup(context, this::detectFence);
        settledSequences = new long[shardCount];
        writers = new SessionWriter[shardCount];
    }

    public SessionId getSessionId() {
        return sessionId;
    }

    /** Returns whether a shard has reported that this epoch has ended. Such a client only resolves what it has sent. */
    public boolean isFenced() {
        return fenced;
    }

    /** Takes the next sequence of a shard. Later requests wait until it is sent, cancelled or times out. */
    public RequestId allocateRequestId(int shard) {
        return new RequestId(sessionId.clientId(), shard, sessionId.epoch(), lastSequences.incrementAndGet(shard));
    }

    /** Sends a record that passed {@link io.fencelog.api.Limits#checkRecord}, at most once per {@code id}. */
    public void send(RequestId id, byte[] key, byte[] payload, AppendListener listener) {
        send(id, key, payload, context.getNowMillis(), listener);
    }

    /** The deadline counts from {@code sendMillis}, when another thread submitted the record. */
    public void send(RequestId id, byte[] key, byte[] payload, long sendMillis, AppendListener listener) {
        if (isWritable()) {
            unreportedCount++;
            getWriter(id.shard()).send(new PendingRecord(id, key, payload, sendMillis, listener, null));
        } else {
            listener.onAbandoned();
        }
    }

    /**
     * Sends an append with an idempotency key, which cannot commit once this epoch has ended on {@code shard}. {@link #close} waits
     * for its reply, and {@link #abandon} cancels it.
     */
    public void sendKeyedAppend(int shard, Command.Append append, long startMillis, Consumer<Reply> callback) {
        // A loss of history on another shard leaves the keyed appends to this one their verdicts.
        if (fenced && historyLoss == null) {
            callback.accept(createFencedFailure());
        } else if (isWritable()) {
            keyedAppends.sendAppend(shard, KeyedBatch.addSender(append, sessionId), startMillis, callback);
        } else {
            callback.accept(RetriedCall.CLOSED);
        }
    }

    /** Fences an unsent request once all earlier ones are settled. It has no effect on a request that was sent. */
    public void cancel(RequestId id) {
        if (isWritable()) {
            getWriter(id.shard()).cancel(id.sequence());
        }
    }

    /**
     * Sends a read after the session is open and its unknown requests are settled, so that no such request, of this
     * epoch or an earlier one, can commit after a read that missed it. {@link #close} waits for earlier reads, except polls.
     */
    public void read(int shard, Request request, Consumer<Reply> callback) {
        if (fenced || state == State.STOPPED) {
            callback.accept(createFencedFailure());
        } else if (state != State.OPEN || (request instanceof Request.Read read && read.waitMillis() > 0)) {
            readAfterBarrier(shard, request, callback);
        } else {
            pendingReadCount++;
            readAfterBarrier(shard, request, reply -> {
                pendingReadCount--;
                callback.accept(reply);
                closeSessionsIfDrained();
            });
        }
    }

    private void readAfterBarrier(int shard, Request request, Consumer<Reply> callback) {
        long startMillis = context.getNowMillis();
        SessionWriter writer = writers[shard];
        long unknownSequence = writer == null ? 0 : writer.getOutcomes().getUnsettledUnknownSequence();
        if (unknownSequence == 0 && openedShards.get(shard)) {
            startRead(shard, request, startMillis, callback);
            return;
        }
        // A Resolve opens the session too.
        Request barrier =
                unknownSequence == 0 ? new Command.Open(sessionId) : new Command.Resolve(sessionId, unknownSequence, 1);
        Consumer<Reply> sendRead = unused -> {
            openedShards.set(shard);
            startRead(shard, request, startMillis, callback);
        };
        context.startCall(shard, barrier, startMillis, Replies.splitReply(sendRead, callback));
    }

    /** Waits for an outcome of every sent request, closes the reachable sessions, and then runs {@code onClosed}. */
    public void close(Runnable onClosed) {
        addStopListener(onClosed);
        if (state == State.OPEN) {
            state = State.DRAINING;
            forEachWriter(SessionWriter::schedule);
            keyedAppends.runWhenEmpty(this::closeSessionsIfDrained);
        }
    }

    /** Stops without sending anything more, as a crash does. */
    public void abandon() {
        if (state != State.STOPPED) {
            state = State.STOPPED;
            cancelLifecycleCalls();
            keyedAppends.cancelAppends();
            forEachWriter(writer -> {
                writer.getOutcomes().reportAbandoned();
                writer.schedule();
            });
            stopListeners.forEach(Runnable::run);
        }
    }

    /** Returns the refusal for a new request of an epoch that has ended. Thread-safe. */
    public Reply.Failure createFencedFailure() {
        Reply.Failure loss = historyLoss;
        return loss == null ? sessionId.createFencedFailure() : loss;
    }

    /** Opens every shard. {@code onOpened} waits a limited time for them; the others are retried in the background. */
    void open(Runnable onOpened) {
        openedEverywhere = true;
        Countdown countdown = new Countdown(writers.length, onOpened);
        context.scheduler().runAt(context.getNowMillis() + context.options().requestTimeoutMillis(), countdown::expire);
        for (int index = 0; index < writers.length; index++) {
            int shard = index;
            startLifecycleCall(shard, new Command.Open(sessionId), Long.MAX_VALUE, reply -> {
                if (!(reply instanceof Reply.Failure failure)) {
                    openedShards.set(shard);
                } else if (failure.code() == ErrorCode.HISTORY_LOST) {
                    onHistoryLost(shard, failure);
                } else if (failure.code() == ErrorCode.FENCED) {
                    onFenced();
                }
                countdown.decrement();
            });
        }
    }

    /** Returns false unless the request {@code id} was reported as unknown and is still unsettled. */
    boolean replaceUnknownListener(RequestId id, UnaryOperator<AppendListener> replacer) {
        SessionWriter writer = writers[id.shard()];
        return writer != null && writer.getOutcomes().replaceUnknownListener(id.sequence(), replacer);
    }

    void addStopListener(Runnable listener) {
        if (state == State.STOPPED) {
            listener.run();
        } else {
            stopListeners.add(listener);
        }
    }

    /** Returns whether an unsent request may still be sent and commit. */
    boolean isOpen() {
        return state == State.OPEN && !fenced;
    }

    /** Ends the epoch on every shard, because {@code shard} can no longer settle its requests. */
    void onHistoryLost(int shard, Reply.Failure failure) {
        onHistoryLost(new Reply.Failure(
                failure.code(),
                "this call was not sent, because the client's epoch ended when shard=" + shard
                        + " lost history; on that shard, " + failure.message(),
                failure.details()));
    }

    /** Ends the epoch on every shard. New requests fail with {@code failure}. */
    void onHistoryLost(Reply.Failure failure) {
        historyLoss = failure;
        onFenced();
    }

    void onFenced() {
        if (!fenced) {
            fenced = true;
            forEachWriter(SessionWriter::schedule);
        }
    }

    /** Makes {@link #allocateRequestId} continue after {@code lastSequence}, unless it has passed that. */
    void skipSequences(int shard, long lastSequence) {
        lastSequences.accumulateAndGet(shard, lastSequence, Math::max);
    }

    void onOutcomeReported() {
        if (--unreportedCount == 0 && state == State.DRAINING) {
            context.scheduler().runAtFlush(this::closeSessionsIfDrained);
        }
    }

    /** Replaces a writer that has nothing to do with one number, so that idle sessions take almost no memory. */
    void releaseWriter(SessionWriter writer, long nextSequence) {
        if (writers[writer.route.shard] == writer) {
            writers[writer.route.shard] = null;
            settledSequences[writer.route.shard] = nextSequence - 1;
        }
    }

    private void startRead(int shard, Request request, long startMillis, Consumer<Reply> callback) {
        Request scoped = request instanceof Request.SessionRead read ? read.withSession(sessionId) : request;
        context.startCall(shard, scoped, startMillis, reply -> {
            detectFence(reply);
            callback.accept(reply);
        });
    }

    /** A client that sends no request in its sessions learns from other replies that it is fenced. */
    private void detectFence(Reply reply) {
        if (reply instanceof Reply.Failure failure
                && (failure.code() == ErrorCode.FENCED
                        || failure.details() instanceof FailureDetails.SessionInLostHistory)) {
            onFenced();
        }
    }

    private boolean isWritable() {
        return state == State.OPEN || state == State.DRAINING;
    }

    private SessionWriter getWriter(int shard) {
        SessionWriter writer = writers[shard];
        if (writer == null) {
            writer = new SessionWriter(context, this, shard, settledSequences[shard] + 1);
            writers[shard] = writer;
        }
        return writer;
    }

    private void forEachWriter(Consumer<SessionWriter> action) {
        for (SessionWriter writer : writers) {
            if (writer != null) {
                action.accept(writer);
            }
        }
    }

    private void closeSessionsIfDrained() {
        if (state != State.DRAINING || unreportedCount > 0 || pendingReadCount > 0 || !keyedAppends.isEmpty()) {
            return;
        }
        state = State.CLOSING;
        cancelLifecycleCalls();
        Countdown countdown = new Countdown(writers.length, this::abandon);
        long deadlineMillis = context.getNowMillis() + context.options().requestTimeoutMillis();
        for (int shard = 0; shard < writers.length; shard++) {
            if (openedEverywhere || openedShards.get(shard) || lastSequences.get(shard) > 0) {
                startLifecycleCall(
                        shard, new Command.Close(sessionId), deadlineMillis, unused -> countdown.decrement());
            } else {
                // No request ID names this shard, so a tombstone there would settle nothing.
                countdown.decrement();
            }
        }
    }

    private void startLifecycleCall(int shard, Request request, long deadlineMillis, Consumer<Reply> callback) {
        RetriedCall call = new RetriedCall(context, shard, request, context.getNowMillis(), deadlineMillis, reply -> {
            lifecycleCalls.remove(shard);
            callback.accept(reply);
        });
        lifecycleCalls.put(shard, call);
        call.schedule();
    }

    private void cancelLifecycleCalls() {
        List.copyOf(lifecycleCalls.values()).forEach(RetriedCall::cancel);
    }

    private enum State {
        OPEN,
        /** Waits for the outcomes of sent requests. */
        DRAINING,
        /** Waits for the replies to Close. */
        CLOSING,
        STOPPED
    }
}
