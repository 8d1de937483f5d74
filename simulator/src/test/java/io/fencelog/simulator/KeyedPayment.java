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

/** A payment under its caller's idempotency key. {@code createdAtMillis} is 0 if its calls state no time. */
record KeyedPayment(Payment payment, String idempotencyKey, long createdAtMillis) {
    KeyedPayment(Payment payment, String idempotencyKey) {
        this(payment, idempotencyKey, KeyTimes.NO_TIME);
    }

    /** Creates a payment whose key is a UUIDv7 with the true time. */
    static KeyedPayment createOrdered(SimulationContext context, Payment payment) {
        UUID bits = new UUID(context.random().nextLong(), context.random().nextLong());
        return new KeyedPayment(
                payment, KeyTimes.createOrderedKey(SimulatedClock.getTrueWallMillis(context.events()), bits));
    }

    static KeyedPayment createUnordered(SimulationContext context, Payment payment) {
        return new KeyedPayment(payment, "payment " + context.random().nextLong());
    }

    /** Creates a payment with a random key, and the true time as {@code createdAtMillis}. */
    static KeyedPayment createTimed(SimulationContext context, Payment payment) {
        return createUnordered(context, payment).withTime(SimulatedClock.getTrueWallMillis(context.events()));
    }

    static KeyedPayment draw(SimulationContext context, Payment payment) {
        return context.drawChance(0.3) ? createUnordered(context, payment) : drawWithTime(context, payment);
    }

    /** Draws a payment that {@code requireKeyTime} admits. */
    static KeyedPayment drawWithTime(SimulationContext context, Payment payment) {
        return context.drawChance(0.5) ? createOrdered(context, payment) : createTimed(context, payment);
    }

    KeyedPayment withTime(long newCreatedAtMillis) {
        return new KeyedPayment(payment, idempotencyKey, newCreatedAtMillis);
    }

    KeyId getKeyId() {
        return KeyId.of(payment.key(), idempotencyKey);
    }

    RequestId getRequestId() {
        return getKeyId().toRequestId(payment.shard());
    }

    Command.Append createAppend() {
        return KeyedBatch.createAppend(getKeyId(), payment.key(), payment.payload(), idempotencyKey, createdAtMillis);
    }

    /** Returns the append of a caller that reuses the key with a longer memo. */
    Command.Append createConflictingAppend() {
        byte[] payload = Arrays.copyOf(payment.payload(), payment.payload().length + 1);
        return KeyedBatch.createAppend(getKeyId(), payment.key(), payload, idempotencyKey, createdAtMillis);
    }

    Request createResolve() {
        return new IdempotencyKey(payment.key(), idempotencyKey, createdAtMillis).createResolve();
    }

    Request createLookup() {
        return new IdempotencyKey(payment.key(), idempotencyKey, createdAtMillis).createLookup();
    }
}
