package io.fencelog.node.call;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.flow.CallEndpoint;
import io.fencelog.node.flow.CallScheduler;
import io.fencelog.node.flow.CallSource;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.PeerNetwork;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.replica.core.StageTimer;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the calls of clients and peers through the {@link CallScheduler}, and sends their replies. */
public final class CallHandler {
    /** A flood of larger query results would fill the replication connection, which then drops entries. */
    private static final int MAX_PRIORITY_VALUE_BYTES = 16 << 10;

    private final CallScheduler scheduler;
    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final PeerNetwork network;
    private final ReplicaMetrics metrics;
    private final CallRouter router;
    private final ShardCalls shardCalls;
    private final @Nullable ArchivedCalls archivedCalls;
    private final RecoveryHandler recoveryHandler;
    /** The peers that wait for replies, with their number of calls. They get heartbeats meanwhile. */
    private final SortedMap<Integer, Integer> waitingPeers = new TreeMap<>();

    private final IdentityHashMap<ClientConnection, CallSource> clientSources = new IdentityHashMap<>();
    private final Map<Integer, CallSource> peerSources = new HashMap<>();

    /** Serves the one request that a shard without a leader answers. */
    public interface RecoveryHandler {
        void forceRecovery(int shard, Request.ForceRecovery request, Consumer<Reply> callback);
    }

    public CallHandler(
            NodeContext context,
            CallScheduler scheduler,
            CallRouter router,
            ShardCalls shardCalls,
            @Nullable Archive archive,
            RecoveryHandler recoveryHandler) {
        this.recoveryHandler = recoveryHandler;
        this.shardCalls = shardCalls;
        this.scheduler = scheduler;
        metadataStore = context.metadataStore();
        replicas = context.replicas();
        network = context.network();
        metrics = context.metrics();
        this.router = router;
        archivedCalls = archive == null ? null : new ArchivedCalls(archive, router, metadataStore);
    }

    public void onClientCall(ClientConnection connection, Message.Call call) {
        clientSources
                .computeIfAbsent(connection, key -> new CallSource(scheduler, new ClientEndpoint(key), false))
                .addCall(call);
    }

    public void onClientDisconnected(ClientConnection connection) {
        CallSource source = clientSources.remove(connection);
        if (source != null) {
            source.close();
        }
    }

    public void onPeerCall(int senderId, Message.Call call) {
        waitingPeers.merge(senderId, 1, Integer::sum);
        peerSources
                .computeIfAbsent(senderId, key -> new CallSource(scheduler, new PeerEndpoint(key), true))
                .addCall(call);
    }

    public Set<Integer> getWaitingPeers() {
        return waitingPeers.keySet();
    }

    private void dispatchCall(
            int shard,
            Request request,
            boolean forwarded,
            CallRouter.CallerCheck callerCheck,
            Consumer<Reply> callback) {
        Reply refusal = callerCheck.findRefusal();
        if (refusal != null) {
            callback.accept(refusal);
        } else if (request instanceof Request.Relay relay) {
            if (forwarded) {
                shardCalls.relayCall(shard, relay, callback);
            } else {
                callback.accept(new Reply.Failure(
                        ErrorCode.FORBIDDEN, "Relay is internal to the cluster, and no client may send it"));
            }
        } else if (request instanceof Request.ForceRecovery recovery) {
            recoveryHandler.forceRecovery(shard, recovery, callback);
        } else if (archivedCalls != null && !forwarded) {
            archivedCalls.route(shard, request, callerCheck, callback);
        } else {
            router.route(shard, request, forwarded, callerCheck, callback);
        }
    }

    private Message.CallReply finishCall(Message.Call call, Reply reply) {
        if (reply instanceof Reply.Failure) {
            metrics.count(ReplicaMetrics.Event.REFUSED_CALLS, 1);
        }
        return new Message.CallReply(call.callId(), reply);
    }

    /** A node outside the shard has no other way to learn its leader. */
    private void sendLeaderToNonMember(int nodeId, int shard, TrafficClass trafficClass) {
        Replica replica = replicas.find(shard);
        if (replica != null
                && replica.getLeaderId() != NodeInfo.NO_NODE
                && !metadataStore.getMetadata().getPlacement(shard).contains(nodeId)) {
            ShardLeader leader = new ShardLeader(shard, replica.getTerm(), replica.getLeaderId());
            network.send(nodeId, trafficClass, new Message.Leaders(List.of(leader)));
        }
    }

    private final class ClientEndpoint implements CallEndpoint {
        private final ClientConnection connection;

        ClientEndpoint(ClientConnection connection) {
            this.connection = connection;
        }

        @Override
        public void executeCall(long callId, int shard, Request request, Consumer<Reply> callback) {
            dispatchCall(shard, request, false, () -> connection.findRefusal(callId), callback);
        }

        @Override
        public void sendReply(Message.Call call, Reply reply) {
            connection.send(finishCall(call, reply));
        }

        @Override
        public StageTimer startTimer(Request request) {
            return metrics.startTimer(request);
        }

        @Override
        public void sendWindow(CallClass callClass, int windowBytes) {
            connection.send(new Message.Window(callClass, windowBytes));
        }
    }

    private final class PeerEndpoint implements CallEndpoint {
        private final int nodeId;

        PeerEndpoint(int nodeId) {
            this.nodeId = nodeId;
        }

        @Override
        public void executeCall(long callId, int shard, Request request, Consumer<Reply> callback) {
            dispatchCall(shard, request, true, CallRouter.CallerCheck.NONE, callback);
        }

        @Override
        public void sendReply(Message.Call call, Reply reply) {
            waitingPeers.computeIfPresent(nodeId, (unused, callCount) -> callCount == 1 ? null : callCount - 1);
            boolean isLargeValue =
                    reply instanceof Reply.Value value && value.bytes().length > MAX_PRIORITY_VALUE_BYTES;
            TrafficClass trafficClass =
                    reply instanceof Reply.Entries || isLargeValue || call.request() instanceof BackupRequest
                            ? TrafficClass.BULK
                            : TrafficClass.REPLICATION;
            sendLeaderToNonMember(nodeId, call.shard(), trafficClass);
            network.send(nodeId, trafficClass, finishCall(call, reply));
        }
    }
}
