package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.RequestId;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyScope;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/** Typed calls for a cluster whose state machine is the ledger. */
final class LedgerRoutes {
    static final List<Route> ROUTES = List.of(
            Route.of(
                    "POST /v1/ledger/transfers?replay",
                    LedgerRoutes::postTransfer,
                    "requestId",
                    "idempotencyKey",
                    "debitAccount",
                    "creditAccount",
                    "amount",
                    "memo",
                    "waitForCredit"),
            Route.of("GET /v1/ledger/accounts/{account}?settle", LedgerRoutes::readBalance),
            Route.of(
                    "POST /v1/ledger/deposits?replay",
                    LedgerRoutes::postDeposit,
                    "requestId",
                    "idempotencyKey",
                    "account",
                    "amount",
                    "memo"),
            Route.of(
                    "POST /v1/ledger/missing-credits",
                    LedgerRoutes::postMissingCredit,
                    "sourceShard",
                    "pairNumber",
                    "account",
                    "amount"),
            Route.of(
                    "POST /v1/ledger/resolve?replay",
                    LedgerRoutes::resolveRequest,
                    "requestId",
                    "account",
                    "idempotencyKey"),
            Route.of("GET /v1/ledger/accounts/{account}/postings/{idempotencyKey}", LedgerRoutes::lookUpPosting));

    private LedgerRoutes() {}

    private static CompletableFuture<Response> postTransfer(Exchange exchange) {
        JsonBody body = exchange.body();
        boolean waitsForCredit = body.isTrue("waitForCredit");
        LedgerOperation.Transfer transfer = new LedgerOperation.Transfer(
                body.getLong("debitAccount", 0), body.getLong("creditAccount", 0), body.getLong("amount", 1));
        CompletableFuture<Settlement> appended = appendOperation(exchange, transfer);
        return waitsForCredit
                ? appended.thenCompose(
                        settlement -> awaitCredit(exchange.gateway(), settlement, transfer.creditAccount()))
                : appended.thenApply(LedgerRoutes::toResponse);
    }

    /** No failure of the wait becomes an error, because the transfer's verdict stands. */
    private static CompletableFuture<Response> awaitCredit(Gateway gateway, Settlement settlement, long creditAccount) {
        if (settlement.verdict().result().length == 0) {
            return CompletableFuture.completedFuture(toResponse(settlement));
        }
        LedgerResult result = LedgerResult.decode(settlement.verdict().result());
        CompletableFuture<Boolean> paid = result.needsCredit()
                ? new GatewayCreditCalls(
                                gateway,
                                Generation.ofRequest(settlement.requestId()),
                                () -> checkTransfer(gateway, settlement))
                        .awaitCredit(
                                settlement.requestId().shard(),
                                Accounts.getShard(creditAccount, gateway.getShardCount()),
                                result.pairNumber())
                        .handle((status, failure) -> status == LedgerStatus.ALREADY_CREDITED)
                : CompletableFuture.completedFuture(result.isPosted());
        return paid.thenApply(credited ->
                settlement.toResponse((json, bytes) -> putResult(json, bytes).put("credited", credited)));
    }

    /** Fails unless the shard's current history has the transfer with the same pair number. */
    private static CompletableFuture<?> checkTransfer(Gateway gateway, Settlement transfer) {
        RequestId id = transfer.requestId();
        KeyScope scope = transfer.scope();
        Request request = scope == null
                ? new Command.Resolve(SessionId.of(id), id.sequence(), 1)
                : scope.key().createLookup();
        return gateway.call(id.shard(), request, Reply.class).thenAccept(reply -> {
            if (!(reply instanceof Reply.Verdicts current)
                    || !Arrays.equals(
                            current.verdicts().get(0).result(),
                            transfer.verdict().result())) {
                throw new ApiException(
                        ErrorCode.HISTORY_LOST, "the surviving history lacks the result of requestId=" + id);
            }
        });
    }

