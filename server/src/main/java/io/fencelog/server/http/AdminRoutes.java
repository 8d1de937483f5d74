package io.fencelog.server.http;

import io.fencelog.api.Limits;
import io.fencelog.node.membership.MembershipChecks;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.admin.MetadataCalls;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.protocol.admin.MetadataResult;
import io.fencelog.protocol.admin.ShardMembers;
import io.fencelog.server.service.NodeService;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Calls that read and change nodes, leaders and settings. The node authorizes and logs each change. */
final class AdminRoutes {

    private final Supplier<CompletableFuture<MembershipChecks>> checksSource;
    private final ChangeGuard changeGuard;

    AdminRoutes(NodeService service, ClusterStatusFetcher clusterStatus) {
        checksSource = clusterStatus.createProbingFetcher();
        changeGuard = new ChangeGuard(service, clusterStatus, checksSource);
    }

    ChangeGuard getChangeGuard() {
        return changeGuard;
    }

    List<Route> getRoutes() {
        String[] nodeFields = {"id", "host", "clientPort", "httpPort", "peerPort", "zone", "machine"};
        String[] recoveryFields = {"node", "generation", "lastTerm", "lastIndex", "keptIndex", "deadlineMillis"};
        return List.of(
                Route.of("GET /v1/cluster", exchange -> readMetadata(exchange).thenApply(Response::ofJson)),
                Route.of("POST /v1/nodes?expectedVersion", this::addNode, nodeFields),
                Route.of("POST /v1/nodes/{node}/replace?expectedVersion", this::replaceNode, nodeFields),
                Route.of(
                        "POST /v1/nodes/{node}/move?expectedVersion",
                        this::moveNode,
                        "host",
                        "clientPort",
                        "httpPort",
                        "peerPort",
                        "machine"),
                Route.of("POST /v1/nodes/{node}/drain?expectedVersion", this::drainNode),
                Route.of("DELETE /v1/nodes/{node}?expectedVersion", this::removeNode),
                Route.of("GET /v1/nodes/{node}/safe-to-stop", this::checkSafeToStop),
                Route.of("POST /v1/shards/{shard}/leader?expectedVersion", AdminRoutes::transferLeader, "node"),
                Route.of(
                        "POST /v1/shards/{shard}/abandon-records",
                        AdminRoutes::abandonRecords,
                        "fromIndex",
                        "toIndex",
                        "fromOffset",
                        "endOffset"),
                Route.of(
                        "POST /v1/shards/{shard}/confirm-copy",
                        exchange -> forceRecovery(exchange, true),
                        recoveryFields),
                Route.of(
                        "POST /v1/shards/{shard}/unsafe-recover",
                        exchange -> forceRecovery(exchange, false),
                        recoveryFields),
                Route.of("GET /v1/config", AdminRoutes::getSettings),
                Route.of("PUT /v1/config/{key}?expectedVersion", this::setSetting, "value"));
    }

    private CompletableFuture<Response> addNode(Exchange exchange) {
        NodeInfo node = parseNode(exchange.body());
        return changeNodes(exchange, new MetadataChange.AddNode(getExpectedVersion(exchange), node));
    }

    private CompletableFuture<Response> replaceNode(Exchange exchange) {
        int oldNodeId = getNodeId(exchange);
        NodeInfo node = parseNode(exchange.body());
        return changeNodes(exchange, new MetadataChange.ReplaceNode(getExpectedVersion(exchange), oldNodeId, node));
    }

    private CompletableFuture<Response> moveNode(Exchange exchange) {
        NodeInfo node = parseNode(getNodeId(exchange), exchange.body());
        return changeNodes(exchange, new MetadataChange.MoveNode(getExpectedVersion(exchange), node));
    }

