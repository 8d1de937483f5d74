package io.fencelog.protocol;

import io.fencelog.api.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The messages between a shard and one other shard, according to the former's history. Both lists ascend, and end at the
 * shard's current position.
 *
 * @param lostGeneration the generation of the shard's offsets
 * @param sent one range per stream
 * @param received the messages that the shard has applied, so without the skipped ones
 */
public record PairRanges(long lostGeneration, List<MessageRange> sent, List<MessageRange> received) {
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
    private static final int RANGE_BYTES = 3 * Long.BYTES;

    /** Bounds the records and key lookups that one range of orphans causes. */
    private static final int MAX_ORPHANS_PER_RANGE = 256;

    /** Decodes the answer to {@link Request.DescribePair}, or throws {@link IllegalArgumentException}. */
    public static PairRanges decode(Reply reply) {
        ByteBuffer input = LittleEndian.wrap(((Reply.Value) reply).bytes());
        int rangeCount = Math.max(2, (input.remaining() - HEADER_BYTES) / RANGE_BYTES);
        int expectedBytes = HEADER_BYTES + rangeCount * RANGE_BYTES;
        Limits.checkRange("length of the pair ranges", input.remaining(), expectedBytes, expectedBytes);
        long lostGeneration = input.getLong();
        int sentRangeCount = input.getInt();
        Limits.checkRange("sentRangeCount", sentRangeCount, 1, rangeCount - 1);
        List<MessageRange> ranges = new ArrayList<>();
        while (input.hasRemaining()) {
            ranges.add(new MessageRange(input.getLong(), input.getLong(), input.getLong()));
        }
        return new PairRanges(
                lostGeneration, ranges.subList(0, sentRangeCount), ranges.subList(sentRangeCount, ranges.size()));
    }

    public Reply encode() {
        byte[] bytes = new byte[HEADER_BYTES + (sent.size() + received.size()) * RANGE_BYTES];
        ByteBuffer output = LittleEndian.wrap(bytes).putLong(lostGeneration).putInt(sent.size());
        Stream.concat(sent.stream(), received.stream())
                .forEach(range -> output.putLong(range.generation())
                        .putLong(range.firstNumber())
                        .putLong(range.lastNumber()));
        return new Reply.Value(bytes);
    }

    public MessageRange getLastSent() {
        return sent.get(sent.size() - 1);
    }

    /** Returns the last stream before that of {@code generation}, which must be positive. */
    public MessageRange findLastSentBefore(long generation) {
        return sent.stream()
                .filter(stream -> stream.generation() < generation)
                .reduce((earlier, later) -> later)
                .orElseThrow();
    }

    public MessageRange getLastReceived() {
        return received.get(received.size() - 1);
    }

    /**
     * Returns the received messages that the source's history lacks, in ranges for {@link MessageReader#readRecords}.
     *
     * @param source read after these ranges, because it would otherwise lack the latest messages too
     */
    public List<MessageRange> findOrphans(PairRanges source) {
        List<MessageRange> orphans = new ArrayList<>();
        for (MessageRange range : received) {
            MessageRange surviving = source.sent.stream()
                    .filter(stream -> stream.generation() == range.generation())
                    .findFirst()
                    .orElse(new MessageRange(range.generation(), 1, 0));
            addParts(range.intersect(1, surviving.firstNumber() - 1), orphans);
            addParts(range.intersect(surviving.lastNumber() + 1, Long.MAX_VALUE), orphans);
        }
        return orphans;
    }

    private static void addParts(MessageRange range, List<MessageRange> parts) {
        for (long number = range.firstNumber(); number <= range.lastNumber(); number += MAX_ORPHANS_PER_RANGE) {
            parts.add(range.intersect(number, number + MAX_ORPHANS_PER_RANGE - 1));
        }
    }
}
