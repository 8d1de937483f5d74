package io.fencelog.node.balance;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;

/**
 * This node's delays beside those of its median peer, for each period since its load last changed. A single period is too
 * noisy to tell a slow node with few shards from a healthy one with many.
 */
final class DelayHistory {
    static final int MAX_PERIOD_COUNT = 30;

    /** The latest comes first. */
    private final Deque<Sample> samples = new ArrayDeque<>();

    private record Sample(AppendDelay own, AppendDelay peer) {}

    void addPeriod(AppendDelay ownDelay, AppendDelay peerDelay) {
        samples.addFirst(new Sample(ownDelay, peerDelay));
        if (samples.size() > MAX_PERIOD_COUNT) {
            samples.removeLast();
        }
    }

    void clear() {
        samples.clear();
    }

    boolean keepsUpWithPeers(int periodCount, double growthFactor) {
        return samples.size() >= periodCount
                && getMean(Sample::own, periodCount).keepsUpWith(getMean(Sample::peer, periodCount), growthFactor);
    }

    boolean hasNegligibleDelay(int periodCount) {
        return samples.size() >= periodCount
                && getMean(Sample::own, periodCount).isNegligible();
    }

    private AppendDelay getMean(Function<Sample, AppendDelay> getter, int periodCount) {
        return AppendDelay.computeMean(
                samples.stream().limit(periodCount).map(getter).toList());
    }
}
