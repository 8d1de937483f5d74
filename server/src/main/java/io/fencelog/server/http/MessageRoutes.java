package io.fencelog.server.http;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.MessageReplies;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Calls that describe and resume the messages between shards. */
final class MessageRoutes {
    static final List<Route> ROUTES = List.of(
            Route.of("GET /v1/shards/{shard}/messages", MessageRoutes::describePairs),
            Route.of("POST /v1/shards/{shard}/messages/resume", MessageRoutes::resumePairs));

    private MessageRoutes() {}

    private static CompletableFuture<Response> describePairs(Exchange exchange) {
        return exchange.gateway()
                .call(exchange.getShard(), new Request.DescribeMessages(), Reply.Value.class)
                .thenApply(reply -> Response.ofJson(Map.of("pairs", MessageReplies.decodePairs(reply))));
    }

    private static CompletableFuture<Response> resumePairs(Exchange exchange) {
        Request resume = new Command.ResumeMessages(0);
        return exchange.gateway()
                .call(exchange.getShard(), resume, Reply.ShardInfo.class)
                .thenCompose(info -> describePairs(exchange));
    }
}
