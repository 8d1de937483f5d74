package io.fencelog.simulator;

import io.fencelog.node.ApplyWorkers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Takes half of all flushes, whatever their size, and applies their shards in a random order. */
final class SimulatedApplyWorkers implements ApplyWorkers {
    private final Random random;

    SimulatedApplyWorkers(long seed) {
        random = new Random(seed);
    }

    @Override
    public int selectWorkerCount(long entryBytes) {
        return random.nextInt(2);
    }

    @Override
    public void runTasks(List<Runnable> tasks, int workerCount) {
        List<Runnable> shuffled = new ArrayList<>(tasks);
        Collections.shuffle(shuffled, random);
        shuffled.forEach(Runnable::run);
    }
}
