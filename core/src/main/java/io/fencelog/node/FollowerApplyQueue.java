package io.fencelog.node;

import io.fencelog.node.flow.TimeSlice;
import io.fencelog.protocol.TimeSource;
import io.fencelog.replica.ApplyDriver;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.ApplyWorkers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The followers with committed entries to apply. No commit waits for them, so they go to workers once per tick or, without
 * workers, take turns on the event loop after each iteration's output. There, those that are about to serve go first, and
 * then those whose results the leader's replies are likely to wait for.
 *
 * <p>A follower whose results its leader awaits goes to a worker at once, unless the iteration has fewer such entries than a hand-off costs.
 */
final class FollowerApplyQueue {
    /** The iterations of a restarted node take 100 ms and more. A fixed slice would leave its new leaders a twentieth of them. */
    private static final long MAX_SLICE_NANOS = 10 * TimeSlice.MAX_NANOS;

    /** With similar backlogs, the preferred followers suffice. The others substitute for one that is far behind, or absent. */
    private static final int SUBSTITUTE_COST_FACTOR = 3;

    /** Ranks a follower without entries of an earlier term last. */
    private static final long CURRENT_TERM_COST = Long.MAX_VALUE;

    private final @Nullable ApplyWorkers workers;
    private final TimeSlice leaderSlice;

    /** Grows too, or the replicas that nothing waits for would fall behind an overload, and a restart would have to apply their backlog. */
    private final TimeSlice backlogSlice;

    private final Queue<Replica> loopReplicas = new ArrayDeque<>();
    private final Queue<Replica> workerReplicas = new ArrayDeque<>();
    private long unappliedBytes;

    // The awaited entries of this iteration: all that were offered, and those that wait for startAwaitedTasks.
    private long offeredBytes;
    private long queuedBytes;

    private record RankedReplica(Replica replica, long cost) {}

    FollowerApplyQueue(@Nullable ApplyWorkers workers, TimeSource time) {
        this.workers = workers;
        leaderSlice = new TimeSlice(time, TimeSlice.MAX_NANOS, MAX_SLICE_NANOS);
        backlogSlice = new TimeSlice(time, TimeSlice.MAX_NANOS, MAX_SLICE_NANOS);
    }

    void add(Replica replica) {
        (workers != null && replica.getApplyDriver().canLendState() ? workerReplicas : loopReplicas).add(replica);
    }

    /** See {@link io.fencelog.replica.ReplicaOwner#offerToWorkers}. */
    void offerToWorkers(Replica replica, boolean isLoopBusy) {
        long byteCount = replica.getUnappliedBytes();
        offeredBytes += byteCount;
        if (workers != null && (isLoopBusy || offeredBytes > workers.getHandOffBytes())) {
            replica.getApplyDriver().lendState(workers);
            queuedBytes += byteCount;
        }
    }

    /** Ends a flush. */
    void startAwaitedTasks() {
        if (workers != null && queuedBytes > 0) {
            workers.startTasks(queuedBytes, true);
        }
        offeredBytes = 0;
        queuedBytes = 0;
    }

    /**
     * Applies at least one entry, and returns whether more can follow at once. While the first write of a term waits for some replicas,
     * the others apply only until {@code isOver}.
     */
    boolean applyOnLoop(BooleanSupplier isOver, Predicate<Replica> isPreferredFollower) {
        if (loopReplicas.isEmpty()) {
            leaderSlice.finish(false);
            backlogSlice.finish(false);
            return false;
        }
        leaderSlice.start();
        List<RankedReplica> awaited = selectAwaited(isPreferredFollower);
        leaderSlice.finish(applyInLeaderSlice(awaited));
        boolean delaysFirstWrite = !awaited.isEmpty() && awaited.get(0).cost() < CURRENT_TERM_COST;
        backlogSlice.start();
        boolean canApply = applyInTurns(delaysFirstWrite ? isOver : backlogSlice::isOver);
        backlogSlice.finish(canApply);
        return canApply;
    }

    private boolean applyInTurns(BooleanSupplier isOver) {
        boolean canApply = false;
        for (int remaining = loopReplicas.size(); remaining > 0; remaining--) {
            Replica replica = loopReplicas.remove();
            canApply |= !replica.isLeading() && replica.getApplyDriver().applyEntries(isOver);
            addIfUnfinished(replica);
            // Like its leader, a follower that replies wait for applies one entry per iteration at least.
            if (remaining > 1
                    && isOver.getAsBoolean()
                    && !loopReplicas.element().getApplyDriver().isAwaitedForResults()) {
                return true;
            }
        }
        return canApply;
    }

    /** Ends the tick, so that the workers have usually finished when the next one reads a state. */
    void tick() {
        if (workers != null) {
            for (int remaining = workerReplicas.size(); remaining > 0; remaining--) {
                Replica replica = workerReplicas.remove();
                if (replica.getApplyDriver().canLendState()) {
                    replica.getApplyDriver().lendState(workers);
                }
                addIfUnfinished(replica);
            }
        }
        long workerBytes = countUnappliedBytes(workerReplicas);
        if (workers != null && !workerReplicas.isEmpty()) {
            workers.startTasks(workerBytes, false);
        }
        unappliedBytes = workerBytes + countUnappliedBytes(loopReplicas);
    }

    /** See {@link io.fencelog.replica.core.ReplicaHost#getUnappliedBytes}. */
    long getUnappliedBytes() {
        return unappliedBytes;
    }

    /**
     * Returns the replicas that a write waits for, or is likely to, in the order in which to apply them. The first write of a term waits
     * for the backlogs of earlier ones. The shortest come first, so for each shard, a majority with little to apply finishes first.
     */
    private List<RankedReplica> selectAwaited(Predicate<Replica> isPreferredFollower) {
        List<RankedReplica> awaited = new ArrayList<>();
        for (Replica replica : loopReplicas) {
            ApplyDriver driver = replica.getApplyDriver();
            if (driver.isAwaitedAsLeader()) {
                awaited.add(new RankedReplica(replica, 0));
            } else if (isPreferredFollower.test(replica)) {
                long cost = driver.hasBacklogOfEarlierTerm() ? replica.getUnappliedBytes() : CURRENT_TERM_COST;
                awaited.add(new RankedReplica(replica, cost));
            } else if (driver.isAwaitedForResults() && driver.hasBacklogOfEarlierTerm()) {
                awaited.add(new RankedReplica(replica, SUBSTITUTE_COST_FACTOR * replica.getUnappliedBytes()));
            }
        }
        awaited.sort(Comparator.comparingLong(RankedReplica::cost));
        return awaited;
    }

    /** Returns whether the slice has ended before the {@code awaited} replicas had finished. */
    private boolean applyInLeaderSlice(List<RankedReplica> awaited) {
        for (RankedReplica ranked : awaited) {
            Replica replica = ranked.replica();
            boolean canApply = true;
            while (canApply && !leaderSlice.isOver()) {
                canApply = replica.getApplyDriver().applyEntries(leaderSlice::isOver);
            }
            if (canApply) {
                return true;
            }
        }
        return false;
    }

    private void addIfUnfinished(Replica replica) {
        if (!replica.getApplyDriver().tryEndApplyRequest()) {
            add(replica);
        }
    }

    private static long countUnappliedBytes(Queue<Replica> replicas) {
        long byteCount = 0;
        for (Replica replica : replicas) {
            byteCount += replica.getUnappliedBytes();
        }
        return byteCount;
    }
}
