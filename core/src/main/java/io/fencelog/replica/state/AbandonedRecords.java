package io.fencelog.replica.state;

import io.fencelog.storage.segment.HistoryGap;
import java.io.DataInput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The ranges of a shard's history that no replica had, and that an operator has given up. They are ordered by offset. */
public record AbandonedRecords(List<HistoryGap> gaps) {
    public static final AbandonedRecords NONE = new AbandonedRecords(List.of());

    /** Reverses {@link #encode}. */
    public static AbandonedRecords decode(DataInput input) throws IOException {
        List<HistoryGap> gaps = new ArrayList<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            gaps.add(new HistoryGap(input.readLong(), input.readLong(), input.readLong(), input.readLong()));
        }
        return new AbandonedRecords(List.copyOf(gaps));
    }

    /** Returns an int32 count and the int64 fields of each gap, big-endian. */
    public byte[] encode() {
        byte[] bytes = new byte[Integer.BYTES + gaps.size() * 4 * Long.BYTES];
        ByteBuffer output = ByteBuffer.wrap(bytes).putInt(gaps.size());
        for (HistoryGap gap : gaps) {
            output.putLong(gap.fromIndex())
                    .putLong(gap.toIndex())
                    .putLong(gap.fromOffset())
                    .putLong(gap.endOffset());
        }
        return bytes;
    }

    /** Returns the first offset from {@code fromOffset} on that is not abandoned. */
    public long findNextOffset(long fromOffset) {
        long offset = fromOffset;
        for (HistoryGap gap : gaps) {
            if (gap.fromOffset() <= offset) {
                offset = Math.max(offset, gap.endOffset());
            }
        }
        return offset;
    }

    AbandonedRecords withGap(HistoryGap gap) {
        return new AbandonedRecords(Stream.concat(gaps.stream(), Stream.of(gap))
                .distinct()
                .sorted(Comparator.comparingLong(HistoryGap::fromOffset))
                .toList());
    }
}
