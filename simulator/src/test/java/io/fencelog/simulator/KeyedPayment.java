package io.fencelog.simulator;

import io.fencelog.api.RequestId;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.Request;
import java.util.Arrays;
import java.util.UUID;

/** A payment under its caller's idempotency key. */
record KeyedPayment(Payment payment, String idempotencyKey) {
    /** Creates a payment whose key is a UUIDv7 with the true time. */
    static KeyedPayment createOrdered(SimulationContext context, Payment payment) {
        UUID bits = new UUID(context.random().nextLong(), context.random().nextLong());
        return new KeyedPayment(
                payment, KeyTimes.createOrderedKey(SimulatedClock.getTrueWallMillis(context.events()), bits));
    }

    static KeyedPayment createUnordered(SimulationContext context, Payment payment) {
        return new KeyedPayment(payment, "payment " + context.random().nextLong());
    }

    static KeyedPayment draw(SimulationContext context, Payment payment) {
        return context.drawChance(0.5) ? createOrdered(context, payment) : createUnordered(context, payment);
    }

    KeyId getKeyId() {
        return KeyId.of(payment.key(), idempotencyKey);
    }

    RequestId getRequestId() {
        return getKeyId().toRequestId(payment.shard());
    }

    Command.Append createAppend() {
        return KeyedBatch.createAppend(getKeyId(), payment.key(), payment.payload(), idempotencyKey);
    }

    /** Returns the append of a caller that reuses the key with a longer memo. */
    Command.Append createConflictingAppend() {
        byte[] payload = Arrays.copyOf(payment.payload(), payment.payload().length + 1);
        return KeyedBatch.createAppend(getKeyId(), payment.key(), payload, idempotencyKey);
    }

    Request createResolve() {
        return new IdempotencyKey(payment.key(), idempotencyKey).createResolve();
    }

    Request createLookup() {
        return new IdempotencyKey(payment.key(), idempotencyKey).createLookup();
    }
}
