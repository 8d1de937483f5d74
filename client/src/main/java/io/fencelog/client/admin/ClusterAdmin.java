package io.fencelog.client.admin;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.Limits;
import io.fencelog.api.ShardDescription;
import io.fencelog.client.LogOperations;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.admin.MetadataCalls;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.protocol.admin.ShardMembers;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Administers a cluster through a client or transport, which it does not own. With TLS it needs an admin certificate.
 *
 * <p>A change of nodes completes, with the new metadata version, once the target placement is committed. The shards then
 * move toward it by themselves. An invalid change fails with a {@link FencelogException} that gives the reason,
 * as does one whose replicas would not fit their new nodes. While such a node does not answer or is unhealthy, the failure is retriable.
 */
public final class ClusterAdmin {
    private final LogOperations log;
    private final MetadataCalls metadataCalls;

    public ClusterAdmin(LogOperations log) {
        this.log = log;
        metadataCalls = new MetadataCalls(
                request -> log.call(ClusterMetadata.METADATA_SHARD, request).thenApply(Reply.Value.class::cast));
    }

    /** Reads the nodes, the target placement and the settings linearizably. */
    public CompletableFuture<ClusterMetadata> readMetadata() {
        return metadataCalls.readMetadata();
    }

    /** Adds a node, which runs on an empty directory, or cancels its drain. */
    public CompletableFuture<Long> addNode(NodeInfo node) {
        return applyChange(version -> new MetadataChange.AddNode(version, node));
    }

    /**
     * Registers another host or other ports for a node, which then restarts there with its data directory. The zone of {@code
     * node} must be empty or the registered one.
     */
    public CompletableFuture<Long> moveNode(NodeInfo node) {
        return readMetadata().thenCompose(metadata -> {
            String registeredZone =
                    metadata.findNode(node.id()).map(NodeInfo::zone).orElse(node.zone());
            if (!node.zone().isEmpty() && !node.zone().equals(registeredZone)) {
                throw new FencelogException(
                        ErrorCode.INVALID_REQUEST,
                        "cannot move node %d from zone='%s' to zone='%s'; keep its registered zone, or use `fencelog node replace`"
                                .formatted(node.id(), registeredZone, node.zone()));
            }
            return applyChange(version -> new MetadataChange.MoveNode(version, node));
        });
    }

    /** Adds and drains several nodes in one change, which moves each replica at most once. */
    public CompletableFuture<Long> changeNodes(List<NodeInfo> addedNodes, List<Integer> drainedIds) {
        return applyChange(
                version -> new MetadataChange.ChangeNodes(version, List.copyOf(addedNodes), List.copyOf(drainedIds)));
    }

    /** Moves every replica off a node. */
    public CompletableFuture<Long> drainNode(int nodeId) {
        return applyChange(version -> new MetadataChange.DrainNode(version, nodeId));
    }

    /** Adds {@code node} and moves the replicas of {@code oldNodeId} to it, which leaves the old node drained. */
    public CompletableFuture<Long> replaceNode(int oldNodeId, NodeInfo node) {
        return applyChange(version -> new MetadataChange.ReplaceNode(version, oldNodeId, node));
    }

    /**
     * Deletes a drained node and retires its ID. Fails with the retriable {@code UNAVAILABLE} while a shard still has it as
     * a member, because that shard would lose a voter along with the node's addresses.
     */
    public CompletableFuture<Long> removeNode(int nodeId) {
        return findMemberShards(nodeId).thenCompose(shards -> {
            if (!shards.isEmpty()) {
                throw new FencelogException(
                        ErrorCode.UNAVAILABLE,
                        "nodeId=" + nodeId + " is still a member of shards " + shards + "; drain it and wait");
            }
            return applyChange(version -> new MetadataChange.RemoveNode(version, nodeId));
        });
    }

    /** Reads the committed voters and learners of a shard or of the metadata shard. */
    public CompletableFuture<Membership> readMembership(int shard) {
        return log.call(shard, new Request.GetMembership())
                .thenApply(reply -> Membership.decode(((Reply.Value) reply).bytes()));
    }

    /** Returns the shards that have the node as a voter or learner. A drain has finished when there is none. */
    public CompletableFuture<List<Integer>> findMemberShards(int nodeId) {
        return ShardMembers.findMemberShards(nodeId, log.getShardCount(), this::readMembership);
    }

