package io.fencelog.replica.dataloss;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.LogRecord;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardMessage;
import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.MessageReader;
import io.fencelog.protocol.PairRanges;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.confirm.Confirmation;
import io.fencelog.replica.core.MessageRecovery;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.messages.Outbox;
import io.fencelog.replica.serve.KeyRequests;
import io.fencelog.replica.serve.ProposalQueue;
import io.fencelog.replica.state.RecoveryStage;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.keys.KeyLookup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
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
    private final Confirmation confirmation;
    private final ReplicaContext context;
    private final ShardState state;
    private final ProposalQueue proposals;
    private final KeyRequests keys;
    private final SessionReplayScan sessionReplays;

    /** Whether the shard is past {@link RecoveryStage#ORPHANS}, so that no step waits for an operator. */
    private final boolean isReview;

    private final long term;

    // The examined orphans that are not logged as settled.
    private final List<MessageRange> identifiedRanges = new ArrayList<>();
    private final List<MessageRange> unidentifiedRanges = new ArrayList<>();

    /** The settled orphans that were examined again; see {@link #findReturnedOrphans}. */
    private final List<MessageRange> reexaminedRanges = new ArrayList<>();

    /** See {@link Command.MatchOrphans}. */
    private final List<MessageRange> matchedRanges = new ArrayList<>();

    private boolean isKeyLossLogged;

    /** Whether this shard's history may have the request of an examined orphan. */
    private boolean mayRepeatOrphan;

    /** The first answer in the other shard's current generation. It fixes the end of the redelivery. */
    private @Nullable PairRanges firstAnswer;

    private long identifiedCount;
    private long unidentifiedCount;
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
        this.confirmation = confirmation;
        this.replica = replica;
        this.context = context;
        this.keys = keys;
        this.otherShard = otherShard;
        this.proposals = proposals;
        this.isReview = isReview;
        this.repeatsLegacySearch = repeatsLegacySearch;
        term = replica.getTerm();
        state = replica.getState();
        sessionReplays = new SessionReplayScan(replica, otherShard);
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
        return identifiedCount;
    }

    long getUnidentifiedCount() {
        return unidentifiedCount;
    }

    /** Logs that the shard continues without the orphans that are unidentified or were not reached. */
    void skipUnidentifiedOrphans() {
        if (!unidentifiedRanges.isEmpty()) {
            proposals.add(createKeyLoss(), reply -> {});
        }
        if (!finished || !unidentifiedRanges.isEmpty()) {
            proposals.add(new Command.SkipOrphans(otherShard), reply -> {});
        }
        if (finished) {
            settleRanges(unidentifiedRanges);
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
            identifiedRanges.clear();
            unidentifiedRanges.clear();
            reexaminedRanges.clear();
            matchedRanges.clear();
            mayRepeatOrphan = false;
            identifiedCount = 0;
            unidentifiedCount = 0;
        }
        PairRanges own = state.describePair(otherShard);
        List<MessageRange> newOrphans = removeExamined(other.findOrphans(own));
        List<MessageRange> orphans = newOrphans.isEmpty() ? findReturnedOrphans(own, other) : newOrphans;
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
        for (MessageRange range : removeExamined(other.findSkippedOrphans(own))) {
            recordExamined(range, 0, other);
        }
        for (MessageRange range : removeExamined(other.findRepairedOrphans(own))) {
            recordExamined(range, 0, other);
        }
        if (isReview && !unidentifiedRanges.isEmpty() && !isKeyLossLogged) {
            return logKeyLoss();
        }
        if (needsRestart(other)) {
            return restartStream(own, other);
        }
        if (!isReview && !own.getLastReceived().hasReached(firstAnswer.getLastSent())) {
            return CompletableFuture.completedFuture(StepResult.WAITING);
        }
        finished = true;
        matchedRanges.forEach(range -> proposals.add(new Command.MatchOrphans(otherShard, range), reply -> {}));
        settleRanges(identifiedRanges);
        if (isReview) {
            settleRanges(unidentifiedRanges);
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

    private List<MessageRange> removeExamined(List<MessageRange> ranges) {
        return MessageRange.subtractAll(
                ranges,
                Stream.of(state.getOrphans().getSettledRanges(otherShard), identifiedRanges, unidentifiedRanges)
                        .flatMap(List::stream)
                        .toList());
    }

    /**
     * Returns the unexamined, settled orphans in the destination's last stream. It has then returned to a copy from before the restart,
     * and only their records show whether a later message repeats one.
     */
    private List<MessageRange> findReturnedOrphans(PairRanges own, PairRanges other) {
        if (mayRepeatOrphan || !needsRestart(other)) {
            return List.of();
        }
        return MessageRange.subtractAll(
                other.findOrphans(own).stream()
                        .filter(range ->
                                range.generation() == other.getLastReceived().generation())
                        .toList(),
                Stream.of(reexaminedRanges, identifiedRanges, unidentifiedRanges)
                        .flatMap(List::stream)
                        .toList());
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
        if (mayRepeatOrphan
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
                        .map(cause -> storeCause(cause)
                                .thenCompose(isExcluded -> isExcluded
                                        ? storeOrphanMarker(cause, record)
                                                .thenCompose(done -> excludeCorrection(cause, record))
                                        : CompletableFuture.completedFuture(false))))
                .toList();
        return Futures.collectResults(storedCauses)
                .handle((exclusions, failure) -> {
                    if (failure != null) {
                        // The key index is incomplete. That must not let an operator skip orphans that are identified.
                        return CompletableFuture.completedFuture(StepResult.WAITING);
                    }
                    boolean mayRepeat = exclusions.contains(false);
                    Set<Long> matchedNumbers = new LinkedHashSet<>();
                    return matchOrphans(mayRepeat || isDiscarded ? records : List.of(), isDiscarded, matchedNumbers)
                            .thenApply(isConfirmed -> {
                                if (!isConfirmed || !isLeaderOfTerm()) {
                                    return StepResult.WAITING;
                                }
                                matchedNumbers.forEach(number ->
                                        new MessageRange(range.generation(), number, number).appendTo(matchedRanges));
                                recordExamined(range, storedCauses.size(), other);
                                mayRepeatOrphan |= mayRepeat;
                                return StepResult.ADVANCED;
                            });
                })
                .thenCompose(Function.identity());
    }

    /** Extends {@code matchedNumbers}, with one read in flight. Completes with whether a majority has confirmed every comparison. */
    private CompletableFuture<Boolean> matchOrphans(
            List<LogRecord> orphans, boolean isDiscarded, Set<Long> matchedNumbers) {
        CompletableFuture<Boolean> done = CompletableFuture.completedFuture(true);
        for (LogRecord orphan : orphans) {
            long number = orphan.requestId().sequence();
            Consumer<ShardMessage> matcher = message -> {
                if (message.destinationShard() == otherShard && Arrays.equals(message.key(), orphan.key())) {
                    matchedNumbers.add(number);
                }
            };
            done = done.thenCompose(isConfirmed -> isConfirmed
                    ? recoverMessagesOfCause(orphan, isDiscarded, matcher)
                    : CompletableFuture.completedFuture(false));
        }
        return done;
    }

    /**
     * Passes the messages of this shard's retained record that has the idempotency key of the cause of {@code orphan} to
     * {@code consumer}. If {@code isDiscarded}, that may be the record of a session's request that the cause has replayed.
     * Completes with false if they are unconfirmed.
     */
    private CompletableFuture<Boolean> recoverMessagesOfCause(
            LogRecord orphan, boolean isDiscarded, Consumer<ShardMessage> consumer) {
        RequestId cause = OrphanCalls.findCause(replica, orphan).orElse(null);
        if (cause == null || !KeyId.isKeyEpoch(cause.epoch())) {
            return CompletableFuture.completedFuture(true);
        }
        KeyId id = KeyId.of(SessionId.of(cause), cause.sequence());
        CompletableFuture<KeyLookup> result = new CompletableFuture<>();
        keys.searchIndex(id, result::complete);
        return result.thenCompose(lookup -> {
                    if (lookup instanceof KeyLookup.Settled settled && settled.offset() >= 0) {
                        return CompletableFuture.completedFuture(settled.offset());
                    }
                    return isDiscarded && !id.hasTime()
                            ? sessionReplays.findOffset(cause)
                            : CompletableFuture.completedFuture(-1L);
                })
                .thenCompose(offset -> recoverRecord(offset, consumer));
    }

    /** A negative {@code offset} has no record. */
    private CompletableFuture<Boolean> recoverRecord(long offset, Consumer<ShardMessage> consumer) {
        if (offset < 0 || !isLeaderOfTerm()) {
            return CompletableFuture.completedFuture(isLeaderOfTerm());
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        replica.getStore().readByOffset(offset, 1, 1, entries -> {
            if (entries.isEmpty() || !isLeaderOfTerm()) {
                result.complete(isLeaderOfTerm());
            } else {
                byte[] hash = MessageRecovery.recoverRecord(state, entries, offset, consumer);
                confirmation.confirmRecovery(MessageRecovery.encodeRecord(entries, offset), hash, result::complete);
            }
        });
        return result;
    }

    private boolean isLeaderOfTerm() {
        return replica.isServing() && replica.getTerm() == term;
    }

    /** {@code causeCount} of the orphans in {@code range} name their request. An operator has already skipped the rest of a legacy range. */
    private void recordExamined(MessageRange range, int causeCount, PairRanges other) {
        boolean isIdentified = causeCount == range.getCount();
        if (removeExamined(List.of(range)).isEmpty()) {
            range.appendTo(reexaminedRanges);
            mayRepeatOrphan |= !isIdentified
                    && (!state.getOrphans().isLegacyRange(range)
                            || state.getOrphans().mayLackLegacyMessage(otherShard, other.lostGeneration()));
            return;
        }
        identifiedCount += causeCount;
        if (isIdentified || state.getOrphans().isLegacyRange(range)) {
            range.appendTo(!isIdentified && repeatsLegacySearch ? unidentifiedRanges : identifiedRanges);
            mayRepeatOrphan |=
                    !isIdentified && state.getOrphans().mayLackLegacyMessage(otherShard, other.lostGeneration());
        } else {
            range.appendTo(unidentifiedRanges);
            unidentifiedCount += range.getCount() - causeCount;
            mayRepeatOrphan = true;
        }
    }

    /** Completes with whether this shard's history is known to lack {@code cause} and its replay. */
    private CompletableFuture<Boolean> storeCause(RequestId cause) {
        if (MessageStream.isStreamEpoch(cause.epoch())) {
            return CompletableFuture.completedFuture(false);
        }
        boolean isKeyed = KeyId.isKeyEpoch(cause.epoch());
        KeyId id = isKeyed ? KeyId.of(SessionId.of(cause), cause.sequence()) : KeyId.ofSessionRequest(cause);
        return OrphanCalls.toFuture(callback -> keys.storeLostKey(id, callback)).thenCompose(done -> {
            CompletableFuture<KeyLookup> result = new CompletableFuture<>();
            keys.searchIndex(isKeyed ? id : KeyId.ofSessionReplay(cause), result::complete);
            return result.thenApply(lookup -> isKeyed
                    ? lookup instanceof KeyLookup.Settled settled && settled.isLost()
                    : lookup == KeyLookup.Missing.ABSENT);
        });
    }

    /**
     * A review finds an orphan while a correction of it may be in flight. Each stores its marker before it reads the other's, so at least
     * one sees the other. Any other search ends before its generation admits a correction.
     */
    private CompletableFuture<Reply> storeOrphanMarker(RequestId cause, LogRecord orphan) {
        return isReview
                ? OrphanCalls.toFuture(callback -> keys.storeLostKey(
                        CorrectionCheck.createOrphanMarker(cause, otherShard, orphan.key()), callback))
                : CompletableFuture.completedFuture(new Reply.Done());
    }

    /** Completes with whether no correction of {@code cause} repeats {@code orphan}, and fails if the key index is incomplete. */
    private CompletableFuture<Boolean> excludeCorrection(RequestId cause, LogRecord orphan) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        keys.searchIndex(CorrectionCheck.createResendMarker(cause, otherShard, orphan.key()), lookup -> {
            if (lookup == KeyLookup.Missing.UNKNOWN) {
                result.completeExceptionally(new FencelogException(
                        ErrorCode.UNAVAILABLE, "cannot look up the corrections of requestId=" + cause));
            } else {
                result.complete(lookup == KeyLookup.Missing.ABSENT);
            }
        });
        return result;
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
