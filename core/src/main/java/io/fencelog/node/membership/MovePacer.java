package io.fencelog.node.membership;

import io.fencelog.node.balance.LeaderPolicy;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.LoadReport;
import io.fencelog.protocol.Membership;
import io.fencelog.replica.Replica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Limits how much of a change of nodes this node's leaders perform at once, so that their commits stay fast. No limit delays the
 * replacement of a failed voter by more than the copies of other such shards. See journal/changing-nodes.md.
 */
final class MovePacer {
    private static final int MIN_MOVING_SHARDS = 2;

    /** A move takes about a second however small its shard is, so a node with many shards moves more of them at once. */
    private static final int LED_SHARDS_PER_MOVE = 8;

    /** A node that is still slow after this many warm-up periods is not cold, and the change has to end. */
    private static final int MAX_DEFERRAL_PERIODS = 2;

    private final NodeContext context;
    private final PeerTable peers;
    private final LeaderPolicy leaderPolicy;
    private final Map<Integer, Step> stepsByShard = new HashMap<>();
    private Set<Integer> admittedShards = Set.of();

    private record Step(long membershipIndex, long startMillis) {}

    MovePacer(NodeContext context, PeerTable peers, LeaderPolicy leaderPolicy) {
        this.context = context;
        this.peers = peers;
        this.leaderPolicy = leaderPolicy;
    }

    /**
     * Selects the few moving shards that may add learners, those with the fewest live voters first. A learner gets every new entry
     * while it copies, so moving all shards at once could double what this node sends, and would finish none early.
     */
    void admitShards(ClusterMetadata metadata) {
        List<Replica> led =
                context.replicas().getAll().stream().filter(Replica::isLeading).toList();
        List<Replica> moving = led.stream()
                .filter(replica -> isMoving(replica, metadata.getPlacement(replica.getShard())))
                .toList();
        // The busiest shards move last, when the new nodes have compiled their code.
        Map<Integer, Long> ratesByShard = leaderPolicy.getLoadReport().rates().stream()
                .collect(Collectors.toMap(LoadReport.ShardRate::shard, LoadReport.ShardRate::bytesPerSecond));
        admittedShards = moving.stream()
                .sorted(Comparator.<Replica, Boolean>comparing(replica -> !canMoveProceed(replica, metadata))
                        .thenComparingInt(Replica::countLiveOtherVoters)
                        .thenComparing(
                                replica -> replica.getMembership().learners().isEmpty())
                        .thenComparingLong(replica -> countRemainingMoves(replica, metadata))
                        .thenComparingLong(replica -> ratesByShard.getOrDefault(replica.getShard(), 0L)))
                .limit(Math.max(MIN_MOVING_SHARDS, led.size() / LED_SHARDS_PER_MOVE))
                .map(Replica::getShard)
                .collect(Collectors.toSet());
        stepsByShard.keySet().retainAll(admittedShards);
    }

    /** Returns the nodes of {@code target} that should be members now. A moving shard copies to one at a time, or to one for each failed voter. */
    List<Integer> selectMembers(Replica replica, List<Integer> target) {
        boolean isAdmitted = admittedShards.contains(replica.getShard());
        // A placed node may have kept what this replica lacks.
        if (!isMoving(replica, target) || (isAdmitted && !replica.isHistoryComplete())) {
            return target;
        }
        Membership current = replica.getMembership();
        List<Integer> memberIds = new ArrayList<>(target);
        memberIds.retainAll(current.getMembers());
        if (isAdmitted) {
            // A node may send no heartbeat to an unplaced leader until it has been that leader's learner for a while.
            boolean isSilenceExpected =
                    getStepMillis(replica) < context.tuning().warmUpMillis() / 2;
            long copyCount = current.learners().stream()
                    .filter(nodeId -> target.contains(nodeId) && (isSilenceExpected || canReceive(nodeId)))
                    .count();
            if (copyCount < Math.max(1, countFailedVoters(replica))) {
                target.stream()
                        .filter(nodeId -> !memberIds.contains(nodeId))
                        .max(Comparator.comparing(this::canReceive))
                        .ifPresent(memberIds::add);
            }
        }
        return memberIds;
    }

    /** Returns whether the promotion in {@code next} should wait, because commits would then depend on a node that runs cold code. */
    boolean defersPromotion(Replica replica, Membership next) {
        return admittedShards.contains(replica.getShard())
                && countFailedVoters(replica) == 0
                && getStepMillis(replica)
                        < (long) MAX_DEFERRAL_PERIODS * context.tuning().warmUpMillis()
                && next.voters().stream()
                        .anyMatch(nodeId -> replica.getMembership().learners().contains(nodeId)
                                && leaderPolicy.isLaggingPeer(nodeId));
    }

    /** Returns for how long an admitted shard has had its present membership. */
    private long getStepMillis(Replica replica) {
        long nowMillis = context.clock().getNowMillis();
        Step step = stepsByShard.get(replica.getShard());
        if (step == null || step.membershipIndex() != replica.getMembershipIndex()) {
            step = new Step(replica.getMembershipIndex(), nowMillis);
            stepsByShard.put(replica.getShard(), step);
        }
        return nowMillis - step.startMillis();
    }

    /** A shard with fewer voters than its placement is recovering, and waits for no other. */
    static boolean isMoving(Replica replica, List<Integer> target) {
        List<Integer> voters = replica.getMembership().voters();
        return voters.size() >= target.size() && !voters.containsAll(target);
    }

    private static long countRemainingMoves(Replica replica, ClusterMetadata metadata) {
        return metadata.getPlacement(replica.getShard()).stream()
                .filter(nodeId -> !replica.getMembership().voters().contains(nodeId))
                .count();
    }

    private static int countFailedVoters(Replica leader) {
        return leader.getMembership().voters().size() - 1 - leader.countLiveOtherVoters();
    }

    private boolean canMoveProceed(Replica replica, ClusterMetadata metadata) {
        return replica.isHistoryComplete()
                && metadata.getPlacement(replica.getShard()).stream()
                        .anyMatch(nodeId -> !replica.getMembership().voters().contains(nodeId) && canReceive(nodeId));
    }

    private boolean canReceive(int nodeId) {
        return nodeId == context.nodeId() || (peers.isAlive(nodeId) && !peers.isOutOfSpace(nodeId));
    }
}
