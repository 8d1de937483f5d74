package io.fencelog.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.Limits;
import io.fencelog.api.MessagePair;
import io.fencelog.api.Outcome;
import io.fencelog.api.RecordPage;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.Sharding;
import io.fencelog.api.Verdict;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.core.ClientCore;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.MessageReplies;
import io.fencelog.protocol.RecordPages;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The operations that need no client ID. None blocks. Each is retried through other nodes until the deadline; its future
 * completes on the callback executor, exceptionally with a {@link FencelogException}. An invalid
 * argument throws {@link IllegalArgumentException} at once.
 */
public abstract sealed class LogOperations permits FencelogClient, FencelogTransport {
    private static final int MAX_PAGE_BYTES = 1 << 20;
    private static final int MAX_PAGE_RECORDS = 10_000;
    private static final int MAX_POLL_MILLIS = 1000;

    final IoLoops loops;

    /** Runs a client's calls, and those of a transport that {@link #selectLoop} does not spread. */
    final IoLoop loop;

    private final boolean sendsReplays;
    private final CheckpointQueues checkpointQueues = new CheckpointQueues();

    LogOperations(IoLoops loops, IoLoop loop, boolean sendsReplays) {
        this.loops = loops;
        this.loop = loop;
        this.sendsReplays = sendsReplays;
    }

    /** Returns the newest metadata that a node has pushed. */
    public final ClusterMetadata getMetadata() {
        return loop.getMetadata();
    }

    public final int getShardCount() {
        return getMetadata().shardCount();
    }

    /** Returns the current backlog of the appends that share these connections. */
    public final AppendBacklog getBacklog() {
        return loops.describeBacklog();
    }

    /** Returns a view of the same connections whose reads neither wait for a client's session nor fail when it has ended. */
    public final LogOperations withoutSession() {
        return new FencelogTransport(loops, false, sendsReplays);
    }

    /** Returns the shard that stores the records with {@code key}. */
    public final int getShard(byte[] key) {
        return Sharding.getShard(key, getShardCount());
    }

    /**
     * Returns the final verdict of a request of any client. If the request is not settled, this makes it never, along
     * with every earlier unsettled request of its session.
     */
    public final CompletableFuture<Verdict> resolve(RequestId id) {
        checkShard(id.shard());
        if (KeyId.isKeyEpoch(id.epoch())) {
            return call(id.shard(), markReplay(new Command.Resolve(SessionId.of(id), id.sequence(), 1)))
                    .thenApply(reply -> KeyedCalls.toVerdict(id, reply));
        }
        return PendingCall.start(selectLoop(id.shard()), (core, call) -> core.resolve(id, call::complete, call::fail));
    }

    /** Returns the final verdict of an idempotency key. After never, no record with these two keys can commit. */
    public final CompletableFuture<Verdict> resolve(byte[] key, String idempotencyKey) {
        return resolve(key, idempotencyKey, KeyTimes.NO_TIME);
    }

    /** Like {@link #resolve(byte[], String)}, with the time of {@link #append(byte[], byte[], String, long)}. */
    public final CompletableFuture<Verdict> resolve(byte[] key, String idempotencyKey, long createdAtMillis) {
        RequestId id = getRequestId(key, idempotencyKey);
        return call(
                        id.shard(),
                        markReplay(copyKey(key, idempotencyKey, createdAtMillis).createResolve()))
                .thenApply(reply -> KeyedCalls.toVerdict(id, reply));
    }

    /**
     * Appends a record at most once per {@code key} and {@code idempotencyKey}, whichever processes send it. It needs no session,
     * and has no order among other requests. A repetition gets the first offset and result, so after {@link io.fencelog.api.Unknown}
     * just send it again. The future fails with {@code PAYLOAD_MISMATCH} if the first record had another payload.
     *
     * @param idempotencyKey 1 to 255 printable ASCII characters
     * @throws FencelogException {@code OVERLOADED} if the buffer is full or the shard is overloaded; nothing was sent
     */
    public final CompletableFuture<Outcome> append(byte[] key, byte[] payload, String idempotencyKey) {
        return append(key, payload, idempotencyKey, KeyTimes.NO_TIME);
    }

