package io.fencelog.ledger.client;

import io.fencelog.ledger.Accounts;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyScope;

/** Identifies an operation on {@code account}, such as a transfer from it or a deposit to it. An outcome with it says nothing about a transfer to that account. */
public record PaymentKey(long account, String idempotencyKey, long createdAtMillis) {
    /** Names a payment whose calls have no {@code createdAtMillis}. */
    public PaymentKey(long account, String idempotencyKey) {
        this(account, idempotencyKey, 0);
    }

    public KeyScope toScope(String operation) {
        return new KeyScope(
                new IdempotencyKey(Accounts.getKey(account), idempotencyKey, createdAtMillis), account, operation);
    }

    @Override
    public String toString() {
        return toScope(KeyScope.ANY_PAYMENT).toString();
    }
}
