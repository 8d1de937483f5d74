package io.fencelog.server.http;

import io.fencelog.api.Limits;
import io.fencelog.api.LogRecord;
import io.fencelog.api.RecordPage;
import io.fencelog.api.RequestId;
import io.fencelog.ledger.CreditOrigin;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyScope;
import io.fencelog.protocol.RecordPages;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Calls that write, settle and read the records of any state machine. */
final class LogRoutes {
    static final List<Route> ROUTES = List.of(
            Route.of(
                    "POST /v1/append?replay",
                    LogRoutes::appendRecord,
                    "requestId",
                    "idempotencyKey",
                    "createdAtMillis",
                    "key",
                    "keyBase64",
                    "payload"),
            Route.of(
                    "POST /v1/resolve?replay",
                    LogRoutes::resolveRequest,
                    "requestId",
                    "key",
                    "keyBase64",
                    "idempotencyKey",
                    "createdAtMillis"),
            Route.of("GET /v1/lookup?key&keyBase64&idempotencyKey&createdAtMillis", LogRoutes::lookUpKey),
            Route.of("GET /v1/shards/{shard}/records?from&generation&limit&waitMillis&settle", LogRoutes::readRecords),
            Route.of("POST /v1/shards/{shard}/query?settle", LogRoutes::queryStateMachine, "query"));

    static final int DEFAULT_PAGE_RECORDS = 100;
    static final int MAX_WAIT_MILLIS = 30_000;

    // These two bound the time for which rendering one page occupies an HTTP thread.
    private static final int MAX_PAGE_RECORDS = 10_000;
    private static final int MAX_PAGE_BYTES = 1 << 20;

    private LogRoutes() {}

    private static CompletableFuture<Response> appendRecord(Exchange exchange) {
        JsonBody body = exchange.body();
        byte[] key = getKey(body);
        return Settlement.append(
                        exchange,
                        key,
                        body.getBytes("payload"),
                        text -> KeyScope.ofRecord(key, text, body.getKeyTime("createdAtMillis")))
                .thenApply(LogRoutes::toResponse);
    }

    private static KeyScope createScope(JsonBody fields) {
        return KeyScope.ofRecord(
                getKey(fields), fields.getText("idempotencyKey"), fields.getKeyTime("createdAtMillis"));
    }

    private static byte[] getKey(JsonBody body) {
        if (body.hasField("key") == body.hasField("keyBase64")) {
            throw new IllegalArgumentException("expected exactly one of the fields \"key\" and \"keyBase64\"");
        }
        if (body.hasField("keyBase64")) {
            return body.getBytes("keyBase64");
        }
        String key = body.getText("key");
        // getBytes would replace an unpaired surrogate with '?', and so store another key.
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(key)) {
            throw new IllegalArgumentException("key has an unpaired surrogate; pass a binary key as keyBase64");
        }
        return key.getBytes(StandardCharsets.UTF_8);
    }

    private static CompletableFuture<Response> resolveRequest(Exchange exchange) {
        JsonBody body = exchange.body();
        boolean isKeyed = body.hasField("idempotencyKey") || body.hasField("key") || body.hasField("keyBase64");
        return (isKeyed
                        ? Settlement.resolveKey(exchange, createScope(body))
                        : Settlement.resolve(exchange, body.getRequestId()))
                .thenApply(LogRoutes::toResponse);
    }

    private static CompletableFuture<Response> lookUpKey(Exchange exchange) {
        JsonBody parameters = JsonBody.ofParameters(exchange.parameters());
        return Settlement.lookUpKey(exchange, createScope(parameters)).thenApply(LogRoutes::toResponse);
    }

    private static Response toResponse(Settlement settlement) {
        return settlement.toResponse((json, result) -> json.put("result", result));
    }

    private static CompletableFuture<Response> readRecords(Exchange exchange) {
        int shard = exchange.getShard();
        long limit = exchange.getOptionalLong("limit", 1, Integer.MAX_VALUE, DEFAULT_PAGE_RECORDS);
        Request.Read read = new Request.Read(
                exchange.getOptionalLong("from", 0, RequestId.MAX_NUMBER, 0),
                (int) Math.min(limit, MAX_PAGE_RECORDS),
                MAX_PAGE_BYTES,
                (int) exchange.getOptionalLong("waitMillis", 0, MAX_WAIT_MILLIS, 0),
                exchange.getOptionalLong("generation", 0, Generation.MAX, 0));
        return Settlement.settleThenRead(
                exchange,
                () -> exchange.gateway().readPage(shard, read).thenApply(entries -> toPage(exchange, read, entries)));
    }

    private static ObjectNode toPage(Exchange exchange, Request.Read read, Reply.Entries reply) {
        boolean isLedger = exchange.gateway().getLocalMetadata().stateMachine().equals(LedgerStateMachine.NAME);
        RecordPage page = RecordPages.decodePage(exchange.getShard(), read.fromOffset(), read.maxRecords(), reply);
        ObjectNode json = Response.createObject();
        ArrayNode records = json.putArray("records");
        for (LogRecord record : page.records()) {
            ObjectNode fields = RecordJson.putFields(records.addObject(), record);
            if (isLedger) {
                CreditOrigin.of(record)
                        .map(CreditOrigin::transferRequestId)
                        .ifPresent(id -> fields.put("transferRequestId", id.toString()));
            }
        }
        return json.put("nextOffset", page.nextOffset())
                .put("endOffset", page.endOffset())
                .put("generation", page.generation());
    }

    private static CompletableFuture<Response> queryStateMachine(Exchange exchange) {
        int shard = exchange.getShard();
        byte[] query = exchange.body().getBytes("query");
        Limits.checkRange("query length", query.length, 0, Limits.MAX_PAYLOAD_BYTES);
        return Settlement.settleThenRead(
                exchange,
                () -> exchange.gateway()
                        .call(shard, new Request.Query(query), Reply.Value.class)
                        .thenApply(value -> Response.createObject().put("result", value.bytes())));
    }
}
