package io.fencelog.backup;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of numbers, stored as maximal ranges. Its operations take time by the number of gaps, not of added ranges. Thread-safe. */
final class RangeSet {
    private final NavigableMap<Long, Long> endsByStart = new TreeMap<>();

    /** {@code end} is exclusive. */
    record Range(long start, long end) {
        long getLength() {
            return end - start;
        }

        /** The length of the result is not positive if the ranges are disjoint. */
        Range intersect(long otherStart, long otherEnd) {
            return new Range(Math.max(start, otherStart), Math.min(end, otherEnd));
        }
    }

    synchronized void addRange(long start, long end) {
        if (start >= end) {
            return;
        }
        Map.Entry<Long, Long> lower = endsByStart.floorEntry(start);
        long joinedStart = lower != null && lower.getValue() >= start ? lower.getKey() : start;
        long joinedEnd = findMissing(end);
        endsByStart.subMap(joinedStart, true, joinedEnd, true).clear();
        endsByStart.put(joinedStart, joinedEnd);
    }

    /** Returns the first number from {@code start} on that is not in the set. */
    synchronized long findMissing(long start) {
        Map.Entry<Long, Long> lower = endsByStart.floorEntry(start);
        return lower == null ? start : Math.max(start, lower.getValue());
    }

    synchronized List<Range> getRanges() {
        return endsByStart.entrySet().stream()
                .map(range -> new Range(range.getKey(), range.getValue()))
                .toList();
    }

    long countBetween(long start, long end) {
        return getRanges().stream()
                .mapToLong(range -> Math.max(0, range.intersect(start, end).getLength()))
                .sum();
    }
}
