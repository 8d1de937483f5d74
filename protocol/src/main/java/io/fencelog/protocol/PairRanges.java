package io.fencelog.protocol;

import io.fencelog.api.Limits;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The messages between a shard and one other shard, according to the former's history. The last three lists ascend, and {@code sent} and
 * {@code received} end at the shard's current position.
 *
 * @param lostGeneration the generation of the shard's offsets
 * @param hasSettledOrphans whether {@code settledOrphans} has a range for any other shard
 * @param settledOrphans the orphans that the shard's searches have found at the other shard, in any order,
 *     without those of {@link Command.MatchOrphans}
 * @param sent one range per stream
 * @param received the messages that the shard has applied, so without the skipped ones
 * @param skipped the skipped or disputed messages after each range of {@code received} but the last. Each has the generation of
 *     its last message, and may start in an earlier stream
 * @param repaired the other shard's orphans that this shard has lost, and for which it has a {@link Command.RecordRepair}
 */
public record PairRanges(
        long lostGeneration,
        boolean hasSettledOrphans,
        List<MessageRange> settledOrphans,
        List<MessageRange> sent,
        List<MessageRange> received,
        List<MessageRange> skipped,
        List<MessageRange> repaired) {
    private static final int HEADER_BYTES = Long.BYTES + Byte.BYTES + 2 * Integer.BYTES;
    private static final int RANGE_BYTES = 3 * Long.BYTES;

    // The flags in the header. With the second, the repaired ranges and their count end the reply.
    private static final int HAS_SETTLED_ORPHANS = 1;
    private static final int HAS_REPAIRS = 2;

    /** Decodes the answer to {@link Request.DescribePair}, or throws {@link IllegalArgumentException}. */
    public static PairRanges decode(Reply reply) {
        ByteBuffer input = LittleEndian.wrap(((Reply.Value) reply).bytes());
        List<MessageRange> repaired = new ArrayList<>();
        if (input.limit() >= HEADER_BYTES && (input.get(Long.BYTES) & HAS_REPAIRS) != 0) {
            int endIndex = input.limit() - Integer.BYTES;
            int repairedCount = input.getInt(endIndex);
            Limits.checkRange("repairedCount", repairedCount, 1, endIndex / RANGE_BYTES);
            input.limit(endIndex).position(endIndex - repairedCount * RANGE_BYTES);
            repaired = readRanges(input);
            input.position(0).limit(endIndex - repairedCount * RANGE_BYTES);
        }
        int rangeCount = Math.max(2, (input.remaining() - HEADER_BYTES) / RANGE_BYTES);
        int expectedBytes = HEADER_BYTES + rangeCount * RANGE_BYTES;
        Limits.checkRange("length of the pair ranges", input.remaining(), expectedBytes, expectedBytes);
        long lostGeneration = input.getLong();
        boolean hasSettledOrphans = (input.get() & HAS_SETTLED_ORPHANS) != 0;
        int settledRangeCount = input.getInt();
        Limits.checkRange("settledRangeCount", settledRangeCount, 0, rangeCount - 2);
        rangeCount -= settledRangeCount;
        int sentRangeCount = input.getInt();
        Limits.checkRange("sentRangeCount", sentRangeCount, 1, rangeCount - 1);
        List<MessageRange> ranges = readRanges(input);
        Limits.checkRange("parity of the received and skipped ranges", (rangeCount - sentRangeCount) % 2, 1, 1);
        int skippedIndex = rangeCount - (rangeCount - sentRangeCount) / 2;
        return new PairRanges(
                lostGeneration,
                hasSettledOrphans,
                ranges.subList(rangeCount, ranges.size()),
                ranges.subList(0, sentRangeCount),
                ranges.subList(sentRangeCount, skippedIndex),
                ranges.subList(skippedIndex, rangeCount),
                repaired);
    }

    private static List<MessageRange> readRanges(ByteBuffer input) {
        List<MessageRange> ranges = new ArrayList<>();
        while (input.hasRemaining()) {
            ranges.add(new MessageRange(input.getLong(), input.getLong(), input.getLong()));
        }
        return ranges;
    }

    public Reply encode() {
        byte[] bytes = new byte
                [HEADER_BYTES
                        + (sent.size() + received.size() + skipped.size() + settledOrphans.size() + repaired.size())
                                * RANGE_BYTES
                        + (repaired.isEmpty() ? 0 : Integer.BYTES)];
        ByteBuffer output = LittleEndian.wrap(bytes)
                .putLong(lostGeneration)
                .put((byte) ((hasSettledOrphans ? HAS_SETTLED_ORPHANS : 0) | (repaired.isEmpty() ? 0 : HAS_REPAIRS)))
                .putInt(settledOrphans.size())
                .putInt(sent.size());
        Stream.of(sent, received, skipped, settledOrphans, repaired)
                .flatMap(List::stream)
                .forEach(range -> output.putLong(range.generation())
                        .putLong(range.firstNumber())
                        .putLong(range.lastNumber()));
        if (!repaired.isEmpty()) {
            output.putInt(repaired.size());
        }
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
     * Returns the received messages that the source's history lacks.
     *
     * @param source read after these ranges, because it would otherwise lack the latest messages too
     */
    public List<MessageRange> findOrphans(PairRanges source) {
        return MessageRange.subtractAll(received, source.sent);
    }

    /** Returns the orphans that the source has found here, and that this shard has since lost with its history. */
    public List<MessageRange> findLostOrphans(PairRanges source) {
        return MessageRange.subtractAll(MessageRange.subtractAll(source.settledOrphans, received), skipped);
    }

    /** Returns whether this shard has lost {@code messageId}, one of its messages to the other shard, with its history. */
    public boolean hasLostMessage(RequestId messageId) {
        long generation = MessageStream.ofEpoch(messageId.epoch()).generation();
        MessageRange message = new MessageRange(generation, messageId.sequence(), messageId.sequence());
        return generation < lostGeneration
                && !MessageRange.subtractAll(List.of(message), sent).isEmpty();
    }

    /** Returns the repaired messages that the source's history lacks. */
    public List<MessageRange> findRepairedOrphans(PairRanges source) {
        return MessageRange.subtractAll(repaired, source.sent);
    }

    /** Returns the skipped or disputed messages that the source's history lacks. */
    public List<MessageRange> findSkippedOrphans(PairRanges source) {
        return source.removeSentPrefixes(skipped);
    }

    /**
     * Returns the first pair number of the source's history whose message this shard has neither applied nor reported as skipped, or
     * that it reports as skipped for another history. Below this shard's position, only a discarded generation causes one.
     */
    public long findFirstExcludedNumber(PairRanges source) {
        MessageRange position = getLastReceived();
        if (source.sent.stream().anyMatch(stream -> stream.generation() == position.generation())) {
            return position.lastNumber() + 1;
        }
        List<MessageRange> currentSkipped = new ArrayList<>();
        long maxNumber = Long.MAX_VALUE;
        for (int index = skipped.size() - 1; index >= 0; index--) {
            // A later stream has used the higher numbers again.
            currentSkipped.add(skipped.get(index).intersect(1, maxNumber));
            maxNumber = Math.min(maxNumber, skipped.get(index).firstNumber() - 1);
        }
        List<MessageRange> settled = new ArrayList<>(received);
        for (MessageRange stream : source.sent) {
            currentSkipped.forEach(range -> settled.add(stream.intersect(range.firstNumber(), range.lastNumber())));
        }
        return Stream.of(MessageRange.subtractAll(source.sent, settled), source.removeSentPrefixes(currentSkipped))
                .flatMap(List::stream)
                .mapToLong(MessageRange::firstNumber)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** A history that has a message also has every earlier message of the history that sent it. */
    private List<MessageRange> removeSentPrefixes(List<MessageRange> ranges) {
        return MessageRange.subtractAll(
                ranges,
                sent.stream()
                        .map(stream -> new MessageRange(stream.generation(), 1, stream.lastNumber()))
                        .toList());
    }
}
