package io.fencelog.cli;

import io.fencelog.api.Limits;
import io.fencelog.ledger.client.PaymentKey;
import io.fencelog.protocol.KeyScope;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Names a request by its idempotency key and its record key or account. */
final class KeyOptions {
    @Option(names = "--idempotency-key", paramLabel = "TEXT", description = "The key that the request was sent with.")
    private @Nullable String idempotencyKey;

    @Option(names = "--key", paramLabel = "KEY", description = "The key of its record.")
    private @Nullable String key;

    @Option(names = "--account", paramLabel = "ACCOUNT", description = "Its debited or funded account.")
    private @Nullable Long account;

    @Mixin
    KeyTimeOption time = new KeyTimeOption();

    boolean isGiven() {
        return time.getMillis(idempotencyKey != null) != 0 || idempotencyKey != null || key != null || account != null;
    }

    KeyScope getScope() {
        String text = idempotencyKey;
        if (text == null || (key == null) == (account == null)) {
            throw new UsageException("expected --idempotency-key with exactly one of --key and --account");
        }
        UsageException.checkArguments(() -> Limits.checkIdempotencyKey(text));
        if (account != null) {
            UsageException.checkMinimum("--account", account, 0);
        }
        return key == null
                ? new PaymentKey(Objects.requireNonNull(account), text, time.getMillis(true))
                        .toScope(KeyScope.ANY_PAYMENT)
                : KeyScope.ofRecord(key.getBytes(StandardCharsets.UTF_8), text, time.getMillis(true));
    }
}