    /** Completes once {@code nodeId} leads {@code shard}. It becomes the preferred leader, so balancing keeps it. */
    public CompletableFuture<Void> transferLeader(int shard, int nodeId) {
        return applyChange(version -> new MetadataChange.PreferLeader(version, shard, nodeId))
                .thenCompose(version -> log.call(shard, new Request.TransferLeader(nodeId)))
                .thenAccept(done -> {});
    }

    /** Sets the {@link io.fencelog.protocol.Setting} named {@code key} on all nodes. */
    public CompletableFuture<Long> setSetting(String key, long value) {
        return applyChange(version -> new MetadataChange.SetSetting(version, key, value));
    }

    /** Sets {@code preferredLeaderZone}, which moves leaders and some replicas to {@code zone}. An empty one ends the preference. */
    public CompletableFuture<Long> setPreferredLeaderZone(String zone) {
        return applyChange(version -> new MetadataChange.PreferLeaderZone(version, zone));
    }

    /**
     * Raises the cluster version, unless the metadata has changed since {@code expectedVersion}. A node whose release lacks
     * {@code clusterVersion} then stops, so first check the status of every node in that metadata.
     */
    public CompletableFuture<Long> raiseClusterVersion(long expectedVersion, int clusterVersion) {
        return applyChange(unused -> new MetadataChange.RaiseClusterVersion(expectedVersion, clusterVersion));
    }

    /**
     * Makes the stopped message pairs of {@code shard} continue. Unless {@code trimBeforeOffset} is 0, it also trims the shard,
     * and abandons the undelivered messages that are stored before that offset.
     */
    public CompletableFuture<ShardDescription> resumeMessages(int shard, long trimBeforeOffset) {
        // A delayed attempt must not trim more than the checkpoints allow now.
        return log.call(shard, new Request.Describe())
                .thenCompose(reply -> {
                    Reply.ShardInfo info = (Reply.ShardInfo) reply;
                    Limits.checkRange("trimBeforeOffset", trimBeforeOffset, 0, info.endOffset());
                    return log.call(
                            shard,
                            new Command.ResumeMessages(
                                    Math.min(trimBeforeOffset, info.getTrimLimit()), info.generation()));
                })
                .thenApply(reply -> ((Reply.ShardInfo) reply).toDescription(shard));
    }

    /**
     * Opens a shard after its loss of history at {@code generation}, once it has read the lost keys on each node.
     *
     * @param newKeysSinceMillis an absent UUIDv7 or ULID with an earlier time gets {@code HISTORY_LOST} until its replay; 0 for
     *     the time of the recovery. A later call can lower it, but not raise it
     * @param lostNodeIds the nodes whose data is gone, and which may therefore be unreachable
     */
    public CompletableFuture<@Nullable Void> openShard(
            int shard, long generation, long newKeysSinceMillis, Set<Integer> lostNodeIds) {
        return log.call(shard, Command.OpenShard.createCommand(generation, newKeysSinceMillis, lostNodeIds))
                .thenAccept(done -> {});
    }

    /**
     * As {@link #openShard}, without a time or lost nodes.
     *
     * @param abandonedCount normally 0. Otherwise the call opens no shard, but gives up those of the shard's first keys that
     *     neither a replica's index nor a retained record has
     */
    public CompletableFuture<@Nullable Void> reconcileKeys(int shard, long generation, long abandonedCount) {
        if (abandonedCount == 0) {
            return openShard(shard, generation, 0, Set.of());
        }
        // A delayed attempt must not give up keys that are lost later.
        return log.call(shard, new Request.Describe())
                .thenCompose(reply -> log.call(
                        shard,
                        new Command.AbandonKeys(generation, abandonedCount, ((Reply.ShardInfo) reply).readIndex())))
                .thenAccept(done -> {});
    }

    /**
     * Allows replays on a shard that lost history at {@code generation}, without the orphans that are unreachable or name no
     * request. A replay that could repeat one gets {@code HISTORY_LOST}. The shard stays closed.
     */
    public CompletableFuture<@Nullable Void> skipOrphans(int shard, long generation) {
        return log.call(shard, new Command.FinishOrphans(generation)).thenAccept(done -> {});
    }

    private CompletableFuture<Long> applyChange(LongFunction<MetadataChange> changeForVersion) {
        return metadataCalls.applyChange(changeForVersion).thenApply(result -> switch (result.status()) {
            case APPLIED -> result.version();
            case CONFLICT -> throw new FencelogException(ErrorCode.OVERLOADED, result.reason());
            case REFUSED -> throw new FencelogException(ErrorCode.INVALID_REQUEST, result.reason());
        });
    }
}
