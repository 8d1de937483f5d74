package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileHeader;
import java.nio.ByteBuffer;

/**
 * The last page of a run.
 *
 * @param seed the key of the filters' hash function
 * @param untimedCount the entries whose keys have no time; the times of the others are in the given range
 * @param horizonMillis keys with a lower time may have been dropped
 * @param hasAbandonedKeys whether an operator has given up keys of this run, or of a run from which it was copied
 * @param isPacked whether the pages have a {@link PageLayout}; before directory format 6, they hold whole entries
 * @param expiryQuantiles see {@link ExpirySample#computeQuantiles}; empty unless an entry has a stored expiry
 */
record RunFooter(
        long seed,
        int groupCount,
        long entryCount,
        long untimedCount,
        long minTimeMillis,
        long maxTimeMillis,
        long horizonMillis,
        boolean hasAbandonedKeys,
        boolean isPacked,
        long[] expiryQuantiles) {
    private static final int ABANDONED_FLAG = 1;
    private static final int PACKED_FLAG = 2;
    private static final int BYTES = Integer.BYTES + 6 * Long.BYTES + 1;

    static RunFooter decode(FileHeader header, byte[] bytes) throws DamagedFileException {
        ByteBuffer input = LittleEndian.wrap(bytes);
        header.checkPrefixOf(input);
        input.position(FileHeader.BYTES);
        // Footers before directory format 5 end before the flags.
        int flags = input.remaining() < BYTES ? 0 : input.get(FileHeader.BYTES + BYTES - 1);
        return new RunFooter(
                input.getLong(),
                input.getInt(),
                input.getLong(),
                input.getLong(),
                input.getLong(),
                input.getLong(),
                input.getLong(),
                (flags & ABANDONED_FLAG) != 0,
                (flags & PACKED_FLAG) != 0,
                readRemainingLongs(input.position(Math.min(bytes.length, FileHeader.BYTES + BYTES))));
    }

    private static long[] readRemainingLongs(ByteBuffer input) {
        long[] values = new long[input.remaining() / Long.BYTES];
        input.asLongBuffer().get(values);
        return values;
    }

    byte[] encode(FileHeader header) {
        byte[] bytes = new byte[FileHeader.BYTES + BYTES + expiryQuantiles.length * Long.BYTES];
        ByteBuffer output = LittleEndian.wrap(bytes).put(header.encode());
        output.putLong(seed).putInt(groupCount).putLong(entryCount).putLong(untimedCount);
        output.putLong(minTimeMillis).putLong(maxTimeMillis).putLong(horizonMillis);
        output.put((byte) ((hasAbandonedKeys ? ABANDONED_FLAG : 0) | (isPacked ? PACKED_FLAG : 0)));
        output.asLongBuffer().put(expiryQuantiles);
        return bytes;
    }

    boolean coversTime(long timeMillis) {
        return timeMillis == KeyTimes.NO_TIME
                ? untimedCount > 0
                : timeMillis >= minTimeMillis && timeMillis <= maxTimeMillis;
    }
}
