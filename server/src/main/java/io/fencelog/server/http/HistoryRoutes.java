package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.internal.Futures;
import io.fencelog.ledger.client.FeedGapException;
import io.fencelog.ledger.client.LedgerCalls;
import io.fencelog.ledger.client.LedgerFields;
import io.fencelog.ledger.client.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** The ledger's statements and its feed. A call of the feed holds a page of each shard, so those of one node share a budget of such pages. */
final class HistoryRoutes {
    private static final int MAX_SHARD_PAGES = 4096;

    /** A call of the feed takes about 1 MiB even on few shards. */
    private static final int MIN_PAGES_PER_CALL = 32;

    private final Semaphore freePages = new Semaphore(MAX_SHARD_PAGES);

    List<Route> listRoutes() {
        return List.of(
                Route.of(
                        "GET /v1/ledger/accounts/{account}/entries?currency&limit&before",
                        HistoryRoutes::readStatement),
                Route.of("GET /v1/ledger/events?cursor&limit&waitMillis&currency", this::readEvents));
    }

    private static CompletableFuture<Response> readStatement(Exchange exchange) {
        return new GatewayLedgerCalls(LedgerRoutes.requireLedger(exchange))
                .readStatement(
                        exchange.getLong("account", 0, Long.MAX_VALUE),
                        LedgerRoutes.findCurrency(exchange),
                        (int) getPageParameter(exchange, "limit", 1, Integer.MAX_VALUE, Statement.DEFAULT_LIMIT),
                        getPageParameter(exchange, "before", 0, Long.MAX_VALUE, Statement.NEWEST))
                .thenApply(statement -> Response.ofJson(LedgerFields.describeStatement(statement)))
                .exceptionallyCompose(HistoryRoutes::convertFailure);
    }

    private CompletableFuture<Response> readEvents(Exchange exchange) {
        LedgerCalls calls = new GatewayLedgerCalls(LedgerRoutes.requireLedger(exchange));
        int limit = (int) getPageParameter(exchange, "limit", 1, Integer.MAX_VALUE, LogRoutes.DEFAULT_PAGE_RECORDS);
        long waitMillis = getPageParameter(exchange, "waitMillis", 0, LogRoutes.MAX_WAIT_MILLIS, 0);
        String currency = LedgerRoutes.findCurrency(exchange);
        int pageCount = Math.max(MIN_PAGES_PER_CALL, Math.min(calls.getShardCount(), MAX_SHARD_PAGES));
        if (!freePages.tryAcquire(pageCount)) {
            throw new ApiException(
                    ErrorCode.OVERLOADED, "this node has no memory for another concurrent call of the feed");
        }
        return CompletableFuture.completedFuture(exchange.parameters().getOrDefault("cursor", ""))
                .thenCompose(calls::findFeedCursor)
                .thenCompose(cursor -> calls.readEvents(cursor, currency, limit, waitMillis))
                .thenApply(page -> Response.ofJson(LedgerFields.describeEvents(page)))
                .whenComplete((response, failure) -> freePages.release(pageCount))
                .exceptionallyCompose(HistoryRoutes::convertFailure);
    }

    /** An empty value counts as absent, because a loop over the pages has none for its first call. */
    private static long getPageParameter(
            Exchange exchange, String name, long minimum, long maximum, long defaultValue) {
        return exchange.parameters().getOrDefault(name, "").isEmpty()
                ? defaultValue
                : exchange.getLong(name, minimum, maximum);
    }

    private static CompletableFuture<Response> convertFailure(Throwable failure) {
        if (!(Futures.unwrapFailure(failure) instanceof FencelogException refusal)) {
            return CompletableFuture.failedFuture(failure);
        }
        ApiException error = new ApiException(
                refusal.getCode(),
                String.valueOf(refusal.getMessage()).replaceFirst("^" + refusal.getCode() + ": ", ""));
        if (refusal instanceof FeedGapException gap) {
            error.addField("shard", gap.getShard())
                    .addFields(json ->
                            json.put("resumeCursor", gap.getResumeCursor().toString()));
        }
        return CompletableFuture.failedFuture(error);
    }
}