    /**
     * Like {@link #append(byte[], byte[], String)}, for a key that can expire under the setting {@code requireKeyTime}. The future
     * fails with {@code KEY_EXPIRED} after the retention, and with {@code PAYLOAD_MISMATCH} if the first record had another time.
     *
     * @param createdAtMillis when the caller created the request, and so the same in every attempt; 0 for no time
     */
    public final CompletableFuture<Outcome> append(
            byte[] key, byte[] payload, String idempotencyKey, long createdAtMillis) {
        KeyId id = KeyId.of(key, idempotencyKey);
        return PendingKeyedAppend.sendAppend(
                this,
                id.toRequestId(getShard(key)),
                KeyedBatch.createAppend(id, key, payload, idempotencyKey, createdAtMillis));
    }

    /** Reads the verdict of an idempotency key linearizably. An empty result is no verdict: the record may commit later. */
    public final CompletableFuture<Optional<Verdict>> lookUp(byte[] key, String idempotencyKey) {
        return lookUp(key, idempotencyKey, KeyTimes.NO_TIME);
    }

    /** Like {@link #lookUp(byte[], String)}, with the time of {@link #append(byte[], byte[], String, long)}. */
    public final CompletableFuture<Optional<Verdict>> lookUp(byte[] key, String idempotencyKey, long createdAtMillis) {
        return sendLookup(
                getRequestId(key, idempotencyKey),
                copyKey(key, idempotencyKey, createdAtMillis).createLookup());
    }

    private static IdempotencyKey copyKey(byte[] key, String idempotencyKey, long createdAtMillis) {
        return new IdempotencyKey(key.clone(), idempotencyKey, Limits.checkKeyTime("createdAtMillis", createdAtMillis));
    }

    /** Like {@link #lookUp(byte[], String)}, for a request ID. A shard that has run release 0.4.0 refuses an absent one. */
    public final CompletableFuture<Optional<Verdict>> lookUp(RequestId id) {
        checkShard(id.shard());
        return sendLookup(id, new Request.LookUpKey(SessionId.of(id), id.sequence(), null));
    }

    private CompletableFuture<Optional<Verdict>> sendLookup(RequestId id, Request.LookUpKey lookup) {
        return call(id.shard(), lookup)
                .thenApply(reply ->
                        reply instanceof Reply.Done ? Optional.empty() : Optional.of(KeyedCalls.toVerdict(id, reply)));
    }

    /** Returns the request ID of the record with these two keys, whether or not it was sent. */
    public final RequestId getRequestId(byte[] key, String idempotencyKey) {
        return KeyId.of(key, idempotencyKey).toRequestId(getShard(key));
    }

    /**
     * Reads linearizably, in generation 0. A page has at most 10,000 records and about 1 MiB. A {@code fromOffset} below the trim offset
     * fails with {@link io.fencelog.api.OffsetTrimmedException}.
     */
    public final CompletableFuture<RecordPage> read(int shard, long fromOffset, int maxRecords) {
        return read(shard, fromOffset, maxRecords, 0);
    }

    /**
     * Continues after a page of {@code generation}. Fails with {@link io.fencelog.api.HistoryLostException} if the shard has
     * lost records below {@code fromOffset} since.
     */
    public final CompletableFuture<RecordPage> read(int shard, long fromOffset, int maxRecords, long generation) {
        return PendingCall.start(selectLoop(shard), createRead(shard, fromOffset, maxRecords, 0, generation));
    }

    /** Like {@link #read}, but waits up to a second for a record, and returns up to about 256 KiB. */
    public final CompletableFuture<RecordPage> poll(int shard, long fromOffset, int maxRecords) {
        return poll(shard, fromOffset, maxRecords, 0);
    }

