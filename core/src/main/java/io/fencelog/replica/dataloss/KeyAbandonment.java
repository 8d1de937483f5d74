package io.fencelog.replica.dataloss;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.KeyCursor;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.history.HistoryScan;
import io.fencelog.replica.history.LoggedKeys;
import io.fencelog.replica.serve.LeaderTask;
import io.fencelog.replica.serve.ProposalQueue;
import io.fencelog.replica.state.KeyState;
import io.fencelog.replica.state.OrphanState;
import io.fencelog.replica.state.ShardState;
import io.fencelog.replica.transfer.CatchUp;
import io.fencelog.storage.ReserveLevel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link Command.AbandonKeys} for one term. Once every possible holder has denied having the missing keys, it restores
 * those that stored entries show, logs the loss of any others, and only then fills the gaps with runs that lack them.
 *
 * <p>Earlier releases stored those runs without a restoration, so the first leader that has one restores its keys without a command.
 * Its followers may have abandoned other keys, so it logs every key of the stored entries again.
 */
final class KeyAbandonment implements LeaderTask {
    /** Below the timeout of a forwarded call. The work continues, and a repetition gets its result. */
    private static final long REPLY_TIMEOUT_MILLIS = 500;

    private final ReplicaCore replica;
    private final CatchUp catchUp;
    private final ReplicaContext context;
    private final ShardState state;
    private final ProposalQueue proposals;
    private final KeyRepairs repairs;
    private final KeyTimeBound timeBound;
    private final Queue<WaitingCall> waitingCalls = new ArrayDeque<>();
    private List<KeyCursor> knownGaps = List.of();

    /** The applied index at which this leader last found further keys missing. */
    private long lossIndex;

    private @Nullable Job job;

    private record WaitingCall(Command.AbandonKeys command, long deadlineMillis, Consumer<Reply> callback) {}

    private final class Job {
        final Command.AbandonKeys command;
        final HistoryScan scan = new HistoryScan(replica, catchUp.getLostRecords(), context, 0, this::restoreVerdicts);
        final long lastIndex = replica.getAppliedIndex();
        final long keyCount = state.getKeys().getCount();
        final long idHash = state.getKeys().getIdHash();
        final boolean replicatesAllKeys = replica.getKeyIndex().needsRestoration();
        long visitedIndex;

        /** Equals {@link #idHash} at the end if the visited verdicts are exactly those of all ordinals. */
        long visitedIdHash;

        /** A lower bound of the keys that the consecutive entries through {@link #visitedIndex} have settled. */
        long visitedKeyCount;

        boolean isStepRunning;
        boolean isLossLogged;
        boolean isLogged;

        Job(Command.AbandonKeys command) {
            this.command = command;
        }

        /** Returns the ordinal from which the finished scan has seen every key. */
        long getFirstRestoredOrdinal() {
            if (visitedIdHash == idHash) {
                return 0;
            }
            return visitedIndex == lastIndex ? keyCount - visitedKeyCount : keyCount;
        }

        private void restoreVerdicts(AppliedEntry applied) {
            long index = applied.entry().index();
            if (index > lastIndex) {
                return;
            }
            visitedKeyCount = index == visitedIndex + 1 ? visitedKeyCount : 0;
            visitedIndex = index;
            // Excludes the entries of an interrupted job, or each leader change would double the work.
            boolean needsReplication = replicatesAllKeys && !LoggedKeys.hasStoreKey(applied.entry());
            LoggedKeys.visitVerdicts(applied, state, (id, verdict) -> {
                if (needsReplication) {
                    repairs.replicateVerdict(id, verdict);
                } else {
                    repairs.restoreVerdict(id, verdict);
                }
                visitedIdHash = KeyState.extendIdHash(visitedIdHash, id);
                // A command for an expired key took no ordinal, unless it produced a record.
                if (verdict.offset() >= applied.firstOffset()
                        || !id.isExpired(state.getKeys().getHorizonMillis())) {
                    visitedKeyCount++;
                }
            });
        }
    }

    KeyAbandonment(ReplicaCore replica, CatchUp catchUp, ReplicaContext context, ProposalQueue proposals) {
        this.catchUp = catchUp;
        this.replica = replica;
        this.context = context;
        this.proposals = proposals;
        state = replica.getState();
        repairs = new KeyRepairs(replica, context, proposals);
        timeBound = new KeyTimeBound(replica, context, proposals);
        updateIndex();
        observeGaps();
    }

    void abandonKeys(Command.AbandonKeys command, Consumer<Reply> callback) {
        observeGaps();
        Reply.Failure refusal = findRefusal(command);
        if (refusal != null) {
            callback.accept(refusal);
        } else if (!needsJob(command)) {
            proposeCommand(command, callback);
        } else {
            job = job == null ? new Job(command) : job;
            waitingCalls.add(new WaitingCall(command, context.getNowMillis() + REPLY_TIMEOUT_MILLIS, callback));
        }
    }

    @Override
    public void tick() {
        observeGaps();
        timeBound.tick();
        repairs.tick();
        if (job == null
                && replica.getKeyIndex().needsRestoration()
                && replica.hasAllKeys()
                && state.supports(CommandType.STORE_KEY)
                && !replica.isAwaitingGeneration()) {
            // Without a count, the job abandons nothing.
            job = new Job(new Command.AbandonKeys(state.getLostGeneration(), 0, 0));
        }
        if (job != null && !job.isStepRunning && repairs.isIdle()) {
            advanceJob(job);
        }
        while (!waitingCalls.isEmpty()
                && (job == null
                        || context.getNowMillis() >= waitingCalls.element().deadlineMillis())) {
            WaitingCall call = waitingCalls.remove();
            if (!needsJob(call.command())) {
                proposeCommand(call.command(), call.callback());
            } else {
                call.callback()
                        .accept(new Reply.Failure(
                                ErrorCode.UNAVAILABLE,
                                "the leader is restoring missing keys from its records"
                                        + (job == null ? "" : "; " + job.scan.describeProgress())));
            }
        }
    }

