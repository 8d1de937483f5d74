package io.fencelog.server.recovery;

import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.TimeSource;
import java.io.IOException;
import java.util.Set;

/** Compares the replicas of some nodes, and starts a generation on the most complete ones. Its methods block. */
public abstract sealed class RecoveryProcedure permits OnlineRecovery, OfflineRecovery {
    /** Changes no log. Throws {@link IllegalArgumentException} if {@code decision} is refused. */
    public final GenerationPlanner.Plan createPlan(GenerationPlanner.Decision decision)
            throws IOException, InterruptedException {
        return surveyNodes(decision.lostNodeIds()).createPlan(decision, TimeSource.SYSTEM.getWallMillis());
    }

    public final void executePlan(GenerationPlanner.Plan plan) throws IOException, InterruptedException {
        Thread.sleep(plan.waitMillis());
        startGeneration(plan);
    }

    abstract GenerationPlanner surveyNodes(Set<Integer> lostNodeIds) throws IOException, InterruptedException;

    abstract void startGeneration(GenerationPlanner.Plan plan) throws IOException, InterruptedException;
}