    /** Continues after a page of {@code generation}, as {@link #read(int, long, int, long)} does. */
    public final CompletableFuture<RecordPage> poll(int shard, long fromOffset, int maxRecords, long generation) {
        int waitMillis = (int) Math.min(MAX_POLL_MILLIS, (loop.getOptions().requestTimeoutMillis() + 1) / 2);
        return PendingCall.startUnlimited(
                selectLoop(shard), createRead(shard, fromOffset, maxRecords, waitMillis, generation));
    }

    /**
     * Delivers a shard's records from {@code fromOffset} of generation 0 on, with no gap or duplicate across failures of any length.
     * The listener gets one non-empty page at a time on the callback executor; the next is fetched when it returns.
     */
    public final Subscription subscribe(int shard, long fromOffset, Consumer<RecordPage> listener) {
        return subscribe(shard, fromOffset, 0, listener);
    }

    /** Continues after a page of {@code generation}, as {@link #read(int, long, int, long)} does. */
    public final Subscription subscribe(int shard, long fromOffset, long generation, Consumer<RecordPage> listener) {
        Subscription subscription = new Subscription(
                loop,
                (offset, pageGeneration) -> fetchSubscriptionPage(shard, offset, pageGeneration),
                fromOffset,
                generation,
                listener);
        subscription.fetchPage();
        return subscription;
    }

    /**
     * A leader refuses a later generation with a retriable error, because it may have missed its recovery. If the metadata knows of
     * no such recovery either, the subscription would retry without end.
     */
    private CompletableFuture<RecordPage> fetchSubscriptionPage(int shard, long fromOffset, long generation) {
        CompletableFuture<RecordPage> page = poll(shard, fromOffset, MAX_PAGE_RECORDS, generation);
        if (fromOffset == 0 || generation <= getMetadata().getLostGeneration(shard)) {
            return page;
        }
        return page.exceptionallyCompose(failure -> !Futures.isRetriable(failure)
                ? page
                : describe(shard).thenCompose(description -> {
                    long shardGeneration = description.generation();
                    if (generation > shardGeneration
                            && shardGeneration >= getMetadata().getLostGeneration(shard)) {
                        throw new FencelogException(
                                ErrorCode.INVALID_REQUEST,
                                "generation=%d is later than generation=%d of shard=%d; pass the generation of that shard's own page or description"
                                        .formatted(generation, shardGeneration, shard));
                    }
                    return page;
                }));
    }

    /** Sends a linearizable query to a shard's state machine. */
    public final CompletableFuture<byte[]> query(int shard, byte[] query) {
        checkShard(shard);
        Limits.checkRange("query length", query.length, 0, Limits.MAX_PAYLOAD_BYTES);
        Request request = new Request.Query(query.clone());
        return PendingCall.start(
                selectLoop(shard),
                (core, call) ->
                        sendRead(core, shard, request, call.decodeReply(reply -> ((Reply.Value) reply).bytes())));
    }

    /** Returns a shard's retained offsets and consumer checkpoints, linearizably. */
    public final CompletableFuture<ShardDescription> describe(int shard) {
        checkShard(shard);
        return call(shard, new Request.Describe()).thenApply(reply -> ((Reply.ShardInfo) reply).toDescription(shard));
    }

    /** Returns the counts and hashes of the messages between {@code shard} and each shard, in shard order and linearizably. */
    public final CompletableFuture<List<MessagePair>> describeMessages(int shard) {
        checkShard(shard);
        return call(shard, new Request.DescribeMessages()).thenApply(MessageReplies::decodePairs);
    }

