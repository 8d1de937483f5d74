package io.fencelog.node;

import io.fencelog.api.StateMachine;
import io.fencelog.node.metadata.MetadataMachine;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.replica.Replica;
import io.fencelog.replica.ReplicaOwner;
import io.fencelog.replica.core.CopyQueue;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.core.ReplicaHost;
import io.fencelog.replica.core.StateGrowth;
import io.fencelog.replica.core.StateVerifier;
import io.fencelog.replica.core.TimestampSource;
import io.fencelog.storage.LostHistory;
import io.fencelog.storage.Storage;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The services of a node for its replicas. */
final class NodeReplicaHost implements ReplicaHost, ReplicaOwner {
    private final NodeParts parts;
    private final CopyQueue copyQueue = new CopyQueue();

    /** {@code parts} is still under construction. */
    NodeReplicaHost(NodeParts parts) {
        this.parts = parts;
    }

    @Override
    public ClusterMetadata getMetadata() {
        return parts.metadataStore.getMetadata();
    }

    @Override
    public void readMetadata(Consumer<@Nullable ClusterMetadata> callback) {
        parts.metadataReads.readMetadata(callback);
    }

    @Override
    public StateMachine createMachine(int shard) {
        if (shard == ClusterMetadata.METADATA_SHARD) {
            return new MetadataMachine();
        }
        StateMachine machine = parts.environment.stateMachines().get();
        machine.initialize(shard, getMetadata().shardCount());
        return machine;
    }

    @Override
    public void fetchGrantedEpoch(int openingShard, String clientId, Consumer<Reply> callback) {
        parts.shardCalls.fetchGrantedEpoch(openingShard, clientId, callback);
    }

    @Override
    public @Nullable String findStateRefusal(ReplicaCore replica, StateGrowth growth) {
        return parts.stateLimit.findRefusal(replica, growth);
    }

    @Override
    public boolean isAnyStateFull() {
        return parts.stateLimit.isAnyFull();
    }

    @Override
    public boolean isStateFull(int shard) {
        return parts.stateLimit.isReportedFull(shard)
                || parts.stateLimit.hasFullMember(getMetadata().getPlacement(shard));
    }

    @Override
    public void checkGrowth(int shard, Request.CheckGrowth request, Consumer<Reply> callback) {
        parts.growthChecks.checkGrowth(shard, request, callback);
    }

    @Override
    public void callShard(int shard, Request request, Consumer<Reply> callback) {
        parts.shardCalls.callShard(shard, request, callback);
    }

    @Override
    public int countFetchingReplicas() {
        return parts.replicas.countFetchingReplicas();
    }

    @Override
    public CopyQueue getCopyQueue() {
        return copyQueue;
    }

    @Override
    public TimestampSource getTimestampSource() {
        return parts.clusterClock;
    }

    @Override
    public long getClientIdQuota() {
        return parts.stateLimit.getClientIdQuota();
    }

    @Override
    public List<Replica> getReplicas() {
        return parts.replicas.getAll();
    }

    @Override
    public boolean usesTls() {
        return parts.environment.network().usesTls();
    }

    @Override
    public void saveUnappliedEntries(int shard, List<LogEntry> entries, Consumer<Boolean> callback) {
        parts.environment.storage().getLostHistory().saveUnappliedEntries(shard, entries, callback);
    }

    @Override
    public void saveLostHistory(int shard, long fromIndex, long toIndex, Consumer<Boolean> callback) {
        Storage storage = parts.environment.storage();
        storage.getLostHistory()
                .saveEntries(
                        shard, Objects.requireNonNull(storage.getShards().get(shard)), fromIndex, toIndex, callback);
    }

    @Override
    public LostHistory getLostHistory() {
        return parts.environment.storage().getLostHistory();
    }

    @Override
    public StateVerifier getStateVerifier() {
        return parts.divergence;
    }

    @Override
    public void resetReplica(Replica replica) {
        parts.reconciler.deleteReplica(replica, "the replica held history that its shard has lost");
        parts.commitMarks.saveIfChanged();
        parts.metadataAdopter.applyMetadata();
    }

    @Override
    public void requestFlush(Replica replica) {
        parts.replicas.requestFlush(replica);
        parts.ticker.onFlushRequested(replica);
    }

    @Override
    public void requestTick(Replica replica) {
        parts.ticker.add(replica);
    }

    @Override
    public void requestApply(Replica replica) {
        parts.followers.add(replica);
    }

    @Override
    public void offerToWorkers(Replica replica, boolean isLoopBusy) {
        parts.followers.offerToWorkers(replica, isLoopBusy);
    }

    @Override
    public long getUnappliedBytes() {
        return parts.followers.getUnappliedBytes();
    }

    @Override
    public void onLeaderChanged(Replica replica) {
        int leaderId = replica.getLeaderId();
        if (leaderId != NodeInfo.NO_NODE) {
            parts.directory.update(new ShardLeader(replica.getShard(), replica.getTerm(), leaderId));
        }
        if (replica.isServing()
                && replica.getMachine() instanceof MetadataMachine machine
                && machine.getMetadata() == null) {
            replica.propose(new Command.Administer(new MetadataChange.InitializeCluster(getMetadata()).encode()));
        }
        parts.forwarder.onLeaderChanged(replica.getShard(), leaderId);
        parts.router.releaseHeldCalls(replica.getShard());
    }

    @Override
    public long getElectionDelayMillis(int shard) {
        return parts.leaderPolicy.getElectionDelayMillis(shard);
    }
}
