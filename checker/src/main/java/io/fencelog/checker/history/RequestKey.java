package io.fencelog.checker.history;

/** A request ID. */
public record RequestKey(String clientId, int shard, long epoch, long sequence) {
    /** Returns whether an idempotency key determines this ID. Such a request belongs to no session. */
    public boolean hasIdempotencyKey() {
        return epoch / 100_000_000_000_000_000L == 8;
    }

    @Override
    public String toString() {
        return clientId + ":" + shard + ":" + epoch + ":" + sequence;
    }
}