    /**
     * Waits until a message that the request {@code sender} sent is applied, and returns its record on the destination. The
     * verdict is never only if the message was skipped. Fails with {@code UNAVAILABLE} at the deadline, which does not affect
     * the delivery, and with {@code HISTORY_LOST} if the source has lost the message with its history. The ID of an
     * idempotency key names no history, so it counts as generation 0. After {@code HISTORY_LOST}, repeat the keyed request, and
     * pass its current {@code pairNumber} to {@link #awaitDelivery(int, int, long)}.
     */
    public final CompletableFuture<Verdict> awaitDelivery(RequestId sender, int destinationShard, long pairNumber) {
        long generation = KeyId.isKeyEpoch(sender.epoch()) ? 0 : Generation.of(sender.epoch());
        return awaitDelivery(sender.shard(), new Request.AwaitDelivery(destinationShard, pairNumber, generation));
    }

    /** Waits for the message that has {@code pairNumber} in the current history of {@code sourceShard}. */
    public final CompletableFuture<Verdict> awaitDelivery(int sourceShard, int destinationShard, long pairNumber) {
        return awaitDelivery(
                sourceShard, new Request.AwaitDelivery(destinationShard, pairNumber, Generation.UNSPECIFIED));
    }

    private CompletableFuture<Verdict> awaitDelivery(int sourceShard, Request.AwaitDelivery request) {
        checkShard(sourceShard);
        checkShard(request.destinationShard());
        Limits.checkRange("pairNumber", request.pairNumber(), 1, RequestId.MAX_NUMBER);
        return call(sourceShard, request).thenApply(reply -> MessageReplies.decodeUndisputedVerdict(request, reply));
    }

    /** Deletes the records below {@code beforeOffset}, but none at or above a consumer's checkpoint. */
    public final CompletableFuture<ShardDescription> trim(int shard, long beforeOffset) {
        Limits.checkRange("beforeOffset", beforeOffset, 0, Long.MAX_VALUE);
        return changeRetention(
                shard, (core, callback) -> new RetentionCall(core, shard, callback).trimShard(beforeOffset));
    }

    /** Registers or moves a consumer's checkpoint, in generation 0. No trim deletes the records from {@code offset} on. */
    public final CompletableFuture<ShardDescription> setCheckpoint(String consumer, int shard, long offset) {
        return setCheckpoint(consumer, shard, offset, 0);
    }

    /**
     * Saves the end of a page of {@code generation}. Fails as {@link #read(int, long, int, long)} does, and with {@code FENCED} if
     * another change of the checkpoint took effect during this call. The calls on one object apply in their order.
     */
    public final CompletableFuture<ShardDescription> setCheckpoint(
            String consumer, int shard, long offset, long generation) {
        Generation.checkRange(generation);
        Limits.checkName("consumer", consumer);
        Limits.checkRange("offset", offset, 0, Long.MAX_VALUE);
        return changeRetention(
                shard,
                (core, callback) -> checkpointQueues.addChange(core, shard, consumer, offset, generation, callback));
    }

    /** Deletes a consumer's checkpoint. Fails with {@code FENCED} if it may have been saved during this call. */
    public final CompletableFuture<ShardDescription> deleteCheckpoint(String consumer, int shard) {
        Limits.checkName("consumer", consumer);
        return changeRetention(
                shard,
                (core, callback) ->
                        checkpointQueues.addChange(core, shard, consumer, Command.SetCheckpoint.DELETE, 0, callback));
    }

    /**
     * Ends the current epoch of {@code clientId} on every shard, and returns the new one. That is unused, unless a process has
     * connected after this call has read the current epoch, which is then not fenced. A failure after the new epoch is granted
     * names the pending shards, on which the old process can still commit.
     */
    public final CompletableFuture<Long> fenceClient(String clientId) {
        Limits.checkName("clientId", clientId);
        CompletableFuture<SessionId> grant =
                PendingCall.start(loop, (core, call) -> core.grantEpoch(clientId, call::complete, call::fail));
        return grant.thenCompose(this::fenceAllShards);
    }

