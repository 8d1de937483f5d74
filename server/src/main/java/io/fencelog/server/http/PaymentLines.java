package io.fencelog.server.http;

import io.fencelog.api.Limits;
import io.fencelog.ledger.LedgerOperation;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Parses a line of a file of payments: the body of a ledger's HTTP write, with its {@code operation} and {@code idempotencyKey}. */
public final class PaymentLines {
    private static final String RESOLVE = "resolve";
    private static final int MAX_DEPTH = 4;
    private static final JsonMapper PARSER = JsonBody.createParser(MAX_DEPTH);
    private static final String TYPE_FIELD = "operation";
    private static final byte[] NO_MEMO = {};

    /** A replay has no session. */
    private static final String SESSION_FIELD = "requestId";

    /** By the singular of the last segment of their path. */
    private static final Map<String, Route> WRITES_BY_OPERATION = LedgerRoutes.ROUTES.stream()
            .filter(route -> route.handler() instanceof LedgerRoutes.Write)
            .collect(Collectors.toMap(PaymentLines::toOperationName, route -> route));

    private PaymentLines() {}

    /** {@code operation} is null for a Resolve. */
    public record Line(
            String idempotencyKey,
            long createdAtMillis,
            long account,
            @Nullable LedgerOperation operation,
            byte[] memo) {}

    /**
     * Parses a line without surrounding white space, or throws {@link IllegalArgumentException} with the invalid field. A body that the
     * caller has stored may have {@code waitForCredit}, which a replay ignores.
     */
    public static Line parseLine(String text) {
        if (!text.startsWith("{") || !text.endsWith("}")) {
            throw new IllegalArgumentException(
                    "not valid JSON Lines: expected a JSON object on each line, and nothing else");
        }
        JsonBody body =
                JsonBody.parse(PARSER, text.getBytes(StandardCharsets.UTF_8), TYPE_FIELD, PaymentLines::listFields);
        String name = body.getText(TYPE_FIELD);
        String idempotencyKey = body.getText("idempotencyKey");
        Limits.checkIdempotencyKey(idempotencyKey);
        long createdAtMillis = body.getKeyTime("createdAtMillis");
        if (name.equals(RESOLVE)) {
            LedgerBodies.checkCurrencyOfKey(body);
            return new Line(idempotencyKey, createdAtMillis, body.getLong("account", 0), null, NO_MEMO);
        }
        LedgerOperation operation =
                ((LedgerRoutes.Write) findWrite(name).handler()).parser().apply(body);
        byte[] memo = body.hasField("memo") ? body.getBytes("memo") : NO_MEMO;
        // Encoding checks the size of the memo.
        operation.encode(memo);
        return new Line(idempotencyKey, createdAtMillis, operation.getKeyAccount(), operation, memo);
    }

    private static List<String> listFields(String name) {
        List<String> fields = name.equals(RESOLVE)
                ? List.of("idempotencyKey", "createdAtMillis", "account", "currency")
                : findWrite(name).bodyFields();
        return Stream.concat(Stream.of(TYPE_FIELD), fields.stream())
                .filter(field -> !field.equals(SESSION_FIELD))
                .toList();
    }

    private static Route findWrite(String name) {
        Route write = WRITES_BY_OPERATION.get(name);
        if (write == null) {
            throw new IllegalArgumentException("unknown operation \"%s\"; expected %s or one of %s"
                    .formatted(ApiException.abbreviate(name), RESOLVE, new TreeSet<>(WRITES_BY_OPERATION.keySet())));
        }
        return write;
    }

    private static String toOperationName(Route write) {
        String segment = write.segments().get(write.segments().size() - 1);
        return segment.equals("account-settings") ? "account_settings" : segment.substring(0, segment.length() - 1);
    }
}
