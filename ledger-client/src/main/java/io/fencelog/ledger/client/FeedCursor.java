package io.fencelog.ledger.client;

import io.fencelog.api.Limits;
import io.fencelog.protocol.Generation;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Where the {@link LedgerFeed} continues on each shard. Its text form is safe in a URL.
 *
 * <pre>
 * base64url of: int32 CRC32C of the rest; per shard: varint nextOffset, varint generation XOR that of the shard before
 * </pre>
 *
 * @param positions in shard order
 */
public record FeedCursor(List<Position> positions) {
    /** The most characters of the text form for each shard, its checksum included. */
    public static final int MAX_LENGTH_PER_SHARD = 24;

    private static final int VARINT_BITS = 7;
    private static final int CONTINUATION_BIT = 1 << VARINT_BITS;

    /** {@code generation} is that of the page which ended at {@code nextOffset}. */
    public record Position(long nextOffset, long generation) {
        public Position {
            Limits.checkRange("nextOffset", nextOffset, 0, Long.MAX_VALUE);
            Generation.checkRange(generation);
        }
    }

    public FeedCursor {
        positions = List.copyOf(positions);
    }

    /** Reverses {@link #toString}, or throws {@link IllegalArgumentException}. A damaged cursor could skip events, so it has a checksum. */
    public static FeedCursor parse(String text) {
        try {
            ByteBuffer input = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
            if (input.getInt() != computeChecksum(input)) {
                throw new IllegalArgumentException("the checksum differs");
            }
            List<Position> positions = new ArrayList<>();
            for (long generation = 0; input.hasRemaining(); ) {
                long nextOffset = readVarint(input);
                generation ^= readVarint(input);
                positions.add(new Position(nextOffset, generation));
            }
            return new FeedCursor(positions);
        } catch (IllegalArgumentException | BufferUnderflowException e) {
            throw new IllegalArgumentException("the cursor is damaged or incomplete; pass a nextCursor unchanged", e);
        }
    }

    /** Returns a copy that continues {@code shard} at {@code position}. */
    public FeedCursor withPosition(int shard, Position position) {
        List<Position> changed = new ArrayList<>(positions);
        changed.set(shard, position);
        return new FeedCursor(changed);
    }

    @Override
    public String toString() {
        ByteBuffer output = ByteBuffer.allocate(Integer.BYTES + positions.size() * MAX_LENGTH_PER_SHARD);
        output.position(Integer.BYTES);
        long generation = 0;
        for (Position position : positions) {
            writeVarint(output, position.nextOffset);
            writeVarint(output, position.generation ^ generation);
            generation = position.generation;
        }
        byte[] bytes = new byte[output.position()];
        output.flip().putInt(0, computeChecksum(output.position(Integer.BYTES))).get(0, bytes);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    /** Covers the remaining bytes, and does not consume them. */
    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        return (int) checksum.getValue();
    }

    private static void writeVarint(ByteBuffer output, long number) {
        long remainder = number;
        for (; remainder >= CONTINUATION_BIT; remainder >>>= VARINT_BITS) {
            output.put((byte) (remainder | CONTINUATION_BIT));
        }
        output.put((byte) remainder);
    }

    private static long readVarint(ByteBuffer input) {
        long number = 0;
        for (int shift = 0; ; shift += VARINT_BITS) {
            int next = input.get();
            number |= (long) (next & (CONTINUATION_BIT - 1)) << shift;
            if ((next & CONTINUATION_BIT) == 0) {
                return number;
            }
        }
    }
}
