package io.fencelog.node.call;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.Sharding;
import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.flow.CallScheduler;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.Replica;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's calls to other shards. A client cannot avoid a broken link between two leaders by retrying through another
 * node, so a call is relayed through other nodes. It may be executed more than once, so it must be idempotent.
 */
public final class ShardCalls {
    private static final long RETRY_DELAY_MILLIS = 20;

    /**
     * A search for a relay makes about 60 calls. When a mere delay started them, 200 nodes connected each to each, which
     * delayed the next calls.
     */
    private static final long OUTAGE_MILLIS_PER_NODE = 25;

    /** Leaves time for the relays within the 5 s in which writes must resume. */
    private static final long MAX_OUTAGE_MILLIS = 3000;

    /** The least time between two searches for a relay to one shard, since thousands of calls may wait for a shard that is down. */
    private static final long SEARCH_INTERVAL_MILLIS = CallRouter.LEADER_WAIT_MILLIS;

    private static final int MAX_RELAY_COUNT = 2;
    private static final long NEVER = Long.MAX_VALUE;

    private final int localNodeId;
    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final LoopClock clock;
    private final CallRouter router;
    private final Forwarder forwarder;
    private final Set<Call> pendingCalls = new LinkedHashSet<>();

    /** The shards that were called since their last answer on the direct route. */
    private final Map<Integer, Outage> outagesByShard = new TreeMap<>();

    private record RelayNode(int nodeId, int relayCount) {}

    private static final class Outage {
        final long startMillis;
        long nextSearchMillis;

        /** The node through which the shard has answered, until a call through it fails. */
        @Nullable
        RelayNode relay;

        Outage(long startMillis) {
            this.startMillis = startMillis;
            nextSearchMillis = startMillis;
        }
    }

    public ShardCalls(NodeContext context, CallRouter router, Forwarder forwarder) {
        localNodeId = context.nodeId();
        metadataStore = context.metadataStore();
        replicas = context.replicas();
        clock = context.clock();
        this.router = router;
        this.forwarder = forwarder;
    }

    /** Runs {@code callback} exactly once. The caller repeats a failed call, which then uses the relay that this one has found. */
    public void callShard(int shard, Request request, Consumer<Reply> callback) {
        new Call(shard, request, MAX_RELAY_COUNT, callback).start();
    }

    /** Runs {@code callback} exactly once. Writes wait for this call, so it is retried, and uses every relay. */
    public void fetchGrantedEpoch(int openingShard, String clientId, Consumer<Reply> callback) {
        int homeShard =
                Sharding.getHomeShard(clientId, metadataStore.getMetadata().shardCount());
        Call call = new Call(homeShard, new Request.GetEpoch(clientId), MAX_RELAY_COUNT, callback);
        call.callerVoterIds = getVoters(openingShard);
        call.retryDeadlineMillis += 2 * CallRouter.LEADER_WAIT_MILLIS;
        // The relays start before the router refuses the direct call.
        call.relayMillis += CallRouter.LEADER_WAIT_MILLIS / 2;
        call.start();
    }

    /** Passes on a peer's call, without retries. Each hop lowers {@code relayCount}, so no call circulates. */
    void relayCall(int shard, Request.Relay relay, Consumer<Reply> callback) {
        Call call = new Call(shard, relay.request(), 1, callback);
        call.sendDirectly();
        if (relay.relayCount() > 1 && !call.completed) {
            call.tryRelay(getOutage(shard));
        }
    }

    public void tick() {
        if (!pendingCalls.isEmpty()) {
            List.copyOf(pendingCalls).forEach(Call::tick);
        }
    }

    /**
     * During a membership change, a leader may reach only voters that the placement no longer lists. A new replica that it
     * has not reached is evidence of that, and asks every node. Any other node asks a fixed few, which bounds its connections.
     */
    private List<Integer> selectPossibleVoters(int shard) {
        Replica replica = replicas.find(shard);
        List<Integer> nodeIds = new ArrayList<>(
                metadataStore.getMetadata().nodes().stream().map(NodeInfo::id).toList());
        if (replica != null && replica.isLogEmpty()) {
            return nodeIds;
        }
        Collections.rotate(nodeIds, -1 - nodeIds.indexOf(localNodeId));
        return nodeIds.subList(0, Math.min(nodeIds.size(), metadataStore.getMaxFanOut()));
    }

    private Outage getOutage(int shard) {
        return outagesByShard.computeIfAbsent(shard, unused -> new Outage(clock.getNowMillis()));
    }

    /** Returns false for a failure that a node on the route may have produced. */
    private static boolean isFromLeader(Reply reply) {
        return !(reply instanceof Reply.Failure failure)
                || failure.code() == ErrorCode.UNAVAILABLE
                || failure.code() == ErrorCode.OFFSET_TRIMMED
                || failure.code() == ErrorCode.HISTORY_LOST;
    }

