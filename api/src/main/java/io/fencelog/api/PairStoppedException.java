package io.fencelog.api;

/** A wait for a message failed because the two shards' hashes of its pair differ. The pair needs {@code messages resume}. */
public final class PairStoppedException extends FencelogException {
    private static final long serialVersionUID = 1;

    public PairStoppedException(String message) {
        super(ErrorCode.UNAVAILABLE, message);
    }
}
