package io.fencelog.replica.dataloss;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.confirm.Confirmation;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.core.TimestampSource;
import io.fencelog.replica.serve.KeyRequests;
import io.fencelog.replica.serve.LeaderTask;
import io.fencelog.replica.serve.ProposalQueue;
import io.fencelog.replica.state.RecoveryStage;
import io.fencelog.replica.state.ShardState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a shard through {@link RecoveryStage#ORPHANS}, with one {@link PairRecovery} for each shard. Every step is idempotent,
 * so each leader starts from the beginning. In the other stages, it reviews the pairs whose destination was skipped, or has
 * returned to an old stream with a loss of its own history.
 */
final class OrphanSearch implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(OrphanSearch.class);
    private static final int MAX_RUNNING_STEPS = 8;

    private final ReplicaCore replica;
    private final Confirmation confirmation;
    private final ReplicaContext context;
    private final ShardState state;
    private final ProposalQueue proposals;
    private final KeyRequests keys;

    /** Empty in the other stages, and once the end of this one is proposed. */
    private List<PairRecovery> pairs = List.of();

    private final Map<Integer, PairRecovery> reviewsByShard = new TreeMap<>();

    /** The destinations at which this term has finished a review that {@link PairRecovery#repeatsLegacySearch}. */
    private final Set<Integer> reviewedShards = new HashSet<>();

    private long generation;

    /** The cluster's generation at the last {@link #reviewIdlePairs}. */
    private long reviewedGeneration;

    private boolean isRecordingTime;

    OrphanSearch(
            ReplicaCore replica,
            Confirmation confirmation,
            ReplicaContext context,
            ProposalQueue proposals,
            KeyRequests keys) {
        this.confirmation = confirmation;
        this.replica = replica;
        this.context = context;
        this.proposals = proposals;
        this.keys = keys;
        state = replica.getState();
    }

    @Override
    public void tick() {
        if (state.getRecoveryStage() != RecoveryStage.OPEN
                && state.supports(CommandType.RECORD_RECOVERY_TIME)
                && !state.getGenerations().hasRecoveryTime()) {
            recordRecoveryTime();
            return;
        }
        if (state.getRecoveryStage() == RecoveryStage.ORPHANS
                && generation < state.getLostGeneration()
                && !replica.isAwaitingGeneration()) {
            generation = state.getLostGeneration();
            reviewedGeneration = 0;
            reviewsByShard.clear();
            pairs = IntStream.range(0, context.host().getMetadata().shardCount())
                    .mapToObj(otherShard -> createPair(otherShard, false))
                    .collect(Collectors.toCollection(ArrayList::new));
        }
        OrphanStatus status = findStatus();
        if (status != null && status.isComplete()) {
            finishSearch(status, reply -> {});
        } else if (status != null) {
            startSteps(pairs);
        }
        reviewIdlePairs();
        if (state.supports(CommandType.RECORD_KEY_LOSS)) {
            findUnreviewedShards().forEach(this::reviewPair);
        }
        if (!reviewsByShard.isEmpty()) {
            reviewsByShard.values().stream()
                    .filter(review -> review.isFinished() && review.repeatsLegacySearch)
                    .forEach(review -> reviewedShards.add(review.otherShard));
            reviewsByShard.values().removeIf(PairRecovery::isFinished);
            startSteps(List.copyOf(reviewsByShard.values()));
        }
    }

    /** Returns the destinations whose orphans an earlier release may have skipped in the recovery that is in progress. */
    Set<Integer> findUnreviewedShards() {
        if (state.getRecoveryStage() != RecoveryStage.REPLAYS
                || (state.supports(CommandType.RECORD_KEY_LOSS)
                        && !state.getOrphans().isLegacySearch(state.getLostGeneration()))) {
            return Set.of();
        }
        return IntStream.range(0, context.host().getMetadata().shardCount())
                .filter(shard -> !reviewedShards.contains(shard))
                .boxed()
                .collect(Collectors.toCollection(TreeSet::new));
    }

    void reviewPair(int otherShard) {
        if (state.getRecoveryStage() != RecoveryStage.ORPHANS && !replica.isAwaitingGeneration()) {
            reviewsByShard.computeIfAbsent(otherShard, unused -> createPair(otherShard, true));
        } else if (!pairs.isEmpty() && pairs.get(otherShard).isFinished()) {
            pairs.set(otherShard, createPair(otherShard, false));
        }
    }

    /** Serves an operator's request. It skips no orphan that the search can still identify, and no redelivery that it can await. */
    void skipOrphans(Command.FinishOrphans request, Consumer<Reply> callback) {
        OrphanStatus status = findStatus();
        if (state.getRecoveryStage() != RecoveryStage.ORPHANS || request.generation() != state.getLostGeneration()) {
            proposals.add(request, callback);
        } else if (status != null && status.pendingShards().isEmpty()) {
            finishSearch(status, callback);
        } else {
            callback.accept(new Reply.Failure(
                    ErrorCode.UNAVAILABLE,
                    status == null ? "the search for orphaned credits is in progress" : status.describeProgress()));
        }
    }

    /** Returns null unless a search is in progress. */
    @Nullable
    OrphanStatus findStatus() {
        return pairs.isEmpty()
                ? null
                : new OrphanStatus(
                        pairs.stream()
                                .mapToLong(PairRecovery::getIdentifiedCount)
                                .sum(),
                        pairs.stream()
                                .mapToLong(PairRecovery::getUnidentifiedCount)
                                .sum(),
                        findShards(pair -> !pair.isFinished() && !pair.isUnreachable()),
                        findShards(PairRecovery::isUnreachable));
    }

    /** Precedes the search, because the key losses and the opening depend on that time. */
    private void recordRecoveryTime() {
        long wallMillis = context.host().getTimestampSource().findTimestampMillis(replica.getMembership());
        if (!isRecordingTime && wallMillis != TimestampSource.UNKNOWN && !replica.isAwaitingGeneration()) {
            isRecordingTime = true;
            proposals.add(
                    new Command.RecordRecoveryTime(state.getLostGeneration(), wallMillis),
                    reply -> isRecordingTime = false);
            replica.requestFlush();
        }
    }

    /** A review disputes the messages that precede it, so a pair without a message since the loss must not wait for its first. */
    private void reviewIdlePairs() {
        ClusterMetadata metadata = context.host().getMetadata();
        if (reviewedGeneration >= metadata.getGeneration()
                || replica.getShard() == ClusterMetadata.METADATA_SHARD
                || state.getRecoveryStage() == RecoveryStage.ORPHANS
                || replica.isAwaitingGeneration()
                || !state.supports(CommandType.RESTART_STREAM)) {
            return;
        }
        reviewedGeneration = metadata.getGeneration();
        IntStream.range(0, metadata.shardCount())
                .filter(shard -> state.describePair(shard).getLastSent().generation() < state.getLostGeneration())
                .forEach(this::reviewPair);
    }

    private PairRecovery createPair(int otherShard, boolean isReview) {
        return new PairRecovery(
                replica,
                confirmation,
                context,
                proposals,
                keys,
                otherShard,
                isReview,
                findUnreviewedShards().contains(otherShard));
    }

    private void startSteps(List<PairRecovery> pairs) {
        pairs.forEach(PairRecovery::checkDefect);
        pairs.stream()
                .filter(pair ->
                        !pair.isFinished() && !pair.isRunning() && pair.getDueMillis() <= context.getNowMillis())
                .sorted(Comparator.comparingLong(PairRecovery::getDueMillis))
                .limit(MAX_RUNNING_STEPS
                        - pairs.stream().filter(PairRecovery::isRunning).count())
                .forEach(PairRecovery::startStep);
    }

    private void finishSearch(OrphanStatus status, Consumer<Reply> callback) {
        LOG.info("shard={}: allowing replays in generation={} after {}", replica.getShard(), generation, status);
        pairs.forEach(PairRecovery::skipUnidentifiedOrphans);
        pairs = List.of();
        proposals.add(new Command.FinishOrphans(generation), callback);
    }

    private List<Integer> findShards(Predicate<PairRecovery> condition) {
        return pairs.stream().filter(condition).map(pair -> pair.otherShard).toList();
    }
}
