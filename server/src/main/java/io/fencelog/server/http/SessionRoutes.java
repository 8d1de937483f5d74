package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.RequestId;
import io.fencelog.api.Sharding;
import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Calls that grant, open, close and fence the epochs of a client ID. */
final class SessionRoutes {
    static final List<Route> ROUTES = List.of(
            Route.of("POST /v1/sessions", SessionRoutes::createSession, "clientId", "nonce", "expectedEpoch"),
            Route.of("POST /v1/sessions/close", SessionRoutes::closeSession, "clientId", "epoch"),
            Route.of("GET /v1/clients/{clientId}", SessionRoutes::describeClient),
            Route.of("POST /v1/clients/{clientId}/fence?expectedEpoch", SessionRoutes::fenceClient));

    /** All fences share it, so that a repeated one succeeds and reaches the pending shards. */
    private static final String FENCE_NONCE = "fence:6f1c9a52-d7b3-4e08";

    private SessionRoutes() {}

    private static CompletableFuture<Response> createSession(Exchange exchange) {
        JsonBody body = exchange.body();
        String clientId = body.getName("clientId");
        String nonce = body.getText("nonce");
        long expectedEpoch =
                body.hasField("expectedEpoch") ? body.getLong("expectedEpoch", 0, RequestId.MAX_NUMBER - 1) : 0;
        Gateway gateway = exchange.gateway();
        Command.GrantEpoch grant = new Command.GrantEpoch(clientId, expectedEpoch, nonce);
        return ClientEpochs.mayHaveLostGrants(gateway, clientId, expectedEpoch)
                ? ClientEpochs.readEpochs(gateway, clientId)
                        .thenCompose(epochs -> openNextEpoch(gateway, grant, epochs))
                : openNextEpoch(gateway, grant, new ClientEpochs(0, 0));
    }

    private static CompletableFuture<Response> closeSession(Exchange exchange) {
        JsonBody body = exchange.body();
        SessionId session = new SessionId(body.getName("clientId"), body.getLong("epoch", 1, RequestId.MAX_NUMBER));
        return sendToEveryShard(exchange.gateway(), new Command.Close(session), session.epoch());
    }

    private static CompletableFuture<Response> describeClient(Exchange exchange) {
        String clientId = exchange.getName("clientId");
        return ClientEpochs.readEpochs(exchange.gateway(), clientId)
                .thenApply(current -> Response.ofJson(
                        Response.createObject().put("clientId", clientId).put("epoch", current.latestEpoch())));
    }

    /** Opens an epoch that no process holds, which closes the current one. */
    private static CompletableFuture<Response> fenceClient(Exchange exchange) {
        String clientId = exchange.getName("clientId");
        return ClientEpochs.readEpochs(exchange.gateway(), clientId)
                .thenCompose(current -> current.latestEpoch() == 0
                        ? checkGrantMayBeLost(exchange.gateway(), clientId).thenApply(unused -> current)
                        : CompletableFuture.completedFuture(current))
                .thenCompose(current -> openNextEpoch(
                        exchange.gateway(),
                        new Command.GrantEpoch(
                                clientId,
                                exchange.getCondition("expectedEpoch", 0, current.latestEpoch()),
                                FENCE_NONCE),
                        current));
    }

    /** Fails for a client without an epoch, unless its home shard has lost history: its session may then continue on other shards. */
    private static CompletableFuture<Void> checkGrantMayBeLost(Gateway gateway, String clientId) {
        return gateway.call(
                        Sharding.getHomeShard(clientId, gateway.getShardCount()),
                        new Request.Describe(),
                        Reply.ShardInfo.class)
                .thenAccept(homeShard -> {
                    if (homeShard.generation() == 0) {
                        throw new ApiException(
                                ErrorCode.UNKNOWN_EPOCH, "clientId=" + clientId + " has never had a session");
                    }
                });
    }

    private static CompletableFuture<Response> openNextEpoch(
            Gateway gateway, Command.GrantEpoch grant, ClientEpochs epochs) {
        long latestEpoch = epochs.latestEpoch();
        boolean hasLostGrants = latestEpoch > epochs.grantedEpoch();
        if (hasLostGrants && grant.expectedEpoch() != latestEpoch) {
            return refuseAfterLostGrant(gateway, grant, latestEpoch);
        }
        Command.GrantEpoch homeGrant =
                hasLostGrants ? new Command.GrantEpoch(grant.clientId(), epochs.grantedEpoch(), grant.nonce()) : grant;
        int homeShard = Sharding.getHomeShard(grant.clientId(), gateway.getShardCount());
        return gateway.call(homeShard, homeGrant, Reply.Epoch.class).thenCompose(reply -> {
            if (!reply.granted()) {
                throw createMismatch(grant, reply.epoch());
            }
            return sendToEveryShard(
                    gateway, new Command.Open(new SessionId(grant.clientId(), reply.epoch())), reply.epoch());
        });
    }

    /** The nonce of {@code latestEpoch} is lost, so {@code grant} may be its repetition, which must still reach the pending shards. */
    private static CompletableFuture<Response> refuseAfterLostGrant(
            Gateway gateway, Command.GrantEpoch grant, long latestEpoch) {
        ApiException mismatch = createMismatch(grant, latestEpoch);
        return latestEpoch == Generation.computeNextEpoch(grant.expectedEpoch(), Generation.of(latestEpoch))
                ? sendToEveryShard(gateway, new Command.Open(new SessionId(grant.clientId(), latestEpoch)), latestEpoch)
                        .thenCompose(unused -> CompletableFuture.failedFuture(mismatch))
                : CompletableFuture.failedFuture(mismatch);
    }

    private static ApiException createMismatch(Command.GrantEpoch grant, long currentEpoch) {
        return new ApiException(
                        HttpResponseStatus.CONFLICT,
                        "EPOCH_MISMATCH",
                        "expectedEpoch=%d, but the epoch of clientId=%s is %d"
                                .formatted(grant.expectedEpoch(), grant.clientId(), currentEpoch))
                .addField("currentEpoch", currentEpoch);
    }

    /** Lists the unreachable shards as pending. Any other refusal fails the whole call. */
    private static CompletableFuture<Response> sendToEveryShard(Gateway gateway, Command command, long epoch) {
        return Futures.collectShards(
                        gateway.getShardCount(),
                        shard -> gateway.call(shard, command, Reply.Done.class)
                                .handle((done, failure) -> isConfirmed(command, failure)))
                .thenApply(confirmations -> {
                    ObjectNode json =
                            Response.createObject().put("epoch", epoch).put("shardCount", confirmations.size());
                    IntStream.range(0, confirmations.size())
                            .filter(shard -> !confirmations.get(shard))
                            .forEach(json.putArray("pendingShards")::add);
                    return Response.ofJson(json);
                });
    }

    private static boolean isConfirmed(Command command, @Nullable Throwable failure) {
        if (failure == null) {
            return true;
        }
        Throwable cause = Futures.unwrapFailure(failure);
        if (cause instanceof ApiException refusal && refusal.isRetriable()) {
            return false;
        }
        if (command instanceof Command.Open
                && cause instanceof ApiException refusal
                && refusal.hasCode(ErrorCode.HISTORY_LOST)) {
            return true; // A recovery since the grant has ended this epoch and all earlier ones on that shard.
        }
        throw new CompletionException(cause);
    }
}
