package io.fencelog.node;

import io.fencelog.api.Sharding;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.Replica;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reads a client's granted epoch for a leader that opens a session. The client cannot avoid a broken link between two
 * leaders by retrying through another node, so a check without a prompt answer is also relayed through their followers.
 */
final class GrantChecks {
    /** Half of the time after which {@link CallRouter} refuses the direct call. */
    private static final long RELAY_AFTER_MILLIS = CallRouter.LEADER_WAIT_MILLIS / 2;

    /**
     * A relayed check makes about 60 calls. When a mere delay started them, 200 nodes connected each to each, which
     * delayed the next checks.
     */
    private static final long MIN_OUTAGE_MILLIS = 1000;

    private final NodeState node;
    private final CallRouter router;
    private final Forwarder forwarder;

    /** The unanswered checks that have not been relayed, in order of their start. */
    private final Map<Check, Relay> dueRelays = new LinkedHashMap<>();

    /** By home shard, the start of the first check since the last success on the direct route. */
    private final Map<Integer, Long> unansweredSinceMillis = new TreeMap<>();

    private record Relay(long dueMillis, List<Integer> voterIds) {}

    GrantChecks(NodeState node, CallRouter router, Forwarder forwarder) {
        this.node = node;
        this.router = router;
        this.forwarder = forwarder;
    }

    /** Runs {@code callback} exactly once. */
    void fetchGrantedEpoch(int openingShard, String clientId, Consumer<Reply> callback) {
        Check check = new Check(clientId, callback);
        unansweredSinceMillis.putIfAbsent(check.homeShard, node.getNowMillis());
        dueRelays.put(check, new Relay(node.getNowMillis() + RELAY_AFTER_MILLIS, getVoters(openingShard)));
        check.sendDirectly();
    }

    /** Passes on a peer's check. Each hop lowers {@code relayCount}, so no call circulates. */
    void relayCheck(Request.GetEpoch request, Consumer<Reply> callback) {
        Check check = new Check(request.clientId(), callback);
        check.sendDirectly();
        if (request.relayCount() > 1) {
            check.sendThroughPeers(List.of(), 1);
        }
    }

    void tick() {
        if (dueRelays.isEmpty()) {
            return;
        }
        long nowMillis = node.getNowMillis();
        List<Map.Entry<Check, Relay>> due = dueRelays.entrySet().stream()
                .takeWhile(entry -> nowMillis >= entry.getValue().dueMillis())
                .filter(entry -> nowMillis - unansweredSinceMillis.getOrDefault(entry.getKey().homeShard, nowMillis)
                        >= MIN_OUTAGE_MILLIS)
                .map(Map.Entry::copyOf)
                .toList();
        for (Map.Entry<Check, Relay> entry : due) {
            entry.getKey().sendThroughPeers(entry.getValue().voterIds(), 2);
            dueRelays.remove(entry.getKey());
        }
    }

    /** Returns the voters according to the local replica. During a membership change they differ from the placement. */
    private List<Integer> getVoters(int shard) {
        Replica replica = node.replicas.find(shard);
        return replica == null ? List.of() : replica.getMembership().voters();
    }

    /** Ends with the reply on the direct route, or with an earlier success on another. */
    private final class Check {
        private final int homeShard;
        private final String clientId;
        private final Consumer<Reply> callback;
        private boolean completed;

        Check(String clientId, Consumer<Reply> callback) {
            homeShard = Sharding.getHomeShard(clientId, node.getMetadata().shardCount());
            this.clientId = clientId;
            this.callback = callback;
        }

        void sendDirectly() {
            router.route(homeShard, new Request.GetEpoch(clientId), false, reply -> {
                if (reply instanceof Reply.Epoch) {
                    unansweredSinceMillis.remove(homeShard);
                }
                complete(reply);
            });
        }

        /** Asks the home shard's known voters, and other nodes, which ask the voters that they know if they may relay twice. */
        void sendThroughPeers(List<Integer> otherNodeIds, int maxRelayCount) {
            Map<Integer, Integer> relayCountByNode = new TreeMap<>();
            otherNodeIds.forEach(nodeId -> relayCountByNode.put(nodeId, maxRelayCount));
            node.getMetadata().getPlacement(homeShard).forEach(nodeId -> relayCountByNode.put(nodeId, maxRelayCount));
            getVoters(homeShard).forEach(nodeId -> relayCountByNode.put(nodeId, 1));
            relayCountByNode.remove(node.nodeId);
            relayCountByNode.forEach((nodeId, relayCount) -> forwarder.forward(
                    nodeId, homeShard, new Request.GetEpoch(clientId, relayCount), this::onRelayedReply));
        }

        private void onRelayedReply(Reply reply) {
            if (reply instanceof Reply.Epoch) {
                complete(reply);
            }
        }

        private void complete(Reply reply) {
            if (!completed) {
                completed = true;
                dueRelays.remove(this);
                callback.accept(reply);
            }
        }
    }
}
