package io.fencelog.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.membership.ChangePlan;
import io.fencelog.node.membership.MembershipChecks;
import io.fencelog.node.membership.NodeObservation;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.protocol.admin.MetadataChange.MoveNode;
import io.fencelog.server.service.NodeService;
import io.fencelog.server.status.StatusReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks each change of nodes against the status of all nodes, on every interface. That survey may outlast a client's attempt,
 * so the change gets a retriable failure until a retry finds the result. Thread-safe.
 */
public final class ChangeGuard {
    /** Exceeds the longest backoff of a client, also of one that tries several nodes in turn. */
    private static final long MAX_SURVEY_AGE_MILLIS = 3000;

    /** With {@link #POLL_DELAY}, the time for a node to learn the latest metadata, to finish its start, or to delete its last replicas. */
    private static final int MAX_POLL_COUNT = 15;

    private static final Executor POLL_DELAY = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);

    private final NodeService service;
    private final ClusterStatusFetcher clusterStatus;
    private final Supplier<CompletableFuture<MembershipChecks>> checksSource;
    private final Map<MetadataChange, Survey> surveysByChange = new ConcurrentHashMap<>();

    private record Verdict(Optional<Reply.Failure> refusal, long endMillis) {}

    /** {@code interimRefusal} is the answer until the verdict is known. */
    private record Survey(CompletableFuture<Verdict> verdict, Reply.Failure interimRefusal) {
        boolean isExpired() {
            return verdict.isDone()
                    && TimeSource.SYSTEM.getMonotonicMillis() - verdict.join().endMillis() > MAX_SURVEY_AGE_MILLIS;
        }
    }

    ChangeGuard(
            NodeService service,
            ClusterStatusFetcher clusterStatus,
            Supplier<CompletableFuture<MembershipChecks>> checksSource) {
        this.service = service;
        this.clusterStatus = clusterStatus;
        this.checksSource = checksSource;
    }

    /** Returns why {@code change} must not be proposed now, or null. */
    public Reply.@Nullable Failure findRefusal(MetadataChange change) {
        if (!requiresSurvey(change)) {
            return null;
        }
        Survey survey = getSurvey(change);
        if (!survey.verdict().isDone()) {
            return survey.interimRefusal();
        }
        Reply.Failure refusal = survey.verdict().join().refusal().orElse(null);
        if (refusal != null
                && surveysByChange.remove(change, survey)
                && refusal.code().isRetriable()) {
            // The caller's last attempt then fails with the reason, also during the next survey.
            surveysByChange.computeIfAbsent(change, unused -> startSurvey(change, refusal));
        }
        return refusal;
    }

    /** Completes with the result of a survey that starts now. After an empty one, {@link #findRefusal} lets {@code change} pass. */
    CompletableFuture<Optional<Reply.Failure>> awaitRefusal(MetadataChange change) {
        if (!requiresSurvey(change)) {
            return completedFuture(Optional.empty());
        }
        surveysByChange.remove(change);
        return getSurvey(change).verdict().thenApply(Verdict::refusal);
    }

    /** A change of an earlier version is a duplicate or a conflict, which only the metadata shard can tell. */
    private boolean requiresSurvey(MetadataChange change) {
        ClusterMetadata metadata = getMetadata();
        return change.expectedVersion() >= metadata.version()
                && (change instanceof MoveNode move
                        ? MembershipChecks.isDisruptiveMove(metadata, move.node())
                        : change instanceof MetadataChange.NodeSetChange
                                || change instanceof MetadataChange.RemoveNode);
    }

    private Survey getSurvey(MetadataChange change) {
        surveysByChange.values().removeIf(Survey::isExpired);
        return surveysByChange.computeIfAbsent(
                change,
                unused -> startSurvey(
                        change,
                        new Reply.Failure(
                                ErrorCode.UNAVAILABLE, "checking the change against the status of the nodes")));
    }

    private Survey startSurvey(MetadataChange change, Reply.Failure interimRefusal) {
        CompletableFuture<Optional<Reply.Failure>> refusal;
        if (change instanceof MoveNode move) {
            refusal = checksSource
                    .get()
                    .thenApply(checks -> checkMove(checks, move.node().id()));
        } else if (change instanceof MetadataChange.NodeSetChange nodeChange) {
            refusal = surveyPlan(nodeChange, MAX_POLL_COUNT);
        } else {
            refusal = awaitDeletion(((MetadataChange.RemoveNode) change).nodeId(), MAX_POLL_COUNT);
        }
        return new Survey(
                refusal.exceptionally(failure -> refuse(ErrorCode.UNAVAILABLE, "cannot check the change: " + failure))
                        .thenApply(result -> new Verdict(result, TimeSource.SYSTEM.getMonotonicMillis())),
                interimRefusal);
    }

    private static Optional<Reply.Failure> checkMove(MembershipChecks checks, int nodeId) {
        List<String> blockers = checks.findMoveBlockers(nodeId);
        return blockers.isEmpty()
                ? Optional.empty()
                : refuse(selectFinalCode(checks), MembershipChecks.describeRefusal("move", nodeId, blockers));
    }

    /** A version that this node has not learned after the last poll, and that no other node reports, ends as a conflict. */
    private CompletableFuture<Optional<Reply.Failure>> surveyPlan(MetadataChange.NodeSetChange change, int pollCount) {
        ClusterMetadata metadata = getMetadata();
        if (metadata.version() < change.expectedVersion() && pollCount > 0) {
            return repeatSurvey(change, pollCount);
        }
        List<NodeInfo> nodes = Stream.concat(
                        metadata.nodes().stream(),
                        change.listAddedNodes().stream()
                                .filter(node -> metadata.findNode(node.id()).isEmpty()))
                .toList();
        // Placement may take seconds with thousands of shards, so it runs in the common pool.
        return clusterStatus.fetchReachable(nodes).thenComposeAsync(reports -> {
            if (pollCount > 0
                    && reports.stream()
                            .anyMatch(report -> report.lacksCapacity()
                                    && metadata.findNode(report.node()).isEmpty())) {
                return repeatSurvey(change, pollCount);
            }
            if (metadata.version() == change.expectedVersion()) {
                return completedFuture(checkPlan(metadata, change, reports));
            }
            boolean isBehind = metadata.version() < change.expectedVersion()
                    && reports.stream().anyMatch(report -> report.metadataVersion() >= change.expectedVersion());
            return completedFuture(
                    isBehind
                            ? refuse(
                                    ErrorCode.UNAVAILABLE,
                                    "this node has yet to learn version=" + change.expectedVersion())
                            : Optional.empty());
        });
    }

    private CompletableFuture<Optional<Reply.Failure>> repeatSurvey(
            MetadataChange.NodeSetChange change, int pollCount) {
        return completedFuture(change).thenComposeAsync(unused -> surveyPlan(change, pollCount - 1), POLL_DELAY);
    }

    private static Optional<Reply.Failure> checkPlan(
            ClusterMetadata metadata, MetadataChange change, List<StatusReport> reports) {
        List<NodeObservation> observations =
                reports.stream().map(StatusReport::toObservation).toList();
        ChangePlan plan;
        try {
            plan = new ChangePlan(metadata, change, observations);
        } catch (IllegalArgumentException e) {
            // The metadata shard refuses the change for the same reason.
            return Optional.empty();
        }
        List<String> blockers = plan.findCapacityBlockers();
        if (!blockers.isEmpty()) {
            return refuse(
                    selectFinalCode(new MembershipChecks(metadata.shardCount(), observations)),
                    ChangePlan.describeRefusal(blockers));
        }
        blockers = plan.findHealthBlockers(Set.of());
        return blockers.isEmpty()
                ? Optional.empty()
                : refuse(ErrorCode.UNAVAILABLE, ChangePlan.describeRefusal(blockers));
    }

    /** No peer answers a removed node, so it could never delete a replica. One that is cut off must not block its removal. */
    private CompletableFuture<Optional<Reply.Failure>> awaitDeletion(int nodeId, int pollCount) {
        return clusterStatus
                .fetchReachable(getMetadata().findNode(nodeId).filter(NodeInfo::draining).stream()
                        .toList())
                .thenCompose(reports -> pollCount > 0
                                && reports.stream()
                                        .flatMap(StatusReport::streamReplicas)
                                        .findAny()
                                        .isPresent()
                        ? completedFuture(nodeId)
                                .thenComposeAsync(unused -> awaitDeletion(nodeId, pollCount - 1), POLL_DELAY)
                        : completedFuture(Optional.empty()));
    }

    /** A node that is cut off cannot know whether an earlier attempt was applied. */
    private static ErrorCode selectFinalCode(MembershipChecks checks) {
        return checks.hasLeader(ClusterMetadata.METADATA_SHARD) ? ErrorCode.INVALID_REQUEST : ErrorCode.NO_QUORUM;
    }

    private static Optional<Reply.Failure> refuse(ErrorCode code, String reason) {
        return Optional.of(new Reply.Failure(code, reason));
    }

    private ClusterMetadata getMetadata() {
        return service.getStatus().node().metadata();
    }
}
