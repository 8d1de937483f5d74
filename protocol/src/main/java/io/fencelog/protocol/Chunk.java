package io.fencelog.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link ChunkRequest}.
 *
 * @param term the donor's current term
 * @param index the index of the snapshot, or otherwise the donor's applied index before the read
 * @param encodedNext see {@link #findNextRequest}
 * @param bytes empty if the donor has none of the requested data
 */
public record Chunk(long term, long index, byte[] encodedNext, byte[] bytes) {
    /** The answer of a donor that cannot tell whether it has the data. */
    public static final Chunk UNAVAILABLE = of(0, 0, null, new byte[0]);

    /** Throws {@link IllegalArgumentException} for an invalid {@code encodedNext}, while a receiver can still refuse the message. */
    public Chunk {
        decodeRequest(encodedNext);
    }

    public static Chunk of(long term, long index, @Nullable ChunkRequest next, byte[] bytes) {
        return new Chunk(
                term, index, next == null || bytes.length == 0 ? new byte[0] : BackupLayouts.encode(next), bytes);
    }

    public boolean isEmpty() {
        return bytes.length == 0;
    }

    /** Returns the request for the following chunk, or null at the end of the data. */
    public @Nullable ChunkRequest findNextRequest() {
        return decodeRequest(encodedNext);
    }

    private static @Nullable ChunkRequest decodeRequest(byte[] encoded) {
        return encoded.length == 0 ? null : BackupLayouts.decode(ChunkRequest.class, encoded);
    }
}