    private static CompletableFuture<Response> postDeposit(Exchange exchange) {
        JsonBody body = exchange.body();
        return appendOperation(
                        exchange, new LedgerOperation.Deposit(body.getLong("account", 0), body.getLong("amount", 1)))
                .thenApply(LedgerRoutes::toResponse);
    }

    private static CompletableFuture<Response> postMissingCredit(Exchange exchange) {
        Gateway gateway = requireLedger(exchange);
        JsonBody body = exchange.body();
        LedgerOperation.Credit credit = new LedgerOperation.Credit(
                body.getInt("sourceShard", 0, gateway.getShardCount() - 1),
                body.getLong("pairNumber", 1),
                body.getLong("account", 0),
                body.getLong("amount", 1));
        return new GatewayCreditCalls(gateway)
                .postMissingCredit(credit, gateway.getShardCount())
                .thenApply(status -> Response.ofJson(Response.createObject().put("result", status.getText())));
    }

    private static CompletableFuture<Settlement> appendOperation(Exchange exchange, LedgerOperation operation) {
        JsonBody body = exchange.body();
        byte[] payload = body.hasField("memo") ? operation.encode(body.getBytes("memo")) : operation.encode();
        requireLedger(exchange);
        return Settlement.append(
                exchange,
                operation.getKey(),
                payload,
                key -> createScope(operation.getKeyAccount(), operation.getName(), key));
    }

    private static KeyScope createScope(long account, String operation, String idempotencyKey) {
        return new KeyScope(new IdempotencyKey(Accounts.getKey(account), idempotencyKey), account, operation);
    }

    private static CompletableFuture<Response> resolveRequest(Exchange exchange) {
        requireLedger(exchange);
        JsonBody body = exchange.body();
        CompletableFuture<Settlement> settled = body.hasField("idempotencyKey") || body.hasField("account")
                ? Settlement.resolveKey(
                        exchange,
                        createScope(body.getLong("account", 0), KeyScope.ANY_PAYMENT, body.getText("idempotencyKey")))
                : Settlement.resolve(exchange, body.getRequestId());
        return settled.thenApply(LedgerRoutes::toResponse);
    }

    private static CompletableFuture<Response> lookUpPosting(Exchange exchange) {
        requireLedger(exchange);
        KeyScope scope = createScope(
                exchange.getLong("account", 0, Long.MAX_VALUE),
                KeyScope.ANY_PAYMENT,
                exchange.parameters().getOrDefault("idempotencyKey", ""));
        return Settlement.lookUpKey(exchange, scope).thenApply(LedgerRoutes::toResponse);
    }

    private static CompletableFuture<Response> readBalance(Exchange exchange) {
        Gateway gateway = requireLedger(exchange);
        long account = exchange.getLong("account", 0, Long.MAX_VALUE);
        int shard = Accounts.getShard(account, gateway.getShardCount());
        Request query = new Request.Query(LedgerQuery.encodeBalance(account));
        return Settlement.settleThenRead(
                exchange,
                () -> gateway.call(shard, query, Reply.Value.class)
                        .thenApply(value -> Response.createObject()
                                .put("account", account)
                                .put("balance", LedgerQuery.decodeBalance(value.bytes()))));
    }

    private static Response toResponse(Settlement settlement) {
        return settlement.toResponse(LedgerRoutes::putResult);
    }

    private static ObjectNode putResult(ObjectNode json, byte[] bytes) {
        LedgerResult result = LedgerResult.decode(bytes);
        json.put("result", result.status().getText());
        return result.pairNumber() > 0 ? json.put("pairNumber", result.pairNumber()) : json;
    }

    /** Refuses the call before anything is appended, because another state machine would store the record too. */
    private static Gateway requireLedger(Exchange exchange) {
        String stateMachine = exchange.gateway().getLocalMetadata().stateMachine();
        if (!stateMachine.equals(LedgerStateMachine.NAME)) {
            throw new IllegalArgumentException("this cluster has stateMachine=" + stateMachine + "; expected ledger");
        }
        return exchange.gateway();
    }
}
