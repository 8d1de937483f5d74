package io.fencelog.api;

/**
 * The request was applied exactly once. The state machine may still have refused it; {@code result} says so.
 *
 * @param offset the record's offset in its shard, or -1 if {@link #detailsTrimmed()}
 * @param result what the state machine returned; empty if {@link #detailsTrimmed()}
 * @param duplicate whether the record was applied before the attempt or Resolve that got this verdict
 */
public record Committed(RequestId requestId, long offset, byte[] result, boolean duplicate) implements Verdict {
    /** Returns whether the record was trimmed, so that its offset and result are no longer known. An idempotency key keeps both. */
    public boolean detailsTrimmed() {
        return offset < 0;
    }
}
