package io.fencelog.protocol;

import java.util.List;
import java.util.stream.Stream;

/** Consecutive pair numbers, both inclusive, in the {@link io.fencelog.api.MessageStream} of {@code generation}. It may be empty. */
public record MessageRange(long generation, long firstNumber, long lastNumber) {
    public long getCount() {
        return Math.max(0, lastNumber - firstNumber + 1);
    }

    /** Returns whether this range ends at or after the end of {@code other}, in the order of delivery. */
    public boolean hasReached(MessageRange other) {
        return generation == other.generation ? lastNumber >= other.lastNumber : generation > other.generation;
    }

    /** Adds this range to {@code ranges}, and merges it with their last one if it continues that. */
    public void appendTo(List<MessageRange> ranges) {
        MessageRange last = ranges.isEmpty() ? null : ranges.get(ranges.size() - 1);
        if (last != null && last.generation == generation && last.lastNumber + 1 == firstNumber) {
            ranges.set(ranges.size() - 1, new MessageRange(generation, last.firstNumber, lastNumber));
        } else {
            ranges.add(this);
        }
    }

    /** Returns the parts of {@code ranges} that are in none of {@code removedRanges}. No part is empty. */
    public static List<MessageRange> subtractAll(List<MessageRange> ranges, List<MessageRange> removedRanges) {
        List<MessageRange> parts =
                ranges.stream().filter(range -> range.getCount() > 0).toList();
        for (MessageRange removed : removedRanges) {
            parts = parts.stream().flatMap(part -> part.subtractRange(removed)).toList();
        }
        return parts;
    }

    private Stream<MessageRange> subtractRange(MessageRange other) {
        return generation != other.generation || other.getCount() == 0
                ? Stream.of(this)
                : Stream.of(intersect(1, other.firstNumber - 1), intersect(other.lastNumber + 1, lastNumber))
                        .filter(part -> part.getCount() > 0);
    }

    /** Returns the part from {@code minNumber} through {@code maxNumber}. */
    MessageRange intersect(long minNumber, long maxNumber) {
        return new MessageRange(generation, Math.max(firstNumber, minNumber), Math.min(lastNumber, maxNumber));
    }
}