    /** On a full disk, the restoration may need the space that a trim frees. */
    boolean blocksTrims() {
        return replica.getKeyIndex().needsRestoration() && replica.findDiskRefusal(ReserveLevel.FENCES) == null;
    }

    @Override
    public void failAll(Reply.Failure failure) {
        while (!waitingCalls.isEmpty()) {
            waitingCalls.remove().callback().accept(failure);
        }
    }

    private void advanceJob(Job current) {
        List<KeyCursor> gaps = findGaps(current.command);
        if (!needsJob(current.command)) {
            job = null;
        } else if (!current.scan.isFinished()) {
            current.scan.readNextChunk(this::tick);
        } else if (!state.getOrphans().hasRestoredKeys()) {
            current.isStepRunning = true;
            boolean lacksKeys = replica.getKeyIndex().hasAbandonedKeysBefore(current.getFirstRestoredOrdinal());
            proposals.add(new Command.RecordKeyLoss(OrphanState.KEYS_RESTORED, lacksKeys ? 1 : 0), reply -> {
                current.isStepRunning = false;
                updateIndex();
            });
        } else if (findRefusal(current.command) == null) {
            current.isStepRunning = true;
            if (current.isLogged) {
                long endOrdinal = Math.min(gaps.get(0).endOrdinal(), current.command.abandonedCount());
                replica.getKeyIndex()
                        .getTransfer()
                        .abandonGaps(endOrdinal, isComplete -> current.isStepRunning = false);
            } else if (!current.isLossLogged && gaps.get(0).fromOrdinal() < current.getFirstRestoredOrdinal()) {
                proposeLoss(reply -> {
                    current.isStepRunning = false;
                    current.isLossLogged = reply instanceof Reply.Done;
                });
            } else {
                // The entry confirms the leader, and gives every later loss a higher index than the command's
                // readIndex.
                proposals.add(current.command, reply -> {
                    current.isStepRunning = false;
                    current.isLogged = reply instanceof Reply.Done;
                });
            }
        }
    }

    /** An earlier release logged no loss. Only a command does so now, because the shard then refuses new keys too. */
    private void proposeCommand(Command.AbandonKeys command, Consumer<Reply> callback) {
        if (command.abandonedCount() == 0
                || !state.getOrphans().hasUnrestoredKeys()
                || state.getOrphans().getKeyLosses().containsKey(Command.RecordKeyLoss.ALL_REQUESTS)) {
            proposals.add(command, callback);
            return;
        }
        proposeLoss(callback);
    }

    private void proposeLoss(Consumer<Reply> callback) {
        long lossMillis = Math.max(state.getTimestampMillis(), context.time().getWallMillis());
        proposals.add(new Command.RecordKeyLoss(Command.RecordKeyLoss.ALL_REQUESTS, lossMillis), callback);
    }

    private void updateIndex() {
        replica.getKeyIndex().setRestored(state.getOrphans().hasRestoredKeys());
    }

    /** Once keys expire, a merged run of an earlier release no longer shows its abandonment, so a command restores the keys in any case. */
    private boolean needsJob(Command.AbandonKeys command) {
        boolean mayNeedRestoration = replica.getKeyIndex().needsRestoration()
                || (!state.getOrphans().hasRestoredKeys() && state.getKeys().getHorizonMillis() > 0);
        return !findGaps(command).isEmpty() || (mayNeedRestoration && replica.hasAllKeys());
    }

    /** A further loss ends the job: its scan has passed over those keys, and its sender did not know of them. */
    private void observeGaps() {
        List<KeyCursor> gaps = replica.getKeyIndex().getGaps();
        if (!gaps.equals(knownGaps) && !gaps.stream().allMatch(gap -> gap.isCoveredBy(knownGaps))) {
            lossIndex = replica.getAppliedIndex();
            job = null;
        }
        knownGaps = gaps;
    }

    private List<KeyCursor> findGaps(Command.AbandonKeys command) {
        return knownGaps.stream()
                .filter(gap -> gap.fromOrdinal() < command.abandonedCount())
                .toList();
    }

    private Reply.@Nullable Failure findRefusal(Command.AbandonKeys command) {
        Reply.Failure mismatch =
                state.getKeys().findMismatch(command.generation(), command.abandonedCount(), state.getLostGeneration());
        List<KeyCursor> gaps = findGaps(command);
        if (mismatch != null || gaps.isEmpty()) {
            return mismatch;
        }
        if (command.readIndex() < lossIndex) {
            return new Reply.Failure(
                    ErrorCode.FENCED,
                    "the leader of shard=%d found keys missing at index=%d, after readIndex=%d; check its status, and run the command again"
                            .formatted(replica.getShard(), lossIndex, command.readIndex()));
        }
        Set<Integer> holderIds = new TreeSet<>();
        gaps.forEach(gap -> holderIds.addAll(catchUp.findPossibleKeyHolders(gap)));
        return holderIds.isEmpty()
                ? null
                : new Reply.Failure(
                        ErrorCode.UNAVAILABLE,
                        "nodes %s may have the missing keys of shard=%d; start them, on empty directories if their data is gone"
                                .formatted(holderIds, replica.getShard()));
    }
}
