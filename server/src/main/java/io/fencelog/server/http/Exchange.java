package io.fencelog.server.http;

import io.fencelog.api.Limits;
import io.fencelog.protocol.Request;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request as its handler sees it.
 *
 * @param parameters the path and query parameters
 * @param headerKey the value of the {@link IdempotencyHeader}
 */
record Exchange(
        Gateway gateway,
        Map<String, String> parameters,
        JsonBody body,
        @Nullable String headerKey) {
    /** Returns the key of a write, from the header or the body. */
    @Nullable
    String findIdempotencyKey() {
        String key = body.hasField("idempotencyKey") ? body.getText("idempotencyKey") : headerKey;
        if (headerKey != null && !headerKey.equals(key)) {
            throw new IllegalArgumentException(
                    "the header " + IdempotencyHeader.NAME + " and the field idempotencyKey differ");
        }
        return key;
    }

    /** Returns a path parameter that holds a client ID, consumer name or setting key. */
    String getName(String name) {
        String value = Objects.requireNonNull(parameters.get(name));
        Limits.checkName(name, value);
        return value;
    }

    /** Returns a path parameter that holds an integer. */
    long getLong(String name, long minimum, long maximum) {
        return JsonIntegers.parseDecimal(name, Objects.requireNonNull(parameters.get(name)), minimum, maximum);
    }

    /** Returns a query parameter that holds an integer, or {@code defaultValue} if it is absent. */
    long getOptionalLong(String name, long minimum, long maximum, long defaultValue) {
        return parameters.containsKey(name) ? getLong(name, minimum, maximum) : defaultValue;
    }

    /** Returns the query parameter that a change is conditional on. Without it, the refusal names {@code currentValue}. */
    long getCondition(String name, long minimum, long currentValue) {
        if (!parameters.containsKey(name)) {
            throw ApiException.ofMissingCondition(name, currentValue);
        }
        return getLong(name, minimum, Long.MAX_VALUE);
    }

    /** Returns {@code request}, as a replay if the query parameter {@code replay} is true. */
    Request markReplay(Request request) {
        String value = parameters.getOrDefault("replay", "false");
        return switch (value) {
            case "true" -> new Request.Replay(request);
            case "false" -> request;
            default ->
                throw new IllegalArgumentException(
                        "replay=" + ApiException.abbreviate(value) + " must be true or false");
        };
    }

    /** Returns the data shard in the path. */
    int getShard() {
        return (int) getLong("shard", 0, gateway.getShardCount() - 1);
    }
}
