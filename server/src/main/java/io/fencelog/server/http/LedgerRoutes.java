package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.RequestId;
import io.fencelog.api.internal.Futures;
import io.fencelog.ledger.AccountState;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.Currencies;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.ledger.client.LedgerFields;
import io.fencelog.ledger.client.PaymentKey;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyScope;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Typed calls for a cluster whose state machine is the ledger. */
final class LedgerRoutes {
    static final List<Route> ROUTES = List.of(
            createWriteRoute(
                    "transfers",
                    LedgerBodies::parseTransfer,
                    "debitAccount",
                    "creditAccount",
                    "amount",
                    "legs",
                    "waitForCredit"),
            Route.of("GET /v1/ledger/accounts/{account}?currency&settle", LedgerRoutes::readAccount),
            createWriteRoute("deposits", LedgerBodies::parseDeposit, "account", "amount"),
            createWriteRoute("holds", LedgerBodies::parseHold, "account", "amount", "timeoutMillis"),
            createWriteRoute(
                    "captures",
                    LedgerBodies::parseCapture,
                    "debitAccount",
                    "holdKey",
                    "creditAccount",
                    "amount",
                    "legs",
                    "waitForCredit"),
            createWriteRoute("voids", LedgerBodies::parseVoid, "account", "holdKey", "holdCreatedAtMillis"),
            createWriteRoute("withdrawals", LedgerBodies::parseWithdrawal, "account", "amount"),
            createWriteRoute("account-settings", LedgerBodies::parseSettings, "account", "overdraftLimit", "frozen"),
            Route.of(
                    "POST /v1/ledger/missing-credits",
                    LedgerRoutes::postMissingCredit,
                    "sourceShard",
                    "pairNumber",
                    "account",
                    "amount",
                    "currency"),
            Route.of(
                    "POST /v1/ledger/resolve?replay",
                    LedgerRoutes::resolveRequest,
                    "requestId",
                    "account",
                    "idempotencyKey",
                    "createdAtMillis",
                    "currency"),
            Route.of(
                    "GET /v1/ledger/accounts/{account}/postings/{idempotencyKey}?createdAtMillis&currency",
                    LedgerRoutes::lookUpPosting));

    /** The handler of a write. {@link PaymentLines} uses its parser too. */
    record Write(Function<JsonBody, LedgerOperation> parser) implements Route.Handler {
        @Override
        public CompletableFuture<Response> handle(Exchange exchange) {
            return postOperation(exchange, parser.apply(exchange.body()));
        }
    }

    private LedgerRoutes() {}

    /** Returns the route of a write, whose body has {@code operationFields} besides the fields that every write takes. */
    private static Route createWriteRoute(
            String name, Function<JsonBody, LedgerOperation> parser, String... operationFields) {
        return Route.of(
                "POST /v1/ledger/" + name + "?replay",
                new Write(parser),
                Stream.of(
                                List.of("requestId", "idempotencyKey", "createdAtMillis"),
                                List.of(operationFields),
                                List.of("currency", "memo"))
                        .flatMap(List::stream)
                        .toArray(String[]::new));
    }

    private static CompletableFuture<Response> postOperation(Exchange exchange, LedgerOperation operation) {
        if (operation instanceof LedgerOperation.Hold && exchange.findIdempotencyKey() == null) {
            throw new IllegalArgumentException("a hold needs the field \"idempotencyKey\" or the header "
                    + IdempotencyHeader.NAME + ", which names it");
        }
        boolean waitsForCredit = exchange.body().isTrue("waitForCredit");
        CompletableFuture<Settlement> appended = appendOperation(exchange, operation);
        return waitsForCredit && operation instanceof LedgerOperation.Payment payment
                ? appended.thenCompose(settlement -> awaitCredits(exchange.gateway(), settlement, payment))
                : appended.thenApply(LedgerRoutes::toResponse);
    }

    /** No failure of the wait becomes an error, because the payment's verdict stands. */
    private static CompletableFuture<Response> awaitCredits(
            Gateway gateway, Settlement settlement, LedgerOperation.Payment payment) {
        if (settlement.verdict().result().length == 0) {
            return CompletableFuture.completedFuture(toResponse(settlement));
        }
        LedgerResult result = LedgerResult.decode(settlement.verdict().result());
        CompletableFuture<Boolean> paid = result.needsCredit()
                ? new GatewayLedgerCalls(
                                gateway,
                                Generation.ofRequest(settlement.requestId()),
                                () -> checkTransfer(gateway, settlement))
                        .awaitCredits(
                                payment.findCredits(settlement.requestId().shard(), result), gateway.getShardCount())
                        .handle((statuses, failure) ->
                                failure == null && statuses.stream().allMatch(LedgerStatus.ALREADY_CREDITED::equals))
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

    private static CompletableFuture<Response> postMissingCredit(Exchange exchange) {
        Gateway gateway = requireLedger(exchange);
        JsonBody body = exchange.body();
        LedgerOperation.Credit credit = new LedgerOperation.Credit(
                body.getInt("sourceShard", 0, gateway.getShardCount() - 1),
                body.getLong("pairNumber", 1),
                body.getLong("account", 0),
                body.getLong("amount", 1),
                LedgerBodies.findCurrency(body));
        return new GatewayLedgerCalls(gateway)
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
                key -> createScope(operation.getKeyAccount(), operation.getName(), key, body));
    }

