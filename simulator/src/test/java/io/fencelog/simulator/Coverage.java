package io.fencelog.simulator;

import io.fencelog.replica.core.ReplicaMetrics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Counts rare states and the nodes' metric events, which shows whether the faults reach the code that they target. */
final class Coverage implements ReplicaMetrics {
    private final Map<Enum<?>, Long> counts = new LinkedHashMap<>();

    Coverage() {
        Stream.concat(Stream.of(RareState.values()), Stream.of(ReplicaMetrics.Event.values()))
                .forEach(state -> counts.put(state, 0L));
    }

    void count(RareState state) {
        counts.merge(state, 1L, Long::sum);
    }

    @Override
    public void count(ReplicaMetrics.Event event, long amount) {
        counts.merge(event, amount, Long::sum);
    }

    @Override
    public void recordCommitLatency(long nanos) {}

    long getCount(Enum<?> state) {
        return counts.get(state);
    }

    void addAll(Coverage other) {
        other.counts.forEach((state, count) -> counts.merge(state, count, Long::sum));
    }

    List<String> findUnreachedStates() {
        return counts.keySet().stream()
                .filter(state -> getCount(state) == 0)
                .map(Enum::name)
                .toList();
    }

    @Override
    public String toString() {
        return counts.entrySet().stream()
                .map(entry -> "%-32s %d".formatted(entry.getKey(), entry.getValue()))
                .collect(Collectors.joining("\n"));
    }
}
