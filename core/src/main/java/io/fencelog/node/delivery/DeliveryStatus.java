package io.fencelog.node.delivery;

import java.util.ArrayList;
import java.util.List;

/**
 * The messages that the shards led by one node have sent, and for which it has no receipt.
 *
 * @param oldestAgeMillis the age of the oldest, or 0 if there is none
 * @param oldestDestination the shard that it is for, or -1
 * @param stoppedPairs the pairs whose two ends have different running hashes
 */
public record DeliveryStatus(
        long undeliveredCount, long oldestAgeMillis, int oldestDestination, List<StoppedPair> stoppedPairs) {
    public static final DeliveryStatus IDLE = new DeliveryStatus(0, 0, -1, List.of());

    /** Twice the time within which writes resume after a failure. */
    private static final long MAX_HEALTHY_AGE_MILLIS = 10_000;

    /** A shard pair that delivers nothing until its hashes agree again. */
    public record StoppedPair(int sourceShard, int destinationShard) {}

    public List<String> findProblems() {
        List<String> problems = new ArrayList<>();
        if (oldestAgeMillis > MAX_HEALTHY_AGE_MILLIS) {
            problems.add("a message to shard=%d has been undelivered for %d s; undeliveredCount=%d"
                    .formatted(oldestDestination, oldestAgeMillis / 1000, undeliveredCount));
        }
        for (StoppedPair pair : stoppedPairs) {
            problems.add(
                    "the messages from shard=%d to shard=%d are stopped, because the two shards disagree about them; see `fencelog messages resume`"
                            .formatted(pair.sourceShard(), pair.destinationShard()));
        }
        return problems;
    }

    static DeliveryStatus collect(List<Route> routes) {
        long undeliveredCount = 0;
        long oldestAgeMillis = 0;
        int oldestDestination = -1;
        List<StoppedPair> stoppedPairs = new ArrayList<>();
        for (Route route : routes) {
            for (PairSender sender : route.getActiveSenders()) {
                undeliveredCount += sender.getUndeliveredCount();
                long ageMillis = sender.getOldestAgeMillis();
                if (ageMillis > oldestAgeMillis) {
                    oldestAgeMillis = ageMillis;
                    oldestDestination = route.destinationShard;
                }
                if (sender.isStopped()) {
                    stoppedPairs.add(new StoppedPair(sender.source.getShard(), route.destinationShard));
                }
            }
        }
        return new DeliveryStatus(undeliveredCount, oldestAgeMillis, oldestDestination, List.copyOf(stoppedPairs));
    }
}
