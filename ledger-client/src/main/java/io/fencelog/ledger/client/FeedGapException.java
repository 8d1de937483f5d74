package io.fencelog.ledger.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;

/** The feed cannot continue on one shard without a gap: {@code OFFSET_TRIMMED}, or {@code HISTORY_LOST}. */
public final class FeedGapException extends FencelogException {
    private static final long serialVersionUID = 1;

    private final int shard;
    private final String resumeCursor;

    FeedGapException(ErrorCode code, String message, int shard, FeedCursor resumeCursor) {
        super(code, message);
        this.shard = shard;
        this.resumeCursor = resumeCursor.toString();
    }

    public int getShard() {
        return shard;
    }

    /** Returns the cursor that accepts the gap. Its position on {@link #getShard} is where the trimmed events end, or the lost ones begin. */
    public FeedCursor getResumeCursor() {
        return FeedCursor.parse(resumeCursor);
    }
}