    private CompletableFuture<Long> fenceAllShards(SessionId session) {
        List<CompletableFuture<Reply>> fences = IntStream.range(0, getShardCount())
                .mapToObj(shard -> fenceLowerEpochs(shard, session))
                .toList();
        return Futures.collectResults(fences)
                .thenApply(unused -> session.epoch())
                .exceptionallyCompose(failure -> {
                    if (!(Futures.unwrapFailure(failure) instanceof FencelogException cause)
                            || !cause.getCode().isRetriable()) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    List<Integer> pendingShards = IntStream.range(0, fences.size())
                            .filter(shard -> fences.get(shard).isCompletedExceptionally())
                            .boxed()
                            .toList();
                    return CompletableFuture.failedFuture(new FencelogException(
                            cause.getCode(),
                            "clientId=%s is not fenced on pendingShards=%s, so repeat the call; %s"
                                    .formatted(session.clientId(), pendingShards, cause.getMessage()),
                            cause));
                });
    }

    /** A shard that answers {@code FENCED} has reached the epoch of {@code session} already. */
    private CompletableFuture<Reply> fenceLowerEpochs(int shard, SessionId session) {
        return call(shard, new Command.Open(session))
                .exceptionallyCompose(failure -> Futures.unwrapFailure(failure) instanceof FencelogException refusal
                                && refusal.getCode() == ErrorCode.FENCED
                        ? CompletableFuture.completedFuture(new Reply.Done())
                        : CompletableFuture.failedFuture(failure));
    }

    /** Sends any idempotent protocol request to a shard or to the metadata shard. The reply is never a failure. */
    public final CompletableFuture<Reply> call(int shard, Request request) {
        Limits.checkRange("shard", shard, ClusterMetadata.METADATA_SHARD, getShardCount() - 1L);
        Objects.requireNonNull(request, "request");
        return PendingCall.start(
                selectLoop(shard), (core, call) -> core.call(shard, request, call.decodeReply(reply -> reply)));
    }

    /** Returns the loop that sends the calls to {@code shard}. */
    abstract IoLoop selectLoop(int shard);

    /** Returns whether new appends are refused. */
    abstract boolean isClosed();

    /** Returns where the future of an append that the current thread starts completes. Closing waits for its tasks. */
    abstract Executor createOutcomeExecutor(int shard);

    /** Sends an append with an idempotency key from the I/O thread. */
    abstract void sendKeyedAppend(
            ClientCore core, int shard, Command.Append append, long startMillis, Consumer<Reply> callback);

    /** Sends a read or query from the I/O thread. */
    abstract void sendRead(ClientCore core, int shard, Request request, Consumer<Reply> callback);

    private BiConsumer<ClientCore, PendingCall<RecordPage>> createRead(
            int shard, long fromOffset, int maxRecords, int waitMillis, long generation) {
        Generation.checkRange(generation);
        checkShard(shard);
        Limits.checkRange("fromOffset", fromOffset, 0, Long.MAX_VALUE);
        Limits.checkRange("maxRecords", maxRecords, 1, Integer.MAX_VALUE);
        int recordLimit = Math.min(maxRecords, MAX_PAGE_RECORDS);
        Request request = new Request.Read(fromOffset, recordLimit, MAX_PAGE_BYTES, waitMillis, generation);
        Function<Reply, RecordPage> decoder =
                reply -> RecordPages.decodePage(shard, fromOffset, recordLimit, (Reply.Entries) reply);
        return (core, call) -> sendRead(core, shard, request, call.decodeReply(decoder));
    }

    private CompletableFuture<ShardDescription> changeRetention(
            int shard, BiConsumer<ClientCore, Consumer<Reply>> change) {
        checkShard(shard);
        Function<Reply, ShardDescription> decoder = reply -> ((Reply.ShardInfo) reply).toDescription(shard);
        return PendingCall.start(loop, (core, call) -> change.accept(core, call.decodeReply(decoder)));
    }

    final Request markReplay(Request keyedRequest) {
        return sendsReplays ? new Request.Replay(keyedRequest) : keyedRequest;
    }

    private void checkShard(int shard) {
        Limits.checkRange("shard", shard, 0, getShardCount() - 1L);
    }
}
