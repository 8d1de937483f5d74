package io.fencelog.simulator;

import io.fencelog.api.LogRecord;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.KeyId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The holds of one shard of a {@link LedgerModel}. Simulations have too few of them for a release to lag behind its deadline. */
final class HoldModel {
    private final Map<KeyId, PlacedHold> holds = new HashMap<>();
    private final Set<KeyId> voidedIds = new HashSet<>();

    private record PlacedHold(LedgerOperation.Hold hold, long deadlineMillis) {}

    /** Checks that no void of the hold in {@code record} has preceded it. */
    void checkNotVoided(LogRecord record) {
        if (voidedIds.contains(getOwnId(record))) {
            throw new Violation("void-final", "the hold with requestId=" + record.requestId() + " follows its void");
        }
    }

    void addHold(LogRecord record, LedgerOperation.Hold hold) {
        holds.put(getOwnId(record), new PlacedHold(hold, record.timestampMillis() + hold.timeoutMillis()));
    }

    /** Returns the hold that {@code record} names with {@code holdKey}, if it is open at that record's time. */
    LedgerOperation.@Nullable Hold findOpenHold(LogRecord record, String holdKey) {
        PlacedHold placed = holds.get(KeyId.of(record.key(), holdKey));
        return placed != null && placed.deadlineMillis() > record.timestampMillis() ? placed.hold() : null;
    }

    void endHold(LogRecord record, String holdKey) {
        holds.remove(KeyId.of(record.key(), holdKey));
    }

    void addVoid(LogRecord record, String holdKey) {
        voidedIds.add(KeyId.of(record.key(), holdKey));
    }

    long getHeldAmount(long account, @Nullable String currency, long timestampMillis) {
        return holds.values().stream()
                .filter(placed -> placed.deadlineMillis() > timestampMillis)
                .map(PlacedHold::hold)
                .filter(hold -> hold.account() == account && Objects.equals(hold.currency(), currency))
                .mapToLong(LedgerOperation.Hold::amount)
                .sum();
    }

    private static KeyId getOwnId(LogRecord record) {
        return KeyId.of(record.key(), Objects.requireNonNull(record.idempotencyKey()));
    }
}
