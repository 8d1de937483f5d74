package io.fencelog.protocol;

import io.fencelog.api.FencelogException;
import io.fencelog.api.internal.Futures;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What an answer about an idempotency key concerns. A key is unique only per record key, so a bare "never" under a payee's
 * account would pass for the verdict of the payment.
 *
 * @param account the debited or funded account, or null outside the ledger's calls
 */
public record KeyScope(IdempotencyKey key, @Nullable Long account, String operation) {
    /** The operation of a ledger's Resolve or lookup, which covers both. */
    public static final String ANY_PAYMENT = "outgoing_transfer_or_deposit";

    public static KeyScope ofRecord(byte[] recordKey, String idempotencyKey, long createdAtMillis) {
        return new KeyScope(new IdempotencyKey(recordKey, idempotencyKey, createdAtMillis), null, "append");
    }

    /** Returns the JSON fields of an answer. A record key that is not printable ASCII is {@code keyBase64}. */
    public Map<String, Object> createFields() {
        Map<String, Object> fields = new LinkedHashMap<>();
        String recordKey = new String(key.recordKey(), StandardCharsets.US_ASCII);
        if (account != null) {
            fields.put("account", account);
        } else if (recordKey.chars().allMatch(character -> character >= ' ' && character <= '~')) {
            fields.put("key", recordKey);
        } else {
            fields.put("keyBase64", Base64.getEncoder().encodeToString(key.recordKey()));
        }
        fields.put("operation", operation);
        fields.put("idempotencyKey", key.text());
        return fields;
    }

    /** Returns {@code call}, with this scope in the message of a {@link FencelogException}. */
    public <T> CompletableFuture<T> annotateFailure(CompletableFuture<T> call) {
        return call.exceptionally(failure -> {
            Throwable cause = Futures.unwrapFailure(failure);
            if (cause instanceof FencelogException refusal) {
                String reason = String.valueOf(refusal.getMessage()).replaceFirst("^" + refusal.getCode() + ": ", "");
                throw new FencelogException(refusal.getCode(), reason + " " + this, refusal);
            }
            throw new CompletionException(cause);
        });
    }

    @Override
    public String toString() {
        return createFields().entrySet().stream().map(Object::toString).collect(Collectors.joining(" ", "(", ")"));
    }
}
