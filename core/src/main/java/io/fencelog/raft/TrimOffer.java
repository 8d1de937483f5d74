package io.fencelog.raft;

import io.fencelog.protocol.RaftMessage;
import org.jspecify.annotations.Nullable;

/** Passes trims, as snapshots, to one follower that gets no entries because its disk is full. */
final class TrimOffer {
    /** Retention may trim every second. */
    private static final long MIN_INTERVAL_MILLIS = 10_000;

    private final ShardContext context;

    /** An index at which the trim that is being passed was applied. The follower has it once this is {@code passedIndex}. */
    private long trimIndex;

    private long passedIndex;
    private @Nullable LogBase offeredBase;
    private long nextOfferMillis = Long.MIN_VALUE;

    TrimOffer(ShardContext context) {
        this.context = context;
    }

    /** Returns the request to fetch a snapshot with a trim that the follower may lack, or null. */
    @Nullable
    RaftMessage createRequest() {
        if (trimIndex == passedIndex && context.getNowMillis() >= nextOfferMillis) {
            trimIndex = context.owner().getTrimIndex();
        }
        if (offeredBase == null && trimIndex > passedIndex && context.owner().prepareSnapshot(trimIndex)) {
            offeredBase =
                    context.log().getBaseAt(Math.max(trimIndex, context.log().getBaseIndex()));
        }
        return offeredBase == null
                ? null
                : new RaftMessage.SnapshotRequired(
                        context.shard(), context.getTerm(), offeredBase.index(), offeredBase.term(), false);
    }

    void onAcknowledged(long index) {
        if (offeredBase != null && index >= offeredBase.index()) {
            offeredBase = null;
            passedIndex = trimIndex;
            nextOfferMillis = context.getNowMillis() + MIN_INTERVAL_MILLIS;
        }
    }
}
