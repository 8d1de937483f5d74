package io.fencelog.replica.dataloss;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.RequestId;
import io.fencelog.api.internal.MachineFailures;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.serve.AbsentKeyPolicy;
import io.fencelog.replica.state.KeyState;
import io.fencelog.replica.state.RecoveryStage;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.keys.KeyLookup;
import java.time.Instant;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides whether an absent idempotency key may be one that the shard has lost; see {@link Command.RecordKeyLoss}. */
public final class KeyLossFilter implements AbsentKeyPolicy {
    private final int shard;
    private final ShardState state;
    private final ReplicaContext context;

    public KeyLossFilter(ReplicaCore replica, ReplicaContext context) {
        shard = replica.getShard();
        state = replica.getState();
        this.context = context;
    }

    @Override
    public boolean hasLostNothing() {
        return state.getLostGeneration() == 0
                && state.getRecoveryStage() == RecoveryStage.OPEN
                && state.getOrphans().getKeyLosses().isEmpty();
    }

    @Override
    public Reply.Failure createLostKeyFailure(KeyId id) {
        return new Reply.Failure(
                ErrorCode.HISTORY_LOST,
                "requestId=%s was lost with the shard's history, but another shard has or may have applied its credit or message, so it cannot commit again; see `fencelog ledger audit`. The key of a correction starts with `%s`"
                        .formatted(id.toRequestId(shard), getRepairPrefix()));
    }

    @Override
    public Reply.@Nullable Failure findRefusal(KeyId id, long timeMillis, KeyLookup lookup, boolean isReplay) {
        RecoveryStage stage = state.getRecoveryStage();
        if (stage != RecoveryStage.OPEN) {
            return isReplay && stage == RecoveryStage.REPLAYS ? null : stage.findRefusal(shard);
        }
        if (lookup == KeyLookup.Missing.AWAITING_REPLAY && state.getKeys().isReconciled(state.getLostGeneration())) {
            return new Reply.Failure(
                    ErrorCode.HISTORY_LOST,
                    "requestId=%s is in a lost-history file, so it may have been answered; it has no verdict until an administrator replays it"
                            .formatted(id.toRequestId(shard)));
        }
        Reply.Failure refusal = state.getKeys().findUnreconciledLoss(state.getLostGeneration());
        refusal = refusal != null || isReplay ? refusal : findAbandonmentRefusal(timeMillis);
        return refusal != null || isReplay
                ? refusal
                : state.getKeys()
                        .findPossibleLoss(timeMillis, state.getLostGeneration(), state.getLatestRecoveryMillis());
    }

    @Override
    public Reply.@Nullable Failure findReplayRefusal(Command.Append replay) {
        return OrphanFilter.findCorrectionRefusal(state, shard, replay);
    }

    @Override
    public Reply.@Nullable Failure findUnstoredRefusal(KeyId id, long lossMillis) {
        boolean isAbandonment = lossMillis == getAbandonmentMillis();
        if (isAbandonment || precedesLatestRecovery(lossMillis)) {
            // The operator may still need this key for a lost request.
            return new Reply.Failure(
                    ErrorCode.HISTORY_LOST,
                    "requestId=%s may be %s, after `fencelog config set %s %d`"
                            .formatted(
                                    id.toRequestId(shard),
                                    isAbandonment
                                            ? "an abandoned key whose request has taken effect; replay only requests that the shard has lost"
                                            : "a skipped orphan of an earlier recovery; replay only requests that were first sent since that recovery",
                                    Setting.ACCEPTED_KEY_LOSS_MILLIS.getKey(),
                                    lossMillis));
        }
        return null;
    }

    @Override
    public Reply.Failure createStoredRefusal(KeyId id, long lossMillis) {
        return new Reply.Failure(
                ErrorCode.HISTORY_LOST,
                "requestId=%s may have taken effect before the shard lost its key, so it cannot commit; other absent keys count as new after `fencelog config set %s %d`"
                        .formatted(id.toRequestId(shard), Setting.ACCEPTED_KEY_LOSS_MILLIS.getKey(), lossMillis));
    }

    /** Returns the prefix of an operator's corrections. No lost request has it, because its generation began after the loss. */
    private String getRepairPrefix() {
        return "repair:" + state.getLostGeneration() + ":";
    }

    boolean isCorrection(String idempotencyKey) {
        return idempotencyKey.startsWith(getRepairPrefix());
    }

    @Override
    public OptionalLong findLossMillis(long timeMillis, Command command, boolean isReplay) {
        long lossMillis = findOrphanLossMillis(command, isReplay);
        // An abandoned key may be that of a correction too.
        lossMillis = command instanceof Command.StoreLostKey ? 0 : Math.max(lossMillis, getAbandonmentMillis());
        return lossMillis == 0
                        || lossMillis <= context.host().getMetadata().getSetting(Setting.ACCEPTED_KEY_LOSS_MILLIS)
                        || isCreatedAfter(timeMillis, lossMillis)
                ? OptionalLong.empty()
                : OptionalLong.of(lossMillis);
    }

