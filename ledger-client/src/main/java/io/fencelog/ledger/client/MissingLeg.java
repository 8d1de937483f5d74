package io.fencelog.ledger.client;

import io.fencelog.api.RequestId;
import org.jspecify.annotations.Nullable;

/**
 * A leg without a retained credit, of a lost payment that has an {@link OrphanedCredit} for another leg. That payment cannot be
 * replayed, and only the caller's own records have this leg's payee and amount.
 *
 * @param idempotencyKey that of the payment, or null if it belonged to a session
 * @param disputed whether the leg may have been paid in a record that is trimmed or lost
 * @param repairKey the idempotency key of the transfer that pays this leg
 */
public record MissingLeg(
        long debitAccount,
        @Nullable String currency,
        RequestId transferRequestId,
        @Nullable String idempotencyKey,
        int legIndex,
        boolean disputed,
        String repairKey) {}
