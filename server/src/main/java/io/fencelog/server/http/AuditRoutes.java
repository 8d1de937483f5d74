package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.fencelog.ledger.client.LedgerAudit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** The ledger's audit. It holds totals for each pair of shards, so the audits of one node share a budget of such pairs. */
final class AuditRoutes {
    /** About 30 MB. An audit of more pairs runs alone. */
    private static final int MAX_PAIRS = 1 << 16;

    private final Semaphore freePairs = new Semaphore(MAX_PAIRS);

    List<Route> listRoutes() {
        return List.of(Route.of("GET /v1/ledger/audit?currency", this::runAudit));
    }

    private CompletableFuture<Response> runAudit(Exchange exchange) {
        Gateway gateway = LedgerRoutes.requireLedger(exchange);
        String currency = LedgerRoutes.findCurrency(exchange);
        int pairCount = (int) Math.min((long) gateway.getShardCount() * gateway.getShardCount(), MAX_PAIRS);
        if (!freePairs.tryAcquire(pairCount)) {
            throw new ApiException(ErrorCode.OVERLOADED, "this node has no memory for another concurrent audit");
        }
        return CompletableFuture.completedFuture(new GatewayLedgerCalls(gateway))
                .thenCompose(LedgerAudit::run)
                .whenComplete((report, failure) -> freePairs.release(pairCount))
                .thenApply(report -> Response.ofJson(report.selectCurrency(currency)));
    }
}
