package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.membership.MembershipChecks;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.admin.MetadataChange.MoveNode;
import io.fencelog.server.service.NodeService;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the move of a node that a shard needs for its majority, on every interface. The survey of the nodes may outlast
 * a client's attempt, so the move gets a retriable failure until a retry finds the result. Thread-safe.
 */
public final class MoveGuard {
    /** Exceeds the longest backoff of a client, also of one that tries several nodes in turn. */
    private static final long MAX_SURVEY_AGE_MILLIS = 3000;

    private final NodeService service;
    private final Supplier<CompletableFuture<MembershipChecks>> checksSource;
    private final Map<MoveNode, CompletableFuture<Survey>> surveysByMove = new ConcurrentHashMap<>();

    private record Survey(MembershipChecks checks, long endMillis) {}

    MoveGuard(NodeService service, Supplier<CompletableFuture<MembershipChecks>> checksSource) {
        this.service = service;
        this.checksSource = checksSource;
    }

    /** Returns why {@code move} must not be proposed now, or null. */
    public Reply.@Nullable Failure findRefusal(MoveNode move) {
        if (!requiresSurvey(move)) {
            return null;
        }
        int nodeId = move.node().id();
        CompletableFuture<Survey> survey = getSurvey(move);
        if (!survey.isDone() || survey.isCompletedExceptionally()) {
            return new Reply.Failure(
                    ErrorCode.UNAVAILABLE, "checking whether every shard has a majority without node " + nodeId);
        }
        MembershipChecks checks = survey.join().checks();
        List<String> blockers = checks.findMoveBlockers(nodeId);
        if (blockers.isEmpty()) {
            return null;
        }
        surveysByMove.remove(move, survey);
        // A node that is cut off cannot know whether an earlier attempt was applied.
        return new Reply.Failure(
                checks.hasLeader(ClusterMetadata.METADATA_SHARD) ? ErrorCode.INVALID_REQUEST : ErrorCode.NO_QUORUM,
                MembershipChecks.describeRefusal("move", nodeId, blockers));
    }

    /** Completes once {@link #findRefusal} can decide {@code move}. */
    CompletableFuture<?> awaitSurvey(MoveNode move) {
        return requiresSurvey(move) ? getSurvey(move) : CompletableFuture.allOf();
    }

    /** A change of an earlier version is a duplicate or a conflict, which only the metadata shard can tell. */
    private boolean requiresSurvey(MoveNode move) {
        ClusterMetadata metadata = service.getStatus().node().metadata();
        return move.expectedVersion() >= metadata.version() && MembershipChecks.isDisruptiveMove(metadata, move.node());
    }

    private CompletableFuture<Survey> getSurvey(MoveNode move) {
        surveysByMove.values().removeIf(MoveGuard::isExpired);
        return surveysByMove.computeIfAbsent(
                move,
                unused -> checksSource
                        .get()
                        .thenApply(checks -> new Survey(checks, TimeSource.SYSTEM.getMonotonicMillis())));
    }

    private static boolean isExpired(CompletableFuture<Survey> survey) {
        return survey.isDone()
                && (survey.isCompletedExceptionally()
                        || TimeSource.SYSTEM.getMonotonicMillis()
                                        - survey.join().endMillis()
                                > MAX_SURVEY_AGE_MILLIS);
    }
}
