package io.fencelog.server.http;

import io.fencelog.api.internal.Futures;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Calls that carry several writes of one kind. Each write gets the response that it would get alone. */
final class BatchRoutes {
    static final int MAX_REQUESTS = 1000;

    static final List<Route> ROUTES = Stream.concat(LogRoutes.ROUTES.stream(), LedgerRoutes.ROUTES.stream())
            .filter(route -> route.handler() instanceof LedgerRoutes.Write
                    || getPath(route).equals("/v1/append"))
            .map(route -> Route.of(
                    "POST " + getPath(route) + "/batch?replay", exchange -> handleBatch(exchange, route), "requests"))
            .toList();

    private BatchRoutes() {}

    static boolean isBatch(Route route) {
        return route.bodyFields().contains("requests");
    }

    private static String getPath(Route route) {
        return String.join("/", route.segments());
    }

    private static CompletableFuture<Response> handleBatch(Exchange exchange, Route route) {
        if (exchange.headerKey() != null) {
            throw new IllegalArgumentException("a batch takes no header " + IdempotencyHeader.NAME
                    + "; give each request the field idempotencyKey");
        }

        List<JsonBody> requests = exchange.body().getObjects("requests", route.bodyFields(), MAX_REQUESTS);
        return Futures.collectResults(exchange.gateway()
                        .batchCalls(() -> requests.stream()
                                .map(request -> HttpRouter.catchFailures(() -> route.handler()
                                        .handle(new Exchange(
                                                exchange.gateway(), exchange.parameters(), request, null))))
                                .toList()))
                .thenApply(BatchRoutes::joinResponses);
    }

    private static Response joinResponses(List<Response> responses) {
        ObjectNode json = Response.createObject();
        ArrayNode elements = json.putArray("responses");
        for (Response response : responses) {
            elements.addObject()
                    .put("status", response.status().code())
                    .putRawValue("body", new RawValue(new String(response.body(), StandardCharsets.UTF_8)));
        }
        return Response.ofJson(json);
    }
}
