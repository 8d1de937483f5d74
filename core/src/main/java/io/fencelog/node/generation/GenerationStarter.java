package io.fencelog.node.generation;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.call.ShardCalls;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.peer.ClusterClock;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.raft.LogStatus;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.TimestampSource;
import io.fencelog.storage.LostHistory;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a shard from an operator's decision to service in a new generation. The chosen replica becomes the sole voter in
 * a term of that generation, the metadata shard commits the generation, and then the shard logs it. Each step follows
 * from the leader's term, so an interrupted start resumes under any leader.
 */
public final class GenerationStarter {
    /** How far the operator's clock, from which a generation derives, may differ from this node's. */
    static final long MAX_CLOCK_DIFFERENCE_SECONDS = 300;

    /** How long a node needs after a pause to reconnect, and to hear of a leader that was elected meanwhile. */
    private static final long RECONNECT_MILLIS = 2000;

    private final NodeContext context;
    private final PeerTable peers;
    private final ClusterClock clusterClock;
    private final ShardCalls shardCalls;
    private final LostHistory lostHistory;

    /** The shards with an unanswered call to the metadata shard. */
    private final Set<Integer> reportingShards = new HashSet<>();

    /** The recoveries that wait for {@link #RECONNECT_MILLIS}. */
    private final Queue<Runnable> deferredRecoveries = new ArrayDeque<>();

    /** The generation that this node chose for a restored cluster, or 0, and when it may be used. */
    private long chosenGeneration;

    private long chosenStartMillis;

    public GenerationStarter(
            NodeContext context,
            PeerTable peers,
            ClusterClock clusterClock,
            ShardCalls shardCalls,
            LostHistory lostHistory) {
        this.context = context;
        this.peers = peers;
        this.clusterClock = clusterClock;
        this.shardCalls = shardCalls;
        this.lostHistory = lostHistory;
    }

    /** The entries that the generation does not keep are durable in a file before the log loses them. */
    public void forceRecovery(int shard, Request.ForceRecovery request, Consumer<Reply> callback) {
        Replica replica = context.replicas().find(shard);
        if (replica == null || request.nodeId() != context.nodeId()) {
            callback.accept(new Reply.Failure(
                    ErrorCode.INVALID_REQUEST,
                    "node=%d does not hold the replica of shard=%d on node=%d"
                            .formatted(context.nodeId(), shard, request.nodeId())));
            return;
        }
        String refusal = findRefusal(replica, request);
        if (refusal != null) {
            callback.accept(createFailure(ErrorCode.INVALID_REQUEST, shard, refusal));
            return;
        }
        lostHistory.saveUnappliedEntries(shard, replica.getEntriesAfter(getKeptIndex(replica, request)), isSaved -> {
            if (isSaved) {
                deferredRecoveries.add(() -> callback.accept(forceMembership(replica, request)));
                runDeferredRecoveries();
            } else {
                callback.accept(createFailure(
                        ErrorCode.DISK_FULL,
                        shard,
                        "node=" + context.nodeId() + " has no space for a lost-history file"));
            }
        });
    }

    private void runDeferredRecoveries() {
        while (!deferredRecoveries.isEmpty() && !context.clock().hasPausedWithin(RECONNECT_MILLIS)) {
            deferredRecoveries.remove().run();
        }
    }

    private Reply forceMembership(Replica replica, Request.ForceRecovery request) {
        // The log may have changed while the file was written.
        String refusal = findRefusal(replica, request);
        if (refusal != null) {
            return createFailure(ErrorCode.INVALID_REQUEST, replica.getShard(), refusal);
        }
        ClusterMetadata metadata = context.metadataStore().getMetadata();
        replica.forceMembership(
                request.generation(),
                getKeptIndex(replica, request),
                Membership.ofSoleVoter(
                        // Another shard may have reported the generation already.
                        Math.min(metadata.version(), Generation.getBase(request.generation()) - 1),
                        context.nodeId(),
                        request.wholeCopy() ? metadata.getPlacement(replica.getShard()) : List.of()));
        return new Reply.Done();
    }

    private static long getKeptIndex(Replica replica, Request.ForceRecovery request) {
        return Math.max(
                Math.min(request.keptIndex(), request.lastIndex()),
                replica.getCommittedPrefix().index());
    }

    private static Reply createFailure(ErrorCode code, int shard, String reason) {
        return new Reply.Failure(code, "shard=" + shard + " cannot start a generation: " + reason);
    }

