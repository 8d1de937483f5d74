package io.fencelog.node.balance;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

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

    /** A burst on the peers must not make this node look fast, so their busiest quarter of the periods does not count. */
    boolean keepsUpWithPeers(int periodCount, double growthFactor) {
        if (samples.size() < periodCount) {
            return false;
        }
        List<AppendDelay> peerDelays = samples.stream()
                .limit(periodCount)
                .map(Sample::peer)
                .sorted(Comparator.comparingDouble(AppendDelay::loopMillis))
                .limit(periodCount * 3L / 4)
                .toList();
        return getOwnMean(periodCount).keepsUpWith(AppendDelay.computeMean(peerDelays), growthFactor);
    }

    boolean hasNegligibleDelay(int periodCount) {
        return samples.size() >= periodCount && getOwnMean(periodCount).isNegligible();
    }

    private AppendDelay getOwnMean(int periodCount) {
        return AppendDelay.computeMean(
                samples.stream().limit(periodCount).map(Sample::own).toList());
    }
}
