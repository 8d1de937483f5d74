package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/** Calls that describe and trim a shard, and that manage its consumers' checkpoints. */
final class RetentionRoutes {
    static final List<Route> ROUTES = List.of(
            Route.of(
                    "POST /v1/shards/{shard}/keys/reconcile?readIndex",
                    RetentionRoutes::reconcileKeys,
                    "generation",
                    "abandonedCount",
                    "skipOrphans",
                    "lostNodes",
                    "newKeysSinceMillis"),
            Route.of("GET /v1/shards/{shard}", exchange -> callForDescription(exchange, new Request.Describe())),
            Route.of("POST /v1/shards/{shard}/trim?trimLimit&generation", RetentionRoutes::trimShard, "beforeOffset"),
            Route.of("GET /v1/shards/{shard}/consumers/{consumer}", RetentionRoutes::getCheckpoint),
            Route.of(
                    "PUT /v1/shards/{shard}/consumers/{consumer}?readIndex&generation",
                    exchange -> changeCheckpoint(exchange, exchange.body().getLong("offset", 0)),
                    "offset"),
            Route.of(
                    "DELETE /v1/shards/{shard}/consumers/{consumer}?readIndex",
                    exchange -> changeCheckpoint(exchange, Command.SetCheckpoint.DELETE)));

    private RetentionRoutes() {}

    private static CompletableFuture<Response> trimShard(Exchange exchange) {
        long beforeOffset = exchange.body().getLong("beforeOffset", 0);
        long generation = exchange.getOptionalLong("generation", 0, Generation.MAX, Generation.UNSPECIFIED);
        return readAndCheckOffset(exchange, "beforeOffset", beforeOffset, Generation.UNSPECIFIED)
                .thenCompose(info -> {
                    long trimLimit = exchange.getCondition("trimLimit", 0, info.getTrimLimit());
                    return callForDescription(
                            exchange, new Command.Trim(Math.min(beforeOffset, trimLimit), generation));
                });
    }

    private static CompletableFuture<Response> getCheckpoint(Exchange exchange) {
        String consumer = exchange.getName("consumer");
        return callShard(exchange, new Request.Describe()).thenApply(info -> {
            Long offset = info.checkpoints().get(consumer);
            ObjectNode json = Response.createObject().put("readIndex", info.getCheckpointCondition());
            return Response.ofJson(offset == null ? json : json.put("offset", offset));
        });
    }

    /** Only the registration of a checkpoint that was never deleted or lowered needs no {@code readIndex}. */
    private static CompletableFuture<Response> changeCheckpoint(Exchange exchange, long offset) {
        String consumer = exchange.getName("consumer");
        long readIndex = exchange.getOptionalLong("readIndex", 0, Long.MAX_VALUE, Command.SetCheckpoint.NO_READ);
        long generation = exchange.getOptionalLong("generation", 0, Generation.MAX, 0);
        boolean lacksCondition = readIndex == Command.SetCheckpoint.NO_READ;
        return readAndCheckOffset(exchange, "offset", offset, generation).thenCompose(info -> {
            Command.SetCheckpoint change = new Command.SetCheckpoint(
                    consumer, offset, Math.min(readIndex, info.getCheckpointCondition()), generation);
            if (lacksCondition && change.isDeletion()) {
                throw ApiException.ofMissingCondition("readIndex", info.getCheckpointCondition());
            }
            return callForDescription(exchange, change)
                    .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                            lacksCondition
                                            && Futures.unwrapFailure(failure) instanceof ApiException refusal
                                            && refusal.hasCode(ErrorCode.FENCED)
                                    ? ApiException.ofMissingCondition("readIndex", info.getCheckpointCondition())
                                    : failure));
        });
    }

    private static CompletableFuture<Reply.ShardInfo> readAndCheckOffset(
            Exchange exchange, String field, long offset, long generation) {
        return callShard(exchange, new Request.Describe()).thenApply(info -> {
            Reply.Failure refusal = info.findOffsetRefusal(field, offset, generation);
            if (refusal != null) {
                throw ApiException.of(refusal);
            }
            return info;
        });
    }

    private static CompletableFuture<Response> callForDescription(Exchange exchange, Request request) {
        return callShard(exchange, request).thenApply(info -> Response.ofJson(info.toDescription(exchange.getShard())));
    }

    private static CompletableFuture<Reply.ShardInfo> callShard(Exchange exchange, Request request) {
        return exchange.gateway().call(exchange.getShard(), request, Reply.ShardInfo.class);
    }

    private static CompletableFuture<Response> reconcileKeys(Exchange exchange) {
        JsonBody body = exchange.body();
        long generation = body.getLong("generation", 0);
        long abandonedCount = body.hasField("abandonedCount") ? body.getLong("abandonedCount", 0) : 0;
        boolean skipsOrphans = body.isTrue("skipOrphans");
        if (skipsOrphans && abandonedCount != 0) {
            throw new IllegalArgumentException("skipOrphans and abandonedCount exclude each other");
        }
        Set<Integer> lostNodeIds = body.getNodeIds("lostNodes");
        long newKeysSinceMillis = body.hasField("newKeysSinceMillis") ? body.getLong("newKeysSinceMillis", 1) : 0;
        if ((skipsOrphans || abandonedCount != 0) && (!lostNodeIds.isEmpty() || newKeysSinceMillis != 0)) {
            throw new IllegalArgumentException(
                    "lostNodes and newKeysSinceMillis exclude skipOrphans and abandonedCount");
        }
        CompletableFuture<Command> command = abandonedCount != 0
                ? createAbandonment(exchange, generation, abandonedCount)
                : CompletableFuture.completedFuture(
                        skipsOrphans
                                ? new Command.FinishOrphans(generation)
                                : Command.OpenShard.createCommand(generation, newKeysSinceMillis, lostNodeIds));
        return command.thenCompose(request -> exchange.gateway().call(exchange.getShard(), request, Reply.Done.class))
                .thenApply(done -> Response.ofJson(Map.of("generation", generation)));
    }

    private static CompletableFuture<Command> createAbandonment(
            Exchange exchange, long generation, long abandonedCount) {
        long readIndex = exchange.getOptionalLong("readIndex", 0, Long.MAX_VALUE, 0);
        return callShard(exchange, new Request.Describe()).thenApply(info -> {
            if (readIndex == 0) {
                throw ApiException.ofMissingCondition("readIndex", info.readIndex());
            }
            return new Command.AbandonKeys(generation, abandonedCount, Math.min(readIndex, info.readIndex()));
        });
    }
}