    public void tick() {
        runDeferredRecoveries();
        ClusterMetadata metadata = context.metadataStore().getMetadata();
        boolean choiceDue = metadata.settings().containsKey(ClusterMetadata.RESTORED_BACKUP_KEY)
                && metadata.getLostGeneration(ClusterMetadata.RESTORED_SHARDS) == 0;
        for (Replica replica : context.replicas().getAll()) {
            boolean isMetadataShard = replica.getShard() == ClusterMetadata.METADATA_SHARD;
            if (replica.isServing() && replica.isAwaitingGeneration() && (isMetadataShard || !choiceDue)) {
                advanceShard(replica, Generation.of(replica.getTerm()));
            } else if (replica.isServing() && isMetadataShard && choiceDue) {
                chooseRestoredGeneration(replica);
            }
        }
    }

    /** Every restore of one backup has the same terms, so only the clock gives a generation that no other restore had. */
    private void chooseRestoredGeneration(Replica metadataLeader) {
        long wallMillis = clusterClock.findTimestampMillis(metadataLeader.getMembership());
        if (chosenGeneration == 0 && wallMillis != TimestampSource.UNKNOWN) {
            chosenGeneration =
                    Generation.chooseNext(context.metadataStore().getMetadata().getGeneration(), wallMillis);
            chosenStartMillis = context.clock().getNowMillis() + Generation.getWaitMillis(wallMillis);
        } else if (chosenGeneration != 0 && context.clock().getNowMillis() >= chosenStartMillis) {
            metadataLeader.propose(new Command.Administer(
                    new MetadataChange.StartGeneration(chosenGeneration, ClusterMetadata.RESTORED_SHARDS).encode()));
        }
    }

    private void advanceShard(Replica replica, long generation) {
        int shard = replica.getShard();
        boolean isMetadataShard = shard == ClusterMetadata.METADATA_SHARD;
        Command report = new Command.Administer(new MetadataChange.StartGeneration(generation, shard).encode());
        if (!isMetadataShard && context.metadataStore().getMetadata().getLostGeneration(shard) < generation) {
            // The instance ID shows that the metadata shard has the format for this change.
            if (ClusterIdentity.of(context.metadataStore().getMetadata()).instanceId() != 0
                    && reportingShards.add(shard)) {
                shardCalls.callShard(ClusterMetadata.METADATA_SHARD, report, reply -> reportingShards.remove(shard));
            }
        } else if (!isWaitingForReplicas(replica.getMembership())) {

            if (isMetadataShard) {
                // The data shards may have followed a change of nodes that only the nodes' copies still hold.
                replica.propose(new Command.Administer(
                        new MetadataChange.Reinstate(context.metadataStore().getMetadata()).encode()));
                replica.propose(report);
            }
            long restoredGeneration =
                    context.metadataStore().getMetadata().getLostGeneration(ClusterMetadata.RESTORED_SHARDS);
            replica.propose(new Command.StartGeneration(Math.max(generation, restoredGeneration), true));
        }
    }

    /** Only a whole copy has learners by now. Its first write must be as durable as any later one. */
    private boolean isWaitingForReplicas(Membership membership) {
        return membership.learners().size() >= membership.voters().size()
                || membership.learners().stream().anyMatch(peers::isAlive);
    }

    private @Nullable String findRefusal(Replica replica, Request.ForceRecovery request) {
        LogStatus log = replica.getLogStatus();
        if (replica.getHaltReason() != null) {
            return replica.getHaltReason();
        }
        if (context.time().getWallMillis() >= request.deadlineMillis()) {
            return "the request expired at deadlineMillis=" + request.deadlineMillis() + "; run the command again";
        }
        if (replica.getLeaderId() != NodeInfo.NO_NODE && !replica.isAwaitingGeneration()) {
            return "node=" + replica.getLeaderId() + " leads it";
        }
        if (log.lastTerm() != request.lastTerm() || log.lastIndex() != request.lastIndex()) {
            return "its log now ends at lastTerm=%d and lastIndex=%d; compare the replicas again"
                    .formatted(log.lastTerm(), log.lastIndex());
        }

        long lowestGeneration = Math.max(
                Math.max(Generation.of(replica.getTerm()), replica.getState().getLostGeneration()) + 1,
                context.metadataStore().getMetadata().getGeneration());
        long expectedGeneration =
                Math.max(lowestGeneration, Generation.ofWallClock(context.time().getWallMillis()));
        if (request.generation() < Math.max(Generation.MIN, lowestGeneration)
                || request.generation() > Generation.MAX
                || Math.abs(request.generation() - expectedGeneration) > MAX_CLOCK_DIFFERENCE_SECONDS) {
            return "generation=%d must be at least %d, and within %d of %d; check the clocks of this machine and of node=%d"
                    .formatted(
                            request.generation(),
                            lowestGeneration,
                            MAX_CLOCK_DIFFERENCE_SECONDS,
                            expectedGeneration,
                            context.nodeId());
        }
        return null;
    }
}