    /** Waits for the guard's survey, during which the node would answer with a retriable failure. */
    private CompletableFuture<Response> changeNodes(Exchange exchange, MetadataChange change) {
        if (change instanceof MetadataChange.NodeSetChange nodeChange) {
            nodeChange.checkAddedNodes(exchange.gateway().getLocalMetadata().nodes());
        }
        return changeGuard
                .awaitRefusal(change)
                .thenComposeAsync(
                        refusal -> {
                            if (refusal.isPresent()) {
                                throw createRefusal(refusal.get().message());
                            }
                            return changeMetadata(exchange, version -> change);
                        },
                        exchange.gateway().getEventLoop());
    }

    private CompletableFuture<Response> drainNode(Exchange exchange) {
        int nodeId = getNodeId(exchange);
        return changeNodes(exchange, new MetadataChange.DrainNode(getExpectedVersion(exchange), nodeId));
    }

    /** Removing a node deletes its addresses, so a shard that still counts it as a member would lose a voter. */
    private CompletableFuture<Response> removeNode(Exchange exchange) {
        int nodeId = getNodeId(exchange);
        Gateway gateway = exchange.gateway();
        IntFunction<CompletableFuture<Membership>> membershipReader =
                shard -> gateway.call(shard, new Request.GetMembership(), Reply.Value.class)
                        .thenApply(value -> Membership.decode(value.bytes()));
        return ShardMembers.findMemberShards(nodeId, gateway.getShardCount(), membershipReader)
                .thenCompose(shards -> {
                    if (!shards.isEmpty()) {
                        throw createRefusal(
                                "node=" + nodeId + " is still a member of shards " + shards + "; drain it and wait");
                    }
                    return changeNodes(exchange, new MetadataChange.RemoveNode(getExpectedVersion(exchange), nodeId));
                });
    }

    private CompletableFuture<Response> checkSafeToStop(Exchange exchange) {
        int nodeId = getNodeId(exchange);
        if (exchange.gateway().getLocalMetadata().findNode(nodeId).isEmpty()) {
            throw new IllegalArgumentException("node=" + nodeId + " is not in the cluster");
        }
        return checksSource.get().thenApply(checks -> {
            List<String> blockers = checks.findStopBlockers(nodeId);
            if (!blockers.isEmpty()) {
                throw createRefusal(String.join("; ", blockers));
            }
            return Response.ofJson(Map.of("safe", true));
        });
    }

    /** Returns 0 if the parameter is absent. */
    private static long getExpectedVersion(Exchange exchange) {
        return exchange.getOptionalLong("expectedVersion", 1, Long.MAX_VALUE, 0);
    }

    private static ApiException createRefusal(String reason) {
        return new ApiException(HttpResponseStatus.CONFLICT, MetadataResult.Status.REFUSED.name(), reason);
    }

    /** Records the preference first, or leader balancing would move the leader back. */
    private static CompletableFuture<Response> transferLeader(Exchange exchange) {
        int shard = exchange.getShard();
        int nodeId = exchange.body().getInt("node", 1, Integer.MAX_VALUE);
        return submitChange(exchange, version -> new MetadataChange.PreferLeader(version, shard, nodeId))
                .thenCompose(
                        unused -> exchange.gateway().call(shard, new Request.TransferLeader(nodeId), Reply.Done.class))
                .thenApply(done -> Response.ofJson(
                        Response.createObject().put("shard", shard).put("leader", nodeId)));
    }

    private static CompletableFuture<Response> forceRecovery(Exchange exchange, boolean wholeCopy) {
        Gateway gateway = exchange.gateway();
        int shard = (int) exchange.getLong("shard", ClusterMetadata.METADATA_SHARD, gateway.getShardCount() - 1);
        JsonBody body = exchange.body();
        Request.ForceRecovery request = new Request.ForceRecovery(
                body.getInt("node", 1, Integer.MAX_VALUE),
                body.getLong("generation", Generation.MIN, Generation.MAX),
                body.getLong("lastTerm", 0),
                body.getLong("lastIndex", 0),
                body.getLong("keptIndex", 0),
                wholeCopy,
                body.hasField("deadlineMillis") ? body.getLong("deadlineMillis", 0) : Long.MAX_VALUE);
        return gateway.call(shard, request, Reply.Done.class)
                .thenApply(done -> Response.ofJson(Map.of("generation", request.generation())));
    }

