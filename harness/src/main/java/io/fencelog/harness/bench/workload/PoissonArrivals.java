package io.fencelog.harness.bench.workload;

import java.util.random.RandomGenerator;

/** The arrival times of a Poisson process whose rate is a step function. It belongs to one thread. */
public final class PoissonArrivals {
    private final RateSchedule schedule;
    private final RandomGenerator random;
    private int stepIndex;
    private double second;

    public PoissonArrivals(RateSchedule schedule, RandomGenerator random) {
        this.schedule = schedule;
        this.random = random;
    }

    /** Returns the next arrival, or infinity if there is none. */
    public double nextSecond() {
        for (; stepIndex < schedule.steps().size(); stepIndex++) {
            RateSchedule.Step step = schedule.steps().get(stepIndex);
            // The process is memoryless, so a gap that crosses into the next step is drawn again from that step's
            // start.
            double candidate = Math.max(second, step.atSecond()) + random.nextExponential() / step.writesPerSecond();
            if (candidate < schedule.getEndSecond(stepIndex)) {
                second = candidate;
                return second;
            }
        }
        return Double.POSITIVE_INFINITY;
    }
}