    private static KeyScope createScope(long account, String operation, String idempotencyKey, JsonBody fields) {
        return new PaymentKey(account, idempotencyKey, fields.getKeyTime("createdAtMillis")).toScope(operation);
    }

    private static CompletableFuture<Response> resolveRequest(Exchange exchange) {
        requireLedger(exchange);
        JsonBody body = exchange.body();
        LedgerBodies.checkCurrencyOfKey(body);
        CompletableFuture<Settlement> settled = body.hasField("idempotencyKey") || body.hasField("account")
                ? Settlement.resolveKey(
                        exchange,
                        createScope(
                                body.getLong("account", 0), KeyScope.ANY_PAYMENT, body.getText("idempotencyKey"), body))
                : Settlement.resolve(exchange, body.getRequestId());
        return settled.thenApply(LedgerRoutes::toResponse);
    }

    private static CompletableFuture<Response> lookUpPosting(Exchange exchange) {
        requireLedger(exchange);
        JsonBody parameters = JsonBody.ofParameters(exchange.parameters());
        LedgerBodies.checkCurrencyOfKey(parameters);
        KeyScope scope = createScope(
                exchange.getLong("account", 0, Long.MAX_VALUE),
                KeyScope.ANY_PAYMENT,
                exchange.parameters().getOrDefault("idempotencyKey", ""),
                parameters);
        return Settlement.lookUpKey(exchange, scope)
                .thenCompose(settlement -> settlement.verdict().status() == RecordVerdict.Status.DUPLICATE
                        ? readPosting(exchange.gateway(), settlement)
                        : CompletableFuture.completedFuture(toResponse(settlement)));
    }

    /** No failure of the read becomes an error, because the verdict outlasts its record. */
    private static CompletableFuture<Response> readPosting(Gateway gateway, Settlement settlement) {
        return new GatewayLedgerCalls(gateway)
                .readRecord(settlement.requestId(), settlement.verdict().offset())
                .handle((record, failure) -> settlement.toResponse((json, result) -> {
                    putResult(json, result);
                    if (failure == null) {
                        json.put("timestampMillis", record.timestampMillis())
                                .putPOJO("posting", LedgerFields.decodeRecord(record));
                    } else {
                        json.put(
                                "postingError",
                                Futures.unwrapFailure(failure) instanceof ApiException refusal
                                        ? refusal.getError()
                                        : ErrorCode.HISTORY_LOST.name());
                    }
                }));
    }

    private static CompletableFuture<Response> readAccount(Exchange exchange) {
        Gateway gateway = requireLedger(exchange);
        long account = exchange.getLong("account", 0, Long.MAX_VALUE);
        int shard = Accounts.getShard(account, gateway.getShardCount());
        String currency = findCurrency(exchange);
        Request query = new Request.Query(LedgerQuery.encodeAccount(account, currency));
        return Settlement.settleThenRead(
                exchange,
                () -> gateway.call(shard, query, Reply.Value.class)
                        .thenApply(value -> AccountJson.create(account, currency, AccountState.decode(value.bytes()))));
    }

    private static Response toResponse(Settlement settlement) {
        return settlement.toResponse(LedgerRoutes::putResult);
    }

    private static ObjectNode putResult(ObjectNode json, byte[] bytes) {
        LedgerResult result = LedgerResult.decode(bytes);
        json.put("result", result.status().getText());
        if (result.pairNumbers().size() > 1) {
            return json.putPOJO("pairNumbers", result.pairNumbers());
        }
        return result.pairNumber() > 0 ? json.put("pairNumber", result.pairNumber()) : json;
    }

    /** Returns the valid query parameter {@code currency}, or null. */
    static @Nullable String findCurrency(Exchange exchange) {
        String currency = exchange.parameters().get("currency");
        Currencies.checkName(currency);
        return currency;
    }

    /** Refuses the call before anything is appended, because another state machine would store the record too. */
    static Gateway requireLedger(Exchange exchange) {
        String stateMachine = exchange.gateway().getLocalMetadata().stateMachine();
        if (!stateMachine.equals(LedgerStateMachine.NAME)) {
            throw new IllegalArgumentException("this cluster has stateMachine=" + stateMachine + "; expected ledger");
        }
        return exchange.gateway();
    }
}
