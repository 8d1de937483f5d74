package io.fencelog.protocol;

/** The calls that share a budget in a node and a window on a connection, in the order in which a node starts them. */
public enum CallClass {
    /** Resolve and every other command but Append, and {@link Request.CheckSession}. */
    FENCE,
    APPEND,
    READ,
    /** Calls that wait for a record or a message. They cost nothing, so they have no window. */
    POLL;

    /** The cost of a call besides its payload and its reply. */
    public static final int CALL_BYTES = 256;

    /** The smallest window that a node grants. */
    public static final int SLOT_BYTES = 4 << 10;

    /** The window of each class until the node grants another. */
    public static final int INITIAL_WINDOW_BYTES = 1 << 20;

    private static final int VERDICT_BYTES = 64;
    private static final int RECORD_BYTES = 256;

    /** Its sessions on 40 shards. This keeps a burst from passing the state limit between two measurements. */
    private static final int NEW_CLIENT_ID_BYTES = 2 << 10;

    private static final int MAX_REPLY_BYTES = 1 << 20;

    public static CallClass of(Request request) {
        if (request instanceof Command.Append || request instanceof KeyedAppends) {
            return APPEND;
        } else if (request instanceof Request.Read read) {
            return read.waitMillis() == 0 ? READ : POLL;
        } else if (request instanceof Command.Resolve resolve) {
            return resolve.session().isMessageStream() ? POLL : FENCE;
        } else if (request instanceof Request.Replay replay) {
            return of(replay.request());
        } else if (request instanceof Request.Relay relay) {
            return of(relay.request());
        } else if (request instanceof Request.AwaitDelivery || request instanceof Request.AwaitReceipt) {
            return POLL;
        }
        return request instanceof Command || request instanceof Request.CheckSession ? FENCE : READ;
    }

    /** Returns the bytes of its window that {@code request} occupies until it is answered. Accepts an invalid one too. */
    public static int getCost(Request request) {
        if (request instanceof Request.Relay relay) {
            return getCost(relay.request());
        } else if (request instanceof Request.Replay replay) {
            return getCost(replay.request());
        }
        if (of(request) == POLL) {
            return 0;
        }
        long replyBytes = (long) request.countAppendedRecords() * VERDICT_BYTES;
        if (request instanceof Command.Resolve resolve) {
            replyBytes = (long) resolve.count() * VERDICT_BYTES;
        } else if (request instanceof Command.GrantEpoch grant && grant.expectedEpoch() == 0) {
            replyBytes = NEW_CLIENT_ID_BYTES;
        } else if (request instanceof Request.Read read) {
            replyBytes = Math.min(read.maxBytes(), (long) read.maxRecords() * RECORD_BYTES);
        } else if (request instanceof Request.ReadRecords read) {
            replyBytes = (long) read.maxRecords() * RECORD_BYTES;
        }
        return CALL_BYTES + request.getPayloadBytes() + (int) Math.max(0, Math.min(replyBytes, MAX_REPLY_BYTES));
    }
}
