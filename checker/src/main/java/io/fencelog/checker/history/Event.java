package io.fencelog.checker.history;

import java.util.List;

/** One observation. Times are microseconds of one monotonic clock, from 0. Events may be written in any order. */
public sealed interface Event {
    /** The {@link #shard} of an event that concerns a node. */
    int NO_SHARD = -1;

    default int shard() {
        return NO_SHARD;
    }

    /** An event about one request. */
    sealed interface RequestEvent extends Event {
        RequestKey request();

        @Override
        default int shard() {
            return request().shard();
        }
    }

    /** An append. Requests with the same {@code transferId} are one payment, so at most one of them may commit. */
    record Write(
            RequestKey request,
            long transferId,
            Operation operation,
            long invokeMicros,
            long completeMicros,
            Answer answer)
            implements RequestEvent {}

    /** A Resolve that was answered, or the lookup of an idempotency key. The answer is unknown if that key was absent. */
    record Resolve(RequestKey request, long invokeMicros, long completeMicros, Answer answer) implements RequestEvent {}

    /** A balance read that was answered. */
    record Read(int shard, long account, long invokeMicros, long completeMicros, long balance) implements Event {}

    /** A read sent to one node and not retried. */
    record NodeRead(int shard, int nodeId, long invokeMicros, long completeMicros, boolean served) implements Event {}

    /** A record that a subscriber received when the next offset of its subscription was {@code expectedOffset}. */
    record Delivery(RequestKey request, int subscriber, long expectedOffset, long offset, int checksum)
            implements RequestEvent {}

    /** The offset that a subscriber reached after the last write was settled. */
    record SubscriptionEnd(int shard, int subscriber, long nextOffset) implements Event {}

    /** A record of the final log. */
    record Logged(RequestKey request, Operation operation, Answer answer) implements RequestEvent {}

    /** A balance before the first write, of an account without settings or holds. An account without one is not checked. */
    record InitialBalance(int shard, long account, long balance) implements Event {}

    /** A balance after the last write. */
    record FinalBalance(int shard, long account, long balance) implements Event {}

    /** As {@link InitialBalance}, in a named currency. */
    record InitialCurrencyBalance(int shard, long account, String currency, long balance) implements Event {}

    /** As {@link FinalBalance}, in a named currency. */
    record FinalCurrencyBalance(int shard, long account, String currency, long balance) implements Event {}

    /** The voters of a shard, and its end offset before and after the initial balances were read. */
    record ShardStart(int shard, List<Integer> nodeIds, long fromOffset, long toOffset) implements Event {}

    /**
     * A shard's end offset before and after the final balances were read. Every record from {@code retainedOffset} up
     * to {@code toOffset} is {@link Logged}.
     */
    record ShardEnd(int shard, long retainedOffset, long fromOffset, long toOffset) implements Event {}

    /**
     * The last pair number that a shard had received from {@code sourceShard}: after {@link ShardStart#fromOffset} was read,
     * and before {@link ShardEnd#fromOffset} was. Every recorded transfer must be credited by then.
     */
    record CreditRange(int shard, int sourceShard, long initialCount, long finalCount) implements Event {}

    /** A violation that the ledger's own audit reported at the end. */
    record AuditViolation(String message) implements Event {}

    /** A status request to one node. Each node has at most one in flight. */
    record StatusProbe(int nodeId, long invokeMicros, long completeMicros, boolean answered) implements Event {}

    /**
     * A fault of one node. It is possibly in effect from {@code beginMicros} to {@code endMicros}, and certainly from
     * {@code activeMicros} to {@code healMicros}.
     */
    record NodeFault(
            int nodeId, FaultEffect effect, long beginMicros, long activeMicros, long healMicros, long endMicros)
            implements Event {}
}