    private boolean isDirectRouteDown(Outage outage) {
        // During a failover, relays would only add load.
        long failoverMillis = CallRouter.LEADER_WAIT_MILLIS + 2 * RETRY_DELAY_MILLIS;
        long outageMillis = Math.min(
                MAX_OUTAGE_MILLIS,
                OUTAGE_MILLIS_PER_NODE * metadataStore.getMetadata().nodes().size());
        return clock.getNowMillis() - outage.startMillis >= Math.max(failoverMillis, outageMillis);
    }

    /** Returns the voters according to the local replica. During a membership change they differ from the placement. */
    private List<Integer> getVoters(int shard) {
        Replica replica = replicas.find(shard);
        return replica == null ? List.of() : replica.getMembership().voters();
    }

    /** Ends with the leader's first answer on any route, or with the last failure on the direct route and the known relay. */
    private final class Call {
        private final int shard;
        private final Request request;
        private final int maxRelayCount;
        private final Consumer<Reply> callback;
        private List<Integer> callerVoterIds = List.of();
        private long retryDeadlineMillis = clock.getNowMillis();
        private long relayMillis = clock.getNowMillis();
        private long retryMillis = NEVER;

        /** The first retry follows a change of leader, and the router holds it until the election ends. */
        private long retryDelayMillis;

        private @Nullable Reply directFailure;
        private boolean awaitsKnownRelay;
        private boolean completed;

        Call(int shard, Request request, int maxRelayCount, Consumer<Reply> callback) {
            this.shard = shard;
            this.request = request;
            this.maxRelayCount = maxRelayCount;
            this.callback = callback;
        }

        void start() {
            getOutage(shard);
            pendingCalls.add(this);
            // The direct attempt may fail before the next tick.
            tick();
            sendDirectly();
        }

        void tick() {
            Outage outage = outagesByShard.get(shard);
            if (clock.getNowMillis() >= relayMillis && outage != null && isDirectRouteDown(outage)) {
                tryRelay(outage);
            }
            if (clock.getNowMillis() >= retryMillis) {
                retryMillis = NEVER;
                sendDirectly();
            }
        }

        void sendDirectly() {
            router.route(shard, request, false, this::onDirectReply);
        }

        void tryRelay(Outage outage) {
            RelayNode relay = outage.relay;
            boolean usesEveryRelay = request instanceof Request.GetEpoch;
            if (!usesEveryRelay && relay != null && relay.relayCount() <= maxRelayCount) {
                relayMillis = NEVER;
                awaitsKnownRelay = true;
                sendThroughRelay(relay, outage);
            } else if (usesEveryRelay || clock.getNowMillis() >= outage.nextSearchMillis) {
                relayMillis = NEVER;
                outage.nextSearchMillis = clock.getNowMillis() + SEARCH_INTERVAL_MILLIS;
                searchRelays(outage);
            }
        }

        /** Asks the shard's known voters, and other nodes, which pass the call on if they may relay twice. */
        private void searchRelays(Outage outage) {
            Map<Integer, Integer> relayCountByNode = new TreeMap<>();
            List<Integer> relayIds = callerVoterIds.size() > 1 ? callerVoterIds : selectPossibleVoters(shard);
            relayIds.forEach(nodeId -> relayCountByNode.put(nodeId, maxRelayCount));
            metadataStore
                    .getMetadata()
                    .getPlacement(shard)
                    .forEach(nodeId -> relayCountByNode.put(nodeId, maxRelayCount));
            getVoters(shard).forEach(nodeId -> relayCountByNode.put(nodeId, 1));
            relayCountByNode.remove(localNodeId);
            relayCountByNode.forEach(
                    (nodeId, relayCount) -> sendThroughRelay(new RelayNode(nodeId, relayCount), outage));
        }

        private void sendThroughRelay(RelayNode relay, Outage outage) {
            forwarder.forward(
                    relay.nodeId(),
                    shard,
                    new Request.Relay(relay.relayCount(), request),
                    reply -> onRelayedReply(relay, outage, reply));
        }

        private void onDirectReply(Reply reply) {
            if (!(reply instanceof Reply.Failure failure) || isFromLeader(reply)) {
                outagesByShard.remove(shard);
                complete(reply);
            } else if ((failure.code() == ErrorCode.LEADER_CHANGED || failure.code() == ErrorCode.NO_QUORUM)
                    && clock.getNowMillis() < retryDeadlineMillis) {
                retryMillis = clock.getNowMillis() + retryDelayMillis;
                retryDelayMillis = RETRY_DELAY_MILLIS;
            } else if (awaitsKnownRelay) {
                directFailure = reply;
            } else {
                complete(reply);
            }
        }

        private void onRelayedReply(RelayNode relay, Outage outage, Reply reply) {
            awaitsKnownRelay = false;
            // The relay's own queue may have expired the call, which says nothing of its route to the leader.
            if (isFromLeader(reply) && !CallScheduler.isQueueExpiry(reply)) {
                outage.relay = Objects.requireNonNullElse(outage.relay, relay);
                complete(reply);
                return;
            }
            if (relay.equals(outage.relay)) {
                outage.relay = null;
            }
            if (directFailure != null) {
                complete(directFailure);
            }
        }

        private void complete(Reply reply) {
            if (!completed) {
                completed = true;
                pendingCalls.remove(this);
                callback.accept(reply);
            }
        }
    }
}
