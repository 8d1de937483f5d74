package io.fencelog.node;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.Sharding;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.Replica;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reads a client's granted epoch for a leader that opens a session. The client cannot avoid a broken link between two
 * leaders by retrying through another node, so a check is retried here, and relayed through other nodes.
 */
final class GrantChecks {
    private static final long RETRY_DELAY_MILLIS = 20;

    /**
     * A relayed check makes about 60 calls. When a mere delay started them, 200 nodes connected each to each, which
     * delayed the next checks.
     */
    private static final long OUTAGE_MILLIS_PER_NODE = 25;

    /** Leaves time for the relays within the 5 s in which writes must resume. */
    private static final long MAX_OUTAGE_MILLIS = 3000;

    private static final long NEVER = Long.MAX_VALUE;

    private final int localNodeId;
    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final LoopClock clock;
    private final CallRouter router;
    private final Forwarder forwarder;
    private final Set<Check> pendingChecks = new LinkedHashSet<>();

    /** By home shard, the start of the first check since the last success on the direct route. */
    private final Map<Integer, Long> unansweredSinceMillis = new TreeMap<>();

    GrantChecks(
            int localNodeId,
            MetadataStore metadataStore,
            ReplicaSet replicas,
            LoopClock clock,
            CallRouter router,
            Forwarder forwarder) {
        this.localNodeId = localNodeId;
        this.metadataStore = metadataStore;
        this.replicas = replicas;
        this.clock = clock;
        this.router = router;
        this.forwarder = forwarder;
    }

    /** Runs {@code callback} exactly once. */
    void fetchGrantedEpoch(int openingShard, String clientId, Consumer<Reply> callback) {
        List<Integer> voterIds = getVoters(openingShard);
        List<Integer> relayIds = voterIds.size() > 1 ? voterIds : selectPossibleVoters(getHomeShard(clientId));
        Check check = new Check(clientId, relayIds, 2 * CallRouter.LEADER_WAIT_MILLIS, callback);
        unansweredSinceMillis.putIfAbsent(check.homeShard, clock.getNowMillis());
        pendingChecks.add(check);
        check.sendDirectly();
    }

    /** Passes on a peer's check, without retries. Each hop lowers {@code relayCount}, so no call circulates. */
    void relayCheck(Request.GetEpoch request, Consumer<Reply> callback) {
        List<Integer> relayIds =
                request.relayCount() > 1 ? selectPossibleVoters(getHomeShard(request.clientId())) : List.of();
        Check check = new Check(request.clientId(), relayIds, 0, callback);
        check.sendDirectly();
        if (request.relayCount() > 1) {
            check.sendThroughPeers(1);
        }
    }

    void tick() {
        if (!pendingChecks.isEmpty()) {
            List.copyOf(pendingChecks).forEach(Check::tick);
        }
    }

    /**
     * During a membership change, a leader may reach only voters that the placement no longer lists. A new replica that it
     * has not reached is evidence of that, and asks every node. Any other node asks a fixed few, which bounds its connections.
     */
    private List<Integer> selectPossibleVoters(int homeShard) {
        Replica replica = replicas.find(homeShard);
        List<Integer> nodeIds = new ArrayList<>(
                metadataStore.getMetadata().nodes().stream().map(NodeInfo::id).toList());
        if (replica != null && replica.isLogEmpty()) {
            return nodeIds;
        }
        Collections.rotate(nodeIds, -1 - nodeIds.indexOf(localNodeId));
        return nodeIds.subList(0, Math.min(nodeIds.size(), metadataStore.getMaxFanOut()));
    }

    private int getHomeShard(String clientId) {
        return Sharding.getHomeShard(clientId, metadataStore.getMetadata().shardCount());
    }

    private boolean isDirectRouteDown(int homeShard) {
        // During a failover, relays would only add load.
        long failoverMillis = CallRouter.LEADER_WAIT_MILLIS + 2 * RETRY_DELAY_MILLIS;
        long outageMillis = Math.min(
                MAX_OUTAGE_MILLIS,
                OUTAGE_MILLIS_PER_NODE * metadataStore.getMetadata().nodes().size());
        return clock.getNowMillis() - unansweredSinceMillis.getOrDefault(homeShard, clock.getNowMillis())
                >= Math.max(failoverMillis, outageMillis);
    }

    /** Returns the voters according to the local replica. During a membership change they differ from the placement. */
    private List<Integer> getVoters(int shard) {
        Replica replica = replicas.find(shard);
        return replica == null ? List.of() : replica.getMembership().voters();
    }

    /** Ends with the first success on any route, or with the last failure on the direct one. */
    private final class Check {
        private final int homeShard;
        private final String clientId;
        private final List<Integer> relayIds;
        private final long retryDeadlineMillis;
        private final Consumer<Reply> callback;
        private long relayMillis;
        private long retryMillis = NEVER;
        /** The first retry follows a change of leader, and the router holds it until the election ends. */
        private long retryDelayMillis;

        private boolean completed;

        Check(String clientId, List<Integer> relayIds, long retryTimeoutMillis, Consumer<Reply> callback) {
            homeShard = getHomeShard(clientId);
            this.clientId = clientId;
            this.relayIds = relayIds;
            retryDeadlineMillis = clock.getNowMillis() + retryTimeoutMillis;
            this.callback = callback;
            // The relays start before the router refuses the direct call.
            relayMillis = clock.getNowMillis() + CallRouter.LEADER_WAIT_MILLIS / 2;
        }

        void tick() {
            if (clock.getNowMillis() >= relayMillis && isDirectRouteDown(homeShard)) {
                relayMillis = NEVER;
                sendThroughPeers(2);
            }
            if (clock.getNowMillis() >= retryMillis) {
                retryMillis = NEVER;
                sendDirectly();
            }
        }

        void sendDirectly() {
            router.route(homeShard, new Request.GetEpoch(clientId), false, this::onDirectReply);
        }

        /** Asks the home shard's known voters, and other nodes, which pass the check on if they may relay twice. */
        void sendThroughPeers(int maxRelayCount) {
            Map<Integer, Integer> relayCountByNode = new TreeMap<>();
            relayIds.forEach(nodeId -> relayCountByNode.put(nodeId, maxRelayCount));
            metadataStore
                    .getMetadata()
                    .getPlacement(homeShard)
                    .forEach(nodeId -> relayCountByNode.put(nodeId, maxRelayCount));
            getVoters(homeShard).forEach(nodeId -> relayCountByNode.put(nodeId, 1));
            relayCountByNode.remove(localNodeId);
            relayCountByNode.forEach((nodeId, relayCount) -> forwarder.forward(
                    nodeId, homeShard, new Request.GetEpoch(clientId, relayCount), this::onRelayedReply));
        }

        private void onDirectReply(Reply reply) {
            if (reply instanceof Reply.Epoch) {
                unansweredSinceMillis.remove(homeShard);
            }
            if (reply instanceof Reply.Failure failure
                    && (failure.code() == ErrorCode.LEADER_CHANGED || failure.code() == ErrorCode.NO_QUORUM)
                    && clock.getNowMillis() < retryDeadlineMillis) {
                retryMillis = clock.getNowMillis() + retryDelayMillis;
                retryDelayMillis = RETRY_DELAY_MILLIS;
            } else {
                complete(reply);
            }
        }

        private void onRelayedReply(Reply reply) {
            if (reply instanceof Reply.Epoch) {
                complete(reply);
            }
        }

        private void complete(Reply reply) {
            if (!completed) {
                completed = true;
                pendingChecks.remove(this);
                callback.accept(reply);
            }
        }
    }
}
