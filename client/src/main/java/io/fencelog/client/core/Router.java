package io.fencelog.client.core;

import io.fencelog.api.Routing;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.ShardLeader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks nodes and leaders, and selects the node for each attempt. It keeps a connection to every node, so that a
 * failover waits for no handshake and the first node that learns of a new leader can report it.
 */
final class Router {
    /** A longer interval between ticks means that this process was paused, which is not a node's silence. */
    private static final int MAX_TICK_MILLIS = 3 * ClientCore.TICK_MILLIS;

    private final ClientOptions options;
    private final ClientNetwork network;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Backlogs backlogs;
    private final Map<Integer, NodeLink> links = new LinkedHashMap<>();
    private final Int2ObjectHashMap<Route> routes = new Int2ObjectHashMap<>();
    private final List<NodeLink> candidates = new ArrayList<>();
    private @Nullable ClusterMetadata metadata;
    private long sentRecordCount;
    private long lastTickMillis;
    private Reply.@Nullable Failure stopFailure;

    Router(ClientOptions options, ClientNetwork network, Scheduler scheduler, RandomGenerator random) {
        this.options = options;
        this.network = network;
        this.scheduler = scheduler;
        this.random = random;
        backlogs = new Backlogs(options, scheduler.getNowMillis());
    }

    Backlogs getBacklogs() {
        return backlogs;
    }

    @Nullable
    ClusterMetadata getMetadata() {
        return metadata;
    }

    /** Returns the reply to every call after {@link #stop}, or null. */
    Reply.@Nullable Failure getStopFailure() {
        return stopFailure;
    }

    long getSentRecordCount() {
        return sentRecordCount;
    }

    Route getRoute(int shard) {
        Route route = routes.get(shard);
        if (route == null) {
            route = new Route(scheduler, shard, backlogs.getBacklog(shard));
            routes.put(shard, route);
        }
        return route;
    }

    /**
     * Returns the best usable link, or null if there is none. It is {@code avoided} only if no other is usable, or if its slow
     * frame shares a bottleneck with the other links, so that a copy on them would delay it.
     */
    @Nullable
    NodeLink selectLink(Route route, @Nullable NodeLink avoided, boolean prefersLeader, long nowMillis) {
        if (avoided != null && avoided.isUsable() && avoided.hasSlowFrame()) {
            return avoided;
        }
        NodeLink leader = findPreferredLink(route, prefersLeader);
        if (leader != null && leader != avoided) {
            return leader;
        }
        candidates.clear();
        if (metadata != null && options.routing() == Routing.LEADER) {
            for (int replicaId : metadata.getPlacement(route.shard)) {
                addCandidate(links.get(replicaId), avoided);
            }
        }
        if (candidates.isEmpty()) {
            for (NodeLink link : links.values()) {
                addCandidate(link, avoided);
            }
        }
        if (candidates.isEmpty()) {
            return avoided != null && avoided.isUsable() ? avoided : null;
        }
        return drawCandidate(nowMillis);
    }

    private void addCandidate(@Nullable NodeLink link, @Nullable NodeLink avoided) {
        if (link != null && link != avoided && link.isUsable()) {
            candidates.add(link);
        }
    }

    /** Draws by weight, unless that would more than double a node's share of the calls. */
    private NodeLink drawCandidate(long nowMillis) {
        double totalWeight = 0;
        for (NodeLink link : candidates) {
            totalWeight += link.getWeight(nowMillis);
        }
        if (2 * totalWeight >= candidates.size()) {
            double remainingWeight = random.nextDouble(totalWeight);
            for (NodeLink link : candidates) {
                remainingWeight -= link.getWeight(nowMillis);
                if (remainingWeight < 0) {
                    return link;
                }
            }
        }
        List<NodeLink> readyLinks =
                candidates.stream().filter(NodeLink::isReady).toList();
        List<NodeLink> choices = 2 * readyLinks.size() >= candidates.size() ? readyLinks : candidates;
        return choices.get(random.nextInt(choices.size()));
    }

