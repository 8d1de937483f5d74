package io.fencelog.checker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts violations and keeps the first few of each promise. Thread-safe. */
final class Violations {
    private static final int MAX_EXAMPLES_PER_PROMISE = 3;

    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
    private final List<Violation> examples = new ArrayList<>();

    synchronized void add(Promise promise, String message, Object... operations) {
        if (counts.merge(promise, 1L, Long::sum) <= MAX_EXAMPLES_PER_PROMISE) {
            examples.add(new Violation(
                    promise,
                    message,
                    Stream.of(operations).map(Object::toString).toList()));
        }
    }

    synchronized long countAll() {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    synchronized Map<Promise, Long> getCounts() {
        return Collections.unmodifiableMap(new EnumMap<>(counts));
    }

    synchronized List<Violation> getExamples() {
        return examples.stream()
                .sorted(Comparator.comparing(Violation::promise))
                .toList();
    }
}
