package io.fencelog.client.core;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.RequestId;
import io.fencelog.api.Sharding;
import io.fencelog.api.Verdict;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.TimeSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The protocol logic of any number of clients that share connections. Callbacks run inside these methods and may start
 * further calls. Requests leave in {@link #flush}, so everything queued since the last one is batched.
 */
public final class ClientCore {
    public static final int TICK_MILLIS = 5;

    /** Ends a connection attempt, so that the next one can use a new address. */
    public static final int CONNECT_TIMEOUT_MILLIS = 3000;

    /** How long one kind of work runs before the next, and at last the sockets, get the thread. */
    public static final long SLICE_NANOS = 500_000;

    private final Scheduler scheduler;
    private final Router router;
    private final ClientContext context;
    private final ResolveBatcher resolves;
    private final KeyedAppendGroup keyedAppends;
    private final Map<SessionId, ClientEpoch> epochs = new LinkedHashMap<>();

    /** {@code random} draws the nonces of epoch grants, so two processes must not share its sequence. */
    public ClientCore(ClientOptions options, ClientNetwork network, TimeSource time, RandomGenerator random) {
        scheduler = new Scheduler(time);
        router = new Router(options, network, scheduler, random);
        context = new ClientContext(options, scheduler, router, random);
        resolves = new ResolveBatcher(context);
        keyedAppends = new KeyedAppendGroup(context, reply -> {});
    }

    /** Returns the newest metadata, or null before the first {@link #onTopology}. */
    public @Nullable ClusterMetadata getMetadata() {
        return router.getMetadata();
    }

    /** Connects to the nodes of {@code metadata}, if it is newer than the current one, and drops all others. */
    public void onTopology(ClusterMetadata metadata) {
        router.onTopology(metadata);
    }

    public void onConnected(int nodeId) {
        router.onConnected(nodeId);
    }

    public void onDisconnected(int nodeId) {
        router.onDisconnected(nodeId);
    }

    public void onMessage(int nodeId, ClientMessage message) {
        router.onMessage(nodeId, message);
    }

    /** Reports that a part of a frame has arrived from {@code nodeId}, behind which its other replies wait. */
    public void onPartialFrame(int nodeId) {
        router.onPartialFrame(nodeId);
    }

    /** Sends a ping on every connection. */
    public void pingNodes() {
        router.pingNodes();
    }

    /** Detects silent nodes and unanswered attempts. Call it every {@link #TICK_MILLIS}. */
    public void tick() {
        router.tick();
    }

    /**
     * Delivers replies and sends what is due, for a few {@link #SLICE_NANOS}. Call it after each input or group of inputs.
     * Returns whether work remains for another call.
     */
    public boolean flushSlices() {
        return scheduler.flush();
    }

    /** Returns how long the next {@link #flushSlices} may wait for an input: until the first timer, and from 1 ms to one tick. */
    public long getIdleMillis() {
        long nowMillis = scheduler.getNowMillis();
        return Math.max(nowMillis + 1, Math.min(scheduler.getNextTimerMillis(), nowMillis + TICK_MILLIS)) - nowMillis;
    }

    /** Repeats {@link #flushSlices} until no work remains. */
    public void flush() {
        while (flushSlices()) {}
    }

    /** Returns how many records have been transmitted, counting each resend. */
    public long getSentRecordCount() {
        return router.getSentRecordCount();
    }

    /** Thread-safe. Whoever submits an append asks its shard's backlog first, and counts the append there until its outcome. */
    public Backlogs getBacklogs() {
        return router.getBacklogs();
    }

    /** Retries an idempotent request. The reply is a failure only if that is not retriable or the deadline passed. */
    public void call(int shard, Request request, Consumer<Reply> callback) {
        call(shard, request, context.getNowMillis(), callback);
    }

    /** The deadline counts from {@code startMillis}, when another thread submitted the call. */
    public void call(int shard, Request request, long startMillis, Consumer<Reply> callback) {
        if (request.settlesKey()) {
            // A Resolve that overtook the append of its key would make it never.
            router.getRoute(shard).getKeyedBatcher(context).startOpenCall();
        }
        context.startCall(shard, request, startMillis, callback);
    }

    /** Like {@link #call(int, Request, long, Consumer)}, but shares a call with other appends, and {@link #closeClients} waits for the reply. */
    public void sendKeyedAppend(int shard, Request append, long startMillis, Consumer<Reply> callback) {
        keyedAppends.sendAppend(shard, append, startMillis, callback);
    }

    /** Settles a request of any client. */
    public void resolve(RequestId id, Consumer<Verdict> onVerdict, Consumer<Reply.Failure> onFailure) {
        ResolveBatcher.PendingResolve resolve = new ResolveBatcher.PendingResolve(id, onVerdict, onFailure);
        ClientEpoch epoch = epochs.get(SessionId.of(id));
        if (epoch == null
                || !epoch.replaceUnknownListener(
                        id, listener -> JoinedResolve.joinListener(context, resolves, resolve, listener))) {
            resolves.add(resolve);
        }
    }

    /** Takes the next epoch of {@code clientId} and opens it on every shard. Requires metadata. */
    public void connectClient(String clientId, Consumer<ClientEpoch> onConnected, Consumer<Reply.Failure> onFailure) {
        connectClient(clientId, false, onConnected, onFailure);
    }

    /** With {@code onDemand}, a first epoch, which has no predecessor to fence, is opened only where it is used. */
    public void connectClient(
            String clientId, boolean onDemand, Consumer<ClientEpoch> onConnected, Consumer<Reply.Failure> onFailure) {
        Consumer<SessionId> onGranted = sessionId -> {
            ClientEpoch epoch = new ClientEpoch(context, sessionId, getShardCount());
            epochs.put(sessionId, epoch);
            epoch.addStopListener(() -> epochs.remove(sessionId));
            if (onDemand && sessionId.epoch() == 1) {
                onConnected.accept(epoch);
            } else {
                epoch.open(() -> onConnected.accept(epoch));
            }
        };
        requestEpoch(clientId, true, onGranted, onFailure);
    }

    /** Yields an epoch above the current one of {@code clientId}, possibly a concurrent caller's, without opening it. Requires metadata. */
    public void grantEpoch(String clientId, Consumer<SessionId> onGranted, Consumer<Reply.Failure> onFailure) {
        requestEpoch(clientId, false, onGranted, onFailure);
    }

    /** Closes every client as {@link ClientEpoch#close} does, waits for the keyed appends, and then runs {@code onClosed}. */
    public void closeClients(Runnable onClosed) {
        Countdown countdown = new Countdown(epochs.size() + 1, onClosed);
        for (ClientEpoch epoch : List.copyOf(epochs.values())) {
            epoch.close(countdown::decrement);
        }
        keyedAppends.runWhenEmpty(countdown::decrement);
    }

    /** Abandons every client and drops all connections. Pending and later calls fail in the next {@link #flush}. */
    public void stop() {
        stop(RetriedCall.CLOSED);
    }

    /** Like {@link #stop()}, and the calls fail with {@code failure}. */
    public void stop(Reply.Failure failure) {
        List.copyOf(epochs.values()).forEach(ClientEpoch::abandon);
        router.stop(failure);
    }

    /** Fails all pending and later calls with {@code HISTORY_LOST}, because no node of this client's cluster can settle them. */
    public void onInstanceReplaced(String description) {
        Reply.Failure failure = new Reply.Failure(ErrorCode.HISTORY_LOST, description);
        epochs.values().forEach(epoch -> epoch.onHistoryLost(failure));
        router.stop(failure);
    }

    public boolean isStopped() {
        return router.getStopFailure() != null;
    }

    private void requestEpoch(
            String clientId, boolean isExclusive, Consumer<SessionId> onGranted, Consumer<Reply.Failure> onFailure) {
        int homeShard = Sharding.getHomeShard(clientId, getShardCount());
        new EpochRequest(context, homeShard, clientId, isExclusive, onGranted, onFailure).start();
    }

    private int getShardCount() {
        return Objects.requireNonNull(router.getMetadata(), "no Topology has been received")
                .shardCount();
    }
}
