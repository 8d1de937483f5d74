package io.fencelog.server.net;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Limits the time for which the backups of one identity hold back the messages of a shard, through this node. */
final class HoldQuota {
    /** A hold of one second is available again after this many. */
    private static final int REFILL_FACTOR = 60;

    /** Also bounds the number of holds. */
    private static final int MIN_CHARGE_MILLIS = 125;

    private final TimeSource time;
    private final int shardCount;

    /** When each quota is whole again. */
    private final Map<Key, Long> refillMillisByKey = new HashMap<>();

    private final Set<Key> refusedKeys = new HashSet<>();

    private record Key(String identity, int slot) {}

    HoldQuota(TimeSource time, int shardCount) {
        this.time = time;
        this.shardCount = shardCount;
    }

    /** Charges {@code hold} to {@code identity} and returns null, or returns its refusal. */
    Reply.@Nullable Failure chargeHold(String identity, int shard, BackupRequest.HoldMessages hold) {
        long maxMillis = BackupRequest.HoldMessages.MAX_HOLD_MILLIS;
        long nowMillis = time.getMonotonicMillis();
        Key key = new Key(identity, Math.floorMod(shard, shardCount + 1));
        long refillMillis = Math.max(nowMillis, refillMillisByKey.getOrDefault(key, nowMillis));
        long chargeMillis = Math.min(maxMillis, Math.max(MIN_CHARGE_MILLIS, hold.holdMillis()));
        // Retries reach the shards at different times, so their holds do not overlap. The next round must not be
        // refused too.
        long requiredMillis = refusedKeys.remove(key) ? Math.min(maxMillis, 2 * chargeMillis) : chargeMillis;
        if (refillMillis - nowMillis > REFILL_FACTOR * (maxMillis - requiredMillis)) {
            refusedKeys.add(key);
            return new Reply.Failure(
                    ErrorCode.OVERLOADED,
                    "identity=%s may hold back the messages of shard=%d for %d ms at once, and for 1 s in every %d; retry later, or use role=admin"
                            .formatted(identity, shard, maxMillis, REFILL_FACTOR));
        }
        refillMillisByKey.put(key, refillMillis + REFILL_FACTOR * chargeMillis);
        return null;
    }
}
