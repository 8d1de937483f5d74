package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.Limits;
import io.fencelog.api.RequestId;
import io.fencelog.api.Sharding;
import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyScope;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The verdict of one request.
 *
 * @param sessionClosed whether no later sequence of the session can commit
 * @param neverThrough see {@link Reply.Verdicts}
 * @param scope null unless the call had an idempotency key
 */
record Settlement(
        RequestId requestId,
        RecordVerdict verdict,
        boolean sessionClosed,
        long neverThrough,
        @Nullable KeyScope scope) {
    private record SingleRecord(byte[] key, byte[] payload) implements RecordBatch.KeyedPayload {}

    /** Makes one attempt of a request, which has either a request ID or an idempotency key. */
    static CompletableFuture<Settlement> append(
            Exchange exchange, byte[] key, byte[] payload, Function<String, KeyScope> scopeForKey) {
        String idempotencyKey = exchange.findIdempotencyKey();
        if (idempotencyKey == null) {
            if (!exchange.body().hasField("requestId")) {
                throw new IllegalArgumentException(
                        "missing field \"requestId\", field \"idempotencyKey\" or header " + IdempotencyHeader.NAME);
            }
            return append(exchange, exchange.body().getRequestId(), key, payload);
        }
        KeyId id = KeyId.of(key, idempotencyKey);
        KeyScope scope = scopeForKey.apply(idempotencyKey);
        return sendKeyed(
                exchange,
                scope,
                id,
                exchange.markReplay(KeyedBatch.createAppend(
                        id, key, payload, idempotencyKey, scope.key().createdAtMillis())));
    }

    private static CompletableFuture<Settlement> append(
            Exchange exchange, RequestId requestId, byte[] key, byte[] payload) {
        Gateway gateway = exchange.gateway();
        Limits.checkRecord(key.length, payload.length);
        checkNoKeyTime(exchange);
        if (KeyId.isKeyEpoch(requestId.epoch())) {
            throw new IllegalArgumentException("requestId=%s belongs to an idempotency key; send the header %s instead"
                    .formatted(requestId, IdempotencyHeader.NAME));
        }
        int shardCount = gateway.getShardCount();
        int keyShard = Sharding.getShard(key, shardCount);
        if (keyShard != requestId.shard()) {
            throw new IllegalArgumentException(
                    "requestId=%s names shard %d; expected shard %d, which is crc32(key) mod %d"
                            .formatted(requestId, requestId.shard(), keyShard, shardCount));
        }
        byte[] batch = RecordBatch.encode(
                SessionId.of(requestId), requestId.sequence(), List.of(new SingleRecord(key, payload)));
        return send(gateway, requestId, exchange.markReplay(new Command.Append(batch)), null);
    }

    /** Returns the verdict of a request, and fences the request if it has none yet. */
    static CompletableFuture<Settlement> resolve(Exchange exchange, RequestId requestId) {
        Gateway gateway = exchange.gateway();
        checkNoKeyTime(exchange);
        Limits.checkRange("requestId shard", requestId.shard(), 0, gateway.getShardCount() - 1);
        return send(
                gateway,
                requestId,
                exchange.markReplay(new Command.Resolve(SessionId.of(requestId), requestId.sequence(), 1)),
                null);
    }

    static CompletableFuture<Settlement> resolveKey(Exchange exchange, KeyScope scope) {
        return sendKeyed(
                exchange,
                scope,
                scope.key().getId(),
                exchange.markReplay(scope.key().createResolve()));
    }

    /** Reads the verdict of an idempotency key, and fails with 404 if it has none. */
    static CompletableFuture<Settlement> lookUpKey(Exchange exchange, KeyScope scope) {
        return sendKeyed(exchange, scope, scope.key().getId(), scope.key().createLookup());
    }

    /** Resolves the request in the {@code settle} parameter, if any, before it starts {@code read}, and adds its outcome. */
    static CompletableFuture<Response> settleThenRead(Exchange exchange, Supplier<CompletableFuture<ObjectNode>> read) {
        String requestId = exchange.parameters().get("settle");
        if (requestId == null) {
            return read.get().thenApply(Response::ofJson);
        }
        return resolve(exchange, RequestId.parse(requestId))
                .thenCompose(settlement ->
                        read.get().thenApply(json -> Response.ofJson(json.put("outcome", settlement.getOutcome()))));
    }

    /** Builds the reply. {@code resultWriter} adds the state machine's result if that is still known. */
    Response toResponse(BiConsumer<ObjectNode, byte[]> resultWriter) {
        ObjectNode json = Response.createObject().put("outcome", getOutcome());
        putScope(json, scope);
        switch (verdict.status()) {
            case APPLIED, DUPLICATE -> {
                json.put("shard", requestId.shard()).put("offset", verdict.offset());
                resultWriter.accept(json, verdict.result());
                json.put("duplicate", verdict.status() == RecordVerdict.Status.DUPLICATE);
            }
            case DETAILS_TRIMMED ->
                json.put("shard", requestId.shard()).put("detailsTrimmed", true).put("duplicate", true);
            case PAYLOAD_MISMATCH ->
                throw new ApiException(
                                ErrorCode.PAYLOAD_MISMATCH,
                                KeyId.isKeyEpoch(requestId.epoch())
                                        ? "the idempotency key was committed with different contents or another createdAtMillis"
                                        : "requestId=" + requestId + " was committed with a different key or payload")
                        .addFields(body -> putScope(body, scope));
            case NEVER -> {
                if (sessionClosed) {
                    json.put("sessionClosed", true);
                } else if (neverThrough != 0) {
                    json.put("nextSequence", neverThrough + 1);
                }
            }
        }
        return Response.ofJson(json);
    }

    private static void checkNoKeyTime(Exchange exchange) {
        if (exchange.body().hasField("createdAtMillis")) {
            throw new IllegalArgumentException(
                    "the field \"createdAtMillis\" needs an idempotency key in place of requestId");
        }
    }

    private String getOutcome() {
        return verdict.status() == RecordVerdict.Status.NEVER ? "never" : "committed";
    }

    private static void putScope(ObjectNode json, @Nullable KeyScope scope) {
        if (scope != null) {
            // A POJO node would look up a serializer for each field.
            scope.createFields().forEach((name, value) -> {
                if (value instanceof Long number) {
                    json.put(name, number);
                } else {
                    json.put(name, (String) value);
                }
            });
        }
    }

    private static CompletableFuture<Settlement> sendKeyed(
            Exchange exchange, KeyScope scope, KeyId id, Request request) {
        if (exchange.body().hasField("requestId")) {
            throw new IllegalArgumentException("the request has both a requestId and an idempotency key; expected one");
        }
        int shard =
                Sharding.getShard(scope.key().recordKey(), exchange.gateway().getShardCount());
        return send(exchange.gateway(), id.toRequestId(shard), request, scope).whenComplete((settlement, failure) -> {
            if (failure != null && Futures.unwrapFailure(failure) instanceof ApiException refusal) {
                refusal.addFields(body -> putScope(body, scope));
            }
        });
    }

    private static CompletableFuture<Settlement> send(
            Gateway gateway, RequestId requestId, Request request, @Nullable KeyScope scope) {
        return gateway.call(requestId.shard(), request, Reply.class).thenApply(reply -> {
            if (reply instanceof Reply.Done) {
                throw new ApiException(
                        HttpResponseStatus.NOT_FOUND,
                        "NOT_FOUND",
                        "the idempotency key has no verdict yet, so its request may still commit");
            }
            if (!(reply instanceof Reply.Verdicts verdicts)) {
                return new Settlement(requestId, RecordVerdict.ofFirstRecord(reply), false, 0, scope);
            }
            return new Settlement(
                    requestId, verdicts.verdicts().get(0), verdicts.sessionClosed(), verdicts.neverThrough(), scope);
        });
    }
}
