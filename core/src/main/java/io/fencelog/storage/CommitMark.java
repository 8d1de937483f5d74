package io.fencelog.storage;

import io.fencelog.protocol.LittleEndian;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The last entry that a replica knew to be committed. One node value holds the marks of all replicas.
 *
 * <pre>
 * per replica: int32 shard, int64 index, int64 term          (little-endian)
 * </pre>
 */
public record CommitMark(int shard, long index, long term) {
    private static final int BYTES = Integer.BYTES + 2 * Long.BYTES;

    public static List<CommitMark> readMarks(Storage storage) {
        List<CommitMark> marks = new ArrayList<>();
        for (ByteBuffer input = LittleEndian.wrap(storage.getNodeValue(NodeValue.COMMIT_MARKS));
                input.hasRemaining(); ) {
            marks.add(new CommitMark(input.getInt(), input.getLong(), input.getLong()));
        }
        return marks;
    }

    public static byte[] encodeMarks(List<CommitMark> marks) {
        byte[] bytes = new byte[marks.size() * BYTES];
        ByteBuffer output = LittleEndian.wrap(bytes);
        marks.forEach(mark -> output.putInt(mark.shard).putLong(mark.index).putLong(mark.term));
        return bytes;
    }
}