    /** Returns whether a session with batches in flight on {@code link} may add one, instead of waiting to change nodes. */
    boolean canContinueOn(Route route, NodeLink link) {
        NodeLink preferred = findPreferredLink(route, false);
        return preferred == null ? link.isReady() || (link.isUsable() && !hasReadyLink()) : preferred == link;
    }

    private boolean hasReadyLink() {
        return links.values().stream().anyMatch(NodeLink::isReady);
    }

    /** Returns the link to the leader if it is known, usable, and preferred by the routing option or by the caller. */
    @Nullable
    NodeLink findPreferredLink(Route route, boolean prefersLeader) {
        NodeLink leader = prefersLeader || options.routing() == Routing.LEADER ? links.get(route.leaderId) : null;
        return leader != null && leader.isUsable() ? leader : null;
    }

    /** Sends {@code request}, which appends {@code recordCount} records, on the link of {@code attempt}. */
    void send(Request request, Attempt attempt, int recordCount) {
        sentRecordCount += recordCount;
        attempt.recordCount = recordCount;
        attempt.queue.route.backlog.addInFlightRecords(recordCount);
        attempt.costBytes = CallClass.getCost(request);
        attempt.queue.onAttemptSent(attempt.sentMillis);
        attempt.link.send(request, attempt);
    }

    void onConnected(int nodeId) {
        getLink(nodeId).onConnected(scheduler.getNowMillis());
        resumeAllTasks();
    }

    void onDisconnected(int nodeId) {
        NodeLink link = links.get(nodeId);
        if (link != null) {
            link.onDisconnected(scheduler.getNowMillis());
        }
    }

    void onMessage(int nodeId, ClientMessage message) {
        if (message instanceof Message.CallReply reply && reply.callId() == Message.CallReply.PROGRESS_CALL_ID) {
            onPartialFrame(nodeId);
            return;
        }
        scheduler.resumeQueues();
        NodeLink link = getLink(nodeId);
        boolean wasUsable = link.isUsable();
        link.onMessage(message, scheduler.getNowMillis());
        if (!wasUsable) {
            resumeAllTasks();
        }
        if (message instanceof Message.Topology topology) {
            onTopology(topology.metadata());
        } else if (message instanceof Message.Leaders leaders) {
            onLeaders(leaders.leaders());
        } else if (message instanceof Message.Readiness readiness && !readiness.ready() && hasReadyLink()) {
            link.rerouteAttempts(Router::isForwarded);
        }
    }

    void onPartialFrame(int nodeId) {
        NodeLink link = getLink(nodeId);
        boolean wasUsable = link.isUsable();
        if (link.onPartialFrame(scheduler.getNowMillis()) && canBypassSlowLink(link)) {
            link.setBypassed(true);
            link.rerouteAttempts(attempt -> true);
        } else if (!wasUsable && link.isUsable()) {
            resumeAllTasks();
        }
    }

    private boolean canBypassSlowLink(NodeLink slowLink) {
        return links.values().stream().anyMatch(link -> link != slowLink && link.isUsable()) && !hasSharedBottleneck();
    }

    /** More slow links than a shard tolerates faults indicate one bottleneck, on which a resend only adds another copy. */
    private boolean hasSharedBottleneck() {
        long nowMillis = scheduler.getNowMillis();
        int toleratedCount = metadata == null ? 1 : Math.max(1, (metadata.replicaCount() - 1) / 2);
        return links.values().stream().filter(link -> link.isSlow(nowMillis)).count() > toleratedCount;
    }

    private void endBypass(NodeLink link, long nowMillis) {
        if (links.values().stream().anyMatch(other -> other.isUsable() && other.hasSlowFrame())) {
            // Its attempts were rerouted, so its frames only take bandwidth from their copies.
            link.disconnect(nowMillis);
        } else {
            link.setBypassed(false);
            resumeAllTasks();
        }
    }

