package io.fencelog.replica.dataloss;

import io.fencelog.api.FencelogException;
import io.fencelog.api.LogRecord;
import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.MessageReader;
import io.fencelog.protocol.PairRanges;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.confirm.Confirmation;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.messages.Outbox;
import io.fencelog.replica.serve.KeyRequests;
import io.fencelog.replica.serve.ProposalQueue;
import io.fencelog.replica.state.RecoveryStage;
import io.fencelog.replica.state.ShardState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of an {@link OrphanSearch} that concerns one other shard. Each step reads that shard's {@link PairRanges}, and does the
 * first of these that is outstanding: store the keys of a range of orphans, restart the stream there, log the examined ranges, await
 * its redelivery.
 *
 * <p>Invariant: a stream restarts only at the position through which the orphans were examined. So a delayed delivery of a lost
 * leader adds none unnoticed, and no later message arrives before it is known to repeat none.
 */
final class PairRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(PairRecovery.class);
    private static final long RETRY_MILLIS = 100;

    /** Writes resume within this time once a majority can connect, so an election does not make a shard unreachable. */
    private static final long UNREACHABLE_MILLIS = 5000;

    private static final long NO_FAILURE = Long.MAX_VALUE;

    final int otherShard;

    /** Whether this review must find the orphans that an earlier release has skipped, because their replays are still to come. */
    final boolean repeatsLegacySearch;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ShardState state;
    private final ProposalQueue proposals;
    private final OrphanKeys orphanKeys;
    private final OrphanMatcher matcher;

    /** Whether the shard is past {@link RecoveryStage#ORPHANS}, so that no step waits for an operator. */
    private final boolean isReview;

    private final long term;

    private ExaminedOrphans examined;
    private boolean isKeyLossLogged;

    /** The first answer in the other shard's current generation. It fixes the end of the redelivery. */
    private @Nullable PairRanges firstAnswer;

    private long dueMillis = Long.MIN_VALUE;
    private long firstFailureMillis = NO_FAILURE;
    private CompletableFuture<?> step = CompletableFuture.allOf();
    private boolean finished;

    /** An exception other than a refused call, which {@link #step} would hide. */
    private @Nullable Throwable defect;

    private enum StepResult {
        ADVANCED,
        WAITING,
        FINISHED
    }

    PairRecovery(
            ReplicaCore replica,
            Confirmation confirmation,
            ReplicaContext context,
            ProposalQueue proposals,
            KeyRequests keys,
            int otherShard,
            boolean isReview,
            boolean repeatsLegacySearch) {
        this.replica = replica;
        this.context = context;
        this.otherShard = otherShard;
        this.proposals = proposals;
        this.isReview = isReview;
        this.repeatsLegacySearch = repeatsLegacySearch;
        term = replica.getTerm();
        state = replica.getState();
        examined = new ExaminedOrphans(state, otherShard, repeatsLegacySearch);
        orphanKeys = new OrphanKeys(keys, otherShard, isReview);
        matcher = new OrphanMatcher(replica, confirmation, keys, otherShard, this::isLeaderOfTerm);
    }

    void startStep() {
        step = callShard(new Request.DescribePair(replica.getShard()))
                .thenCompose(reply -> advancePair(PairRanges.decode(reply)))
                .whenComplete(this::onStepEnded);
    }

    void checkDefect() {
        if (defect != null) {
            throw new IllegalStateException(
                    "shard=" + replica.getShard() + " failed to search shard=" + otherShard + " for orphans", defect);
        }
    }

    boolean isRunning() {
        return !step.isDone();
    }

    boolean isFinished() {
        return finished;
    }

    boolean isUnreachable() {
        return firstFailureMillis <= context.getNowMillis() - UNREACHABLE_MILLIS;
    }

    long getDueMillis() {
        return dueMillis;
    }

    long getIdentifiedCount() {
        return examined.identifiedCount;
    }

    long getUnidentifiedCount() {
        return examined.unidentifiedCount;
    }

    /** Logs that the shard continues without the orphans that are unidentified or were not reached. */
    void skipUnidentifiedOrphans() {
        if (!examined.unidentifiedRanges.isEmpty()) {
            proposals.add(createKeyLoss(), reply -> {});
        }
        if (!finished || !examined.unidentifiedRanges.isEmpty()) {
            proposals.add(new Command.SkipOrphans(otherShard), reply -> {});
        }
        if (finished) {
            settleRanges(examined.unidentifiedRanges);
        }
    }

    private CompletableFuture<StepResult> advancePair(PairRanges other) {
        if (!isLeaderOfTerm() || (isReview && state.getRecoveryStage() == RecoveryStage.ORPHANS)) {
            return CompletableFuture.completedFuture(StepResult.WAITING);
        }
        if (isReview && !repeatsLegacySearch && firstAnswer == null && !needsRestart(other)) {
            return CompletableFuture.completedFuture(StepResult.FINISHED);
        }
        if (firstAnswer == null || firstAnswer.lostGeneration() != other.lostGeneration()) {
            firstAnswer = other;
            examined = new ExaminedOrphans(state, otherShard, repeatsLegacySearch);
        }
        PairRanges own = state.describePair(otherShard);
        List<MessageRange> orphans = examined.removeExamined(other.findOrphans(own));
        if (orphans.isEmpty() && !examined.mayRepeatOrphan && needsRestart(other)) {
            orphans = examined.findReturnedOrphans(own, other);
        }
        if (!orphans.isEmpty()) {
            MessageRange range = MessageReader.limitRange(orphans.get(0));
            boolean isDiscarded = own.sent().stream().noneMatch(stream -> stream.generation() == range.generation());
            return new MessageReader(otherShard, other.lostGeneration(), this::callShard)
                    .readRecords(replica.getShard(), range)
                    .handle((records, failure) ->
                            failure == null ? storeKeys(range, records, other, isDiscarded) : awaitRecords(failure))
                    .thenCompose(Function.identity());
        }
        // An administrator may have made up for a skipped message, with a record that names no request.
        for (MessageRange range : examined.removeExamined(other.findSkippedOrphans(own))) {
            examined.recordExamined(range, 0, other);
        }
        for (MessageRange range : examined.removeExamined(other.findRepairedOrphans(own))) {
            examined.recordExamined(range, 0, other);
        }
        if (isReview && !examined.unidentifiedRanges.isEmpty() && !isKeyLossLogged) {
            return logKeyLoss();
        }
        if (needsRestart(other)) {
            return restartStream(own, other);
        }
        if (!isReview && !own.getLastReceived().hasReached(firstAnswer.getLastSent())) {
            return CompletableFuture.completedFuture(StepResult.WAITING);
        }
        finished = true;
        examined.matchedRanges.forEach(
                range -> proposals.add(new Command.MatchOrphans(otherShard, range), reply -> {}));
        settleRanges(examined.identifiedRanges);
        if (isReview) {
            settleRanges(examined.unidentifiedRanges);
        }
        replica.requestFlush();
        return CompletableFuture.completedFuture(StepResult.FINISHED);
    }

    /** The second entry follows every append that was admitted before the loss was applied, so the restart disputes those. */
    private CompletableFuture<StepResult> logKeyLoss() {
        return commitCommand(createKeyLoss())
                .thenCompose(done -> commitCommand(new Command.SkipOrphans(otherShard)))
                .thenApply(done -> {
                    isKeyLossLogged = true;
                    return StepResult.ADVANCED;
                });
    }

    private Command createKeyLoss() {
        return new Command.RecordKeyLoss(otherShard, state.getLatestRecoveryMillis());
    }

    private CompletableFuture<Reply> commitCommand(Command command) {
        CompletableFuture<Reply> reply = OrphanCalls.toFuture(callback -> proposals.add(command, callback));
        replica.requestFlush();
        return reply;
    }

    /** The other shard answers, so it will fetch the records, or report them as lost. Until then its orphans must not be skipped. */
    private static CompletableFuture<StepResult> awaitRecords(Throwable readFailure) {
        return Futures.unwrapFailure(readFailure) instanceof FencelogException
                ? CompletableFuture.completedFuture(StepResult.WAITING)
                : CompletableFuture.failedFuture(readFailure);
    }

    private void settleRanges(List<MessageRange> ranges) {
        ranges.forEach(range -> proposals.add(new Command.SettleOrphans(otherShard, range), reply -> {}));
    }

    /** See {@link RepairCheck} for a destination that has lost an orphan. */
    private boolean needsRestart(PairRanges other) {
        MessageRange received = other.getLastReceived();
        Outbox outbox = state.getMessages().getOutbox();
        return isReview
                ? outbox.getPair(otherShard)
                                .needsReview(received.generation(), received.lastNumber(), state.getLostGeneration())
                        || other.findLostOrphans(state.describePair(otherShard)).stream()
                                .anyMatch(orphans -> orphans.generation() >= received.generation())
                : received.generation() < outbox.getGeneration();
    }

    /** The destination must first have every surviving message that it can still receive in its stream. */
    private CompletableFuture<StepResult> restartStream(PairRanges own, PairRanges other) {
        Outbox outbox = state.getMessages().getOutbox();
        MessageRange received = other.getLastReceived();
        long generation = own.sent().stream()
                .mapToLong(MessageRange::generation)
                .filter(later -> later > received.generation())
                .findFirst()
                .orElse(outbox.getGeneration());
        MessageRange lastStream = own.findLastSentBefore(generation);
        if (!received.hasReached(lastStream)) {
            return CompletableFuture.completedFuture(StepResult.WAITING);
        }
        long firstDisputedNumber = Math.min(other.findFirstExcludedNumber(own), lastStream.lastNumber() + 1);
        long lastHash = 0;
        // The current stream has no replay before the search has ended.
        MessageRange lastReplayStream =
                isReview ? own.getLastSent() : own.findLastSentBefore(state.getLostGeneration());
        if (examined.mayRepeatOrphan
                && received.generation() < state.getLostGeneration()
                && lastReplayStream.generation() >= generation) {
            lastStream = lastReplayStream;
            generation = lastStream.generation();
            lastHash = isReview ? outbox.getPair(otherShard).getSentHash() : 0;
        }
        MessageRange disputed = new MessageRange(lastStream.generation(), firstDisputedNumber, lastStream.lastNumber());
        if (disputed.getCount() > 0) {
            LOG.warn(
                    "shard={}: disputing {} at shard={}, which has messages of another history",
                    replica.getShard(),
                    disputed,
                    otherShard);
        }
        return callShard(new Command.RestartStream(replica.getShard(), generation, received, disputed, lastHash))
                .thenApply(done -> StepResult.ADVANCED);
    }

    /** {@code isDiscarded} is whether this shard's history lacks the whole stream of {@code range}. */
    private CompletableFuture<StepResult> storeKeys(
            MessageRange range, List<LogRecord> records, PairRanges other, boolean isDiscarded) {
        List<CompletableFuture<Boolean>> storedCauses = records.stream()
                .flatMap(record -> OrphanCalls.findCause(replica, record).stream()
                        .map(cause -> orphanKeys.storeKeys(cause, record)))
                .toList();
        return Futures.collectResults(storedCauses)
                .handle((exclusions, failure) -> {
                    if (failure != null) {
                        // The key index is incomplete. That must not let an operator skip orphans that are identified.
                        return CompletableFuture.completedFuture(StepResult.WAITING);
                    }
                    boolean mayRepeat = exclusions.contains(false);
                    Set<Long> matchedNumbers = new LinkedHashSet<>();
                    return matcher.matchOrphans(
                                    mayRepeat || isDiscarded ? records : List.of(), isDiscarded, matchedNumbers)
                            .thenApply(isConfirmed -> {
                                if (!isConfirmed || !isLeaderOfTerm()) {
                                    return StepResult.WAITING;
                                }
                                matchedNumbers.forEach(number -> new MessageRange(range.generation(), number, number)
                                        .appendTo(examined.matchedRanges));
                                examined.recordExamined(range, storedCauses.size(), other);
                                examined.mayRepeatOrphan |= mayRepeat;
                                return StepResult.ADVANCED;
                            });
                })
                .thenCompose(Function.identity());
    }

    private boolean isLeaderOfTerm() {
        return replica.isServing() && replica.getTerm() == term;
    }

    private void onStepEnded(@Nullable StepResult result, @Nullable Throwable failure) {
        if (failure != null && !(Futures.unwrapFailure(failure) instanceof FencelogException)) {
            defect = failure;
        }
        finished = result == StepResult.FINISHED;
        dueMillis = context.getNowMillis() + (result == StepResult.ADVANCED ? 0 : RETRY_MILLIS);
        firstFailureMillis = failure == null ? NO_FAILURE : Math.min(firstFailureMillis, context.getNowMillis());
    }

    private CompletableFuture<Reply> callShard(Request request) {
        return OrphanCalls.toFuture(callback -> replica.callShard(otherShard, request, callback));
    }
}