    private static CompletableFuture<Response> abandonRecords(Exchange exchange) {
        JsonBody body = exchange.body();
        Command.AbandonRecords command = new Command.AbandonRecords(
                body.getLong("fromIndex", 0),
                body.getLong("toIndex", 0),
                body.getLong("fromOffset", 0),
                body.getLong("endOffset", 0));
        return exchange.gateway()
                .call(exchange.getShard(), command, Reply.Done.class)
                .thenApply(done -> Response.ofJson(Map.of("endOffset", command.endOffset())));
    }

    private static CompletableFuture<Response> getSettings(Exchange exchange) {
        return readMetadata(exchange).thenApply(metadata -> Response.ofJson(metadata.listSettings()));
    }

    private CompletableFuture<Response> setSetting(Exchange exchange) {
        String key = exchange.getName("key");
        if (key.equals(ClusterMetadata.PREFERRED_LEADER_ZONE_KEY)) {
            String zone = exchange.body().getText("value");
            return changeNodes(exchange, new MetadataChange.PreferLeaderZone(getExpectedVersion(exchange), zone));
        }
        long value = exchange.body().getLong("value", Long.MIN_VALUE);
        return changeMetadata(exchange, version -> new MetadataChange.SetSetting(version, key, value));
    }

    private static int getNodeId(Exchange exchange) {
        return (int) exchange.getLong("node", 1, Integer.MAX_VALUE);
    }

    private static NodeInfo parseNode(JsonBody body) {
        return parseNode(body.getInt("id", 1, Integer.MAX_VALUE), body);
    }

    private static NodeInfo parseNode(int nodeId, JsonBody body) {
        return new NodeInfo(
                nodeId,
                body.getText("host"),
                body.getInt("clientPort", 1, Limits.MAX_PORT),
                body.getInt("httpPort", 1, Limits.MAX_PORT),
                body.getInt("peerPort", 1, Limits.MAX_PORT),
                body.hasField("zone") ? body.getText("zone") : "",
                body.hasField("machine") ? body.getText("machine") : "",
                false);
    }

    private static CompletableFuture<ClusterMetadata> readMetadata(Exchange exchange) {
        return createMetadataCalls(exchange).readMetadata();
    }

    /** Requires {@code expectedVersion}, because a delayed copy of the change would undo a later one. */
    private static CompletableFuture<Response> changeMetadata(
            Exchange exchange, LongFunction<MetadataChange> changeForVersion) {
        return exchange.parameters().containsKey("expectedVersion")
                ? submitChange(exchange, changeForVersion)
                : readMetadata(exchange).thenApply(metadata -> {
                    throw ApiException.ofMissingCondition("expectedVersion", metadata.version());
                });
    }

    private static CompletableFuture<Response> submitChange(
            Exchange exchange, LongFunction<MetadataChange> changeForVersion) {
        MetadataCalls calls = createMetadataCalls(exchange);
        long expectedVersion = getExpectedVersion(exchange);
        CompletableFuture<MetadataResult> change = expectedVersion == 0
                ? calls.applyChange(changeForVersion)
                : calls.sendChange(changeForVersion.apply(expectedVersion));
        return change.thenApply(result -> {
            if (result.status() != MetadataResult.Status.APPLIED) {
                throw new ApiException(
                        HttpResponseStatus.CONFLICT, result.status().name(), result.reason());
            }
            return Response.ofJson(Map.of("metadataVersion", result.version()));
        });
    }

    private static MetadataCalls createMetadataCalls(Exchange exchange) {
        return new MetadataCalls(
                request -> exchange.gateway().call(ClusterMetadata.METADATA_SHARD, request, Reply.Value.class));
    }
}