    void onTopology(ClusterMetadata update) {
        if (stopFailure != null || (metadata != null && update.version() <= metadata.version())) {
            return;
        }
        metadata = update;
        long nowMillis = scheduler.getNowMillis();
        Map<Integer, NodeLink> removedLinks = new LinkedHashMap<>(links);
        for (NodeInfo node : update.nodes()) {
            removedLinks.remove(node.id());
            NodeLink link = getLink(node.id());
            link.setAddress(node);
            link.connectIfDue(nowMillis);
        }
        for (NodeLink link : removedLinks.values()) {
            links.remove(link.getNodeId());
            link.disconnect(nowMillis);
        }
    }

    void pingNodes() {
        links.values().forEach(NodeLink::pingIfConnected);
    }

    void tick() {
        scheduler.resumeQueues();
        long nowMillis = scheduler.getNowMillis();
        long elapsedMillis = Math.min(nowMillis - lastTickMillis, MAX_TICK_MILLIS);
        lastTickMillis = nowMillis;
        backlogs.tick(nowMillis);
        long slowCount = links.values().stream()
                .filter(link -> link.isTransferringSlowly(nowMillis))
                .count();
        for (NodeLink link : links.values()) {
            link.tick(nowMillis, elapsedMillis, slowCount > (link.isTransferringSlowly(nowMillis) ? 1 : 0));
        }
        for (NodeLink link : links.values()) {
            if (link.isBypassed() && !canBypassSlowLink(link)) {
                endBypass(link, nowMillis);
            }
            if (link.isUsable() && !link.isResponsive()) {
                link.rerouteAttempts(this::canBypassFollower);
            }
        }
    }

    /** Drops all connections. The following flushes run every task, which then sees {@link #getStopFailure}. */
    void stop(Reply.Failure failure) {
        stopFailure = failure;
        for (NodeLink link : links.values()) {
            link.disconnect(scheduler.getNowMillis());
        }
        links.clear();
        resumeAllTasks();
    }

    /** Administrative calls do not count, because they may be slow on a healthy node. */
    private static boolean isForwarded(Attempt attempt) {
        Route route = attempt.queue.route;
        return route.shard != ClusterMetadata.METADATA_SHARD && route.leaderId != attempt.link.getNodeId();
    }

    private boolean canBypassFollower(Attempt attempt) {
        NodeLink leader = links.get(attempt.queue.route.leaderId);
        return isForwarded(attempt)
                && attempt.queue.callClass != CallClass.POLL
                && leader != null
                && leader.isResponsive();
    }

    private void onLeaders(List<ShardLeader> leaders) {
        Int2IntHashMap formerLeaderIds = new Int2IntHashMap(Integer.MIN_VALUE);
        for (ShardLeader leader : leaders) {
            Route route = getRoute(leader.shard());
            if (leader.term() > route.term && leader.nodeId() != NodeInfo.NO_NODE) {
                formerLeaderIds.put(route.shard, route.leaderId);
                route.term = leader.term();
                route.leaderId = leader.nodeId();
                route.resumeTasks(true);
            }
        }
        if (formerLeaderIds.isEmpty()) {
            return;
        }
        for (NodeLink link : links.values()) {
            // A working follower passes the calls that it holds to the new leader, so a resend would be a second copy.
            boolean working = link.isReady() && link.isResponsive();
            link.rerouteAttempts(attempt -> {
                Route route = attempt.queue.route;
                return formerLeaderIds.containsKey(route.shard)
                        && route.leaderId != link.getNodeId()
                        && (!working || formerLeaderIds.get(route.shard) == link.getNodeId());
            });
        }
    }

    private void resumeAllTasks() {
        scheduler.resumeQueues();
        for (Route route : routes.values()) {
            route.resumeTasks(false);
        }
    }

    private NodeLink getLink(int nodeId) {
        NodeLink link = links.get(nodeId);
        if (link == null) {
            link = new NodeLink(nodeId, network, scheduler, new AttemptTable(scheduler, options, nodeId));
            links.put(nodeId, link);
        }
        return link;
    }
}
