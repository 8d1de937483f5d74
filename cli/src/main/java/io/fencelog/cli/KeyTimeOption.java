package io.fencelog.cli;

import io.fencelog.api.Limits;
import picocli.CommandLine.Option;

/** The {@code createdAtMillis} of a command with an idempotency key. */
final class KeyTimeOption {
    @Option(
            names = "--created-at-millis",
            paramLabel = "MILLIS",
            description = "When the request was created, in ms since 1970. Pass the same in every attempt.")
    private long createdAtMillis;

    /** Returns 0 without the option. */
    long getMillis(boolean hasIdempotencyKey) {
        if (createdAtMillis != 0 && !hasIdempotencyKey) {
            throw new UsageException("--created-at-millis needs --idempotency-key");
        }
        UsageException.checkArguments(() -> Limits.checkKeyTime("--created-at-millis", createdAtMillis));
        return createdAtMillis;
    }
}