    @Override
    public boolean mayRepeatLatestOrphan(Command command) {
        return !precedesLatestRecovery(findOrphanLossMillis(command, false));
    }

    private boolean precedesLatestRecovery(long lossMillis) {
        return lossMillis < state.getLatestRecoveryMillis();
    }

    @Override
    public Reply.@Nullable Failure findLookupRefusal(KeyId id, long timeMillis, @Nullable IdempotencyKey key) {
        OptionalLong lossMillis =
                findLossMillis(timeMillis, new Command.Resolve(id.getSession(), id.getSequence(), 1, key), false);
        return lossMillis.isEmpty()
                ? null
                : new Reply.Failure(
                        ErrorCode.HISTORY_LOST,
                        "the idempotency key has no verdict, but its request may have taken effect before the shard lost keys, which %s=%d would accept"
                                .formatted(Setting.ACCEPTED_KEY_LOSS_MILLIS.getKey(), lossMillis.getAsLong()));
    }

    /** Returns {@code HISTORY_LOST} if the time of an absent key precedes an abandonment, or null. No acceptance ends that. */
    private Reply.@Nullable Failure findAbandonmentRefusal(long timeMillis) {
        long lossMillis = getAbandonmentMillis();
        if (timeMillis == KeyTimes.NO_TIME || timeMillis >= lossMillis) {
            return null;
        }
        return new Reply.Failure(
                ErrorCode.HISTORY_LOST,
                "%s, and the shard abandoned keys at %s, so its request may have taken effect; only if it has not, use a new key or let an administrator replay it"
                        .formatted(KeyState.describeTime(timeMillis), Instant.ofEpochMilli(lossMillis)));
    }

    /** Returns the time at which a {@link KeyAbandonment} last gave up keys that no entry holds, or 0. */
    private long getAbandonmentMillis() {
        return state.getOrphans().getKeyLosses().getOrDefault(Command.RecordKeyLoss.ALL_REQUESTS, 0L);
    }

    /** Returns the shards to which {@code append} may send a message. */
    Set<Integer> predictDestinations(Command.Append append) {
        Set<Integer> destinations = new HashSet<>();
        try {
            state.createMessageFinder()
                    .predictMessages(append.batch(), (message, index) -> destinations.add(message.destinationShard()));
        } catch (Throwable exception) {
            MachineFailures.rethrowIfFatal(exception);
            IntStream.range(0, context.host().getMetadata().shardCount()).forEach(destinations::add);
        }
        return destinations;
    }

    private long findOrphanLossMillis(Command command, boolean isReplay) {
        Map<Integer, Long> losses = state.getOrphans().getKeyLosses();
        if (command instanceof Command.Append append && !losses.isEmpty()) {
            return findAppendLossMillis(append, losses, isReplay);
        }
        return command instanceof Command.Resolve resolve && !isReplay ? findResolveLossMillis(resolve) : 0;
    }

    private long findAppendLossMillis(Command.Append append, Map<Integer, Long> losses, boolean isReplay) {
        RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
        batch.next();
        String idempotencyKey = KeyedBatch.decodeKey(batch).text();
        // A session's request is no orphan of the recovery that began its epoch's generation, or of an earlier one.
        RequestId sessionRequestId = isReplay ? OrphanFilter.parseSessionRequestId(idempotencyKey) : null;
        long epochStartMillis = sessionRequestId == null
                ? 0
                : state.getGenerations().getRecoveryMillis(Generation.ofRequest(sessionRequestId));
        return isCorrection(idempotencyKey)
                ? 0
                : predictDestinations(append).stream()
                        .mapToLong(shard -> losses.getOrDefault(shard, 0L))
                        .filter(lossMillis -> lossMillis > epochStartMillis || !precedesLatestRecovery(lossMillis))
                        .reduce(0, Math::max);
    }

    /** A Resolve names no destination. Unlike a message, its never cannot be disputed when an unreachable one returns. */
    private long findResolveLossMillis(Command.Resolve resolve) {
        IdempotencyKey key = resolve.key();
        return key != null && isCorrection(key.text()) ? 0 : state.getLatestKeyLossMillis();
    }

    /** A time in the future shows that the caller's clock is wrong, or that the key holds no time. */
    private boolean isCreatedAfter(long timeMillis, long lossMillis) {
        long earliestMillis = timeMillis - KeyTimeBound.MAX_CLOCK_SKEW_MILLIS;
        return earliestMillis > lossMillis
                && timeMillis > state.getOrphans().getAbandonedKeyTimeBoundMillis()
                && earliestMillis <= context.time().getWallMillis();
    }
}
