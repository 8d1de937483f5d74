package io.fencelog.replica.confirm;

import io.fencelog.protocol.Reply;
import io.fencelog.replica.core.QueryBudget;
import io.fencelog.replica.core.ReplicaContext;
import java.util.function.Consumer;

/** Counts the memory of a shard's {@link UnconfirmedQueries}: a small one in the node's {@link QueryBudget}, and any other in the shard's window. */
final class QueryWindow {
    /** The queries in flight of all shards, besides the small ones of {@link QueryBudget}. Appends share their connections, so this is far below a peer's congestion threshold. */
    private static final long MAX_NODE_QUERY_BYTES = 512 << 10;

    private static final long MAX_NODE_BYTES = 16 << 20;
    private static final long MAX_SHARD_BYTES = 4 << 20;

    private final ReplicaContext context;
    private final long windowBytes;
    private final long queryWindowBytes;
    private int heldCount;
    private long heldBytes;
    private long heldQueryBytes;

    QueryWindow(ReplicaContext context) {
        this.context = context;
        windowBytes = computeWindowBytes(context);
        queryWindowBytes =
                MAX_NODE_QUERY_BYTES / Math.max(1, context.host().getMetadata().shardCount());
    }

    /** Returns the size of the queries and answers from which a shard's leader runs no further query. */
    static long computeWindowBytes(ReplicaContext context) {
        return Math.min(
                MAX_SHARD_BYTES,
                MAX_NODE_BYTES / Math.max(1, context.host().getMetadata().shardCount()));
    }

    /** Counts a query that the state at {@code index} has answered, until {@link #completeQuery}. */
    HeldCheck.HeldQuery holdQuery(byte[] query, long index, Reply answer, Consumer<Reply> callback) {
        boolean isInNodeBudget = answer instanceof Reply.Value value
                && context.admission().queries.tryHoldQuery(query.length, value.bytes().length, heldCount);
        HeldCheck.HeldQuery held = new HeldCheck.HeldQuery(query, index, answer, isInNodeBudget, callback);
        heldCount++;
        if (!isInNodeBudget) {
            heldBytes += held.countBytes();
            heldQueryBytes += query.length;
        }
        return held;
    }

    void completeQuery(HeldCheck.HeldQuery query, Reply reply) {
        heldCount--;
        if (query.isInNodeBudget()) {
            context.admission().queries.releaseQuery();
        } else {
            heldBytes -= query.countBytes();
            heldQueryBytes -= query.query().length;
        }
        query.callback().accept(reply);
    }

    boolean isFull() {
        return heldBytes >= windowBytes || heldQueryBytes >= queryWindowBytes;
    }

    int getCount() {
        return heldCount;
    }
}
