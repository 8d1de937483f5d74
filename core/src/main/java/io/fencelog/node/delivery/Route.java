package io.fencelog.node.delivery;

import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.replica.Replica;
import io.fencelog.replica.messages.MessageCommands;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** The path from all shards that this node leads to one destination. Their deliveries share one peer message. */
final class Route {
    private static final long MIN_PROBE_INTERVAL_MILLIS = 10;
    private static final long MAX_PROBE_INTERVAL_MILLIS = 250;

    /** How long deliveries go through another replica before the direct path is tried again. */
    private static final long RELAY_MILLIS = 5000;

    /** These probes take about 2 s. A relay through a source's follower opens connections, which a failover must not cause. */
    private static final int PROBE_COUNT_BEFORE_SOURCE_RELAY = 20;

    final int destinationShard;

    private final DeliveryHost host;
    private final MessageDelivery delivery;
    private final MessageCommands commands = new MessageCommands();

    /** The senders with messages to transmit, and those that wait for a receipt. */
    private final Queue<PairSender> readySenders = new ArrayDeque<>();

    private final List<PairSender> activeSenders = new ArrayList<>();

    /** Replaced at each tick, because peer messages share it. */
    private List<Integer> trimBlockedShards = List.of();

    private boolean flushRequested;
    private long flushRequestNanos;
    private long sendNanos;
    private long roundTripMillis;
    private int probeCount;
    private long nextProbeMillis;
    private int relayId = NodeInfo.NO_NODE;
    private long relayEndMillis = Long.MIN_VALUE;

    Route(int destinationShard, DeliveryHost host, MessageDelivery delivery) {
        this.destinationShard = destinationShard;
        this.host = host;
        this.delivery = delivery;
        sendNanos = host.getTime().getMonotonicNanos() - TimeUnit.SECONDS.toNanos(1);
    }

    void addReady(PairSender sender) {
        if (!sender.ready && !sender.isProbing()) {
            sender.ready = true;
            readySenders.add(sender);
            addActive(sender);
            requestFlush();
        }
    }

    void addActive(PairSender sender) {
        delivery.requestTick(sender);
        if (!sender.active) {
            sender.active = true;
            sender.progressMillis = host.getNowMillis();
            activeSenders.add(sender);
        }
    }

    List<PairSender> getActiveSenders() {
        return activeSenders;
    }

    void removeSenders(ShardSender source) {
        readySenders.removeIf(sender -> sender.source == source);
        activeSenders.removeIf(sender -> sender.source == source);
    }

    /** Returns the buffer that the next {@link #tryFlush} sends. */
    MessageCommands openCommands() {
        requestFlush();
        return commands;
    }

    /**
     * Sends the deliveries that are ready. Returns false if they wait for the connection or, having become ready after {@code
     * dueNanos}, for a frame to share.
     */
    boolean tryFlush(long nowNanos, long dueNanos) {
        int targetId = findTarget();
        boolean remote = targetId != host.getNodeId() && targetId != NodeInfo.NO_NODE;
        if (remote && ((flushRequestNanos > dueNanos && !host.hasOpenFrame(targetId)) || host.isCongested(targetId))) {
            return false;
        }
        roundTripMillis = remote ? host.getRoundTripMillis(targetId) : 0;
        for (PairSender sender = readySenders.poll(); sender != null; sender = readySenders.poll()) {
            if (targetId == NodeInfo.NO_NODE) {
                sender.startProbing();
            }
            sender.transmit();
            sender.ready = false;
        }
        flushRequested = false;
        if (commands.getLength() > 0) {
            sendNanos = nowNanos;
            delivery.send(
                    targetId,
                    new PeerMessage.Deliveries(
                            destinationShard, host.getNodeId(), List.of(), trimBlockedShards, commands.takeBytes()));
        }
        return true;
    }

    void tick(long nowMillis) {
        trimBlockedShards = new ArrayList<>();
        List<Integer> probedShards = new ArrayList<>();
        for (PairSender sender : activeSenders) {
            sender.checkTimeout(nowMillis, roundTripMillis);
            if (sender.isIdle()) {
                sender.deactivate();
            }
            if (sender.active && sender.blocksTrimOfFullDisk()) {
                trimBlockedShards.add(sender.source.getShard());
            }
            delivery.requestTick(sender);
            if (sender.isProbing() && nowMillis >= nextProbeMillis) {
                probedShards.add(sender.source.getShard());
            }
        }
        activeSenders.removeIf(sender -> !sender.active);
        if (!probedShards.isEmpty()) {
            sendProbes(probedShards, nowMillis);
        }
    }

    /** The former leader may have lost any delivery that has no receipt. */
    void onLeaderChanged() {
        relayEndMillis = Long.MIN_VALUE;
        probeCount = 0;
        nextProbeMillis = 0;
        for (PairSender sender : activeSenders) {
            if (!sender.isIdle()) {
                sender.startProbing();
            }
        }
    }

    /** Adopts the path on which a probe was answered. */
    void onProbeAnswered(int senderId, boolean relayed) {
        relayId = senderId;
        relayEndMillis = relayed && probeCount > 2 ? host.getNowMillis() + RELAY_MILLIS : Long.MIN_VALUE;
    }

    /** From the third on, every other probe goes through a replica, which names the leader or may be able to reach it. */
    private void sendProbes(List<Integer> sourceShards, long nowMillis) {
        if (nowMillis - nextProbeMillis > MAX_PROBE_INTERVAL_MILLIS) {
            probeCount = 0;
        }
        PeerMessage.Deliveries probe = new PeerMessage.Deliveries(
                destinationShard, host.getNodeId(), sourceShards, trimBlockedShards, new byte[0]);
        int targetId = findTarget();
        int sourceRelayId = NodeInfo.NO_NODE;
        List<Integer> placement = host.getMetadata().getPlacement(destinationShard);
        if (probeCount >= 2 && probeCount % 2 == 0 && targetId != host.getNodeId() && !placement.isEmpty()) {
            targetId = placement.get(probeCount / 2 % placement.size());
            sourceRelayId = selectSourceRelay(sourceShards, placement);
        }
        nextProbeMillis = nowMillis + Math.min(MAX_PROBE_INTERVAL_MILLIS, MIN_PROBE_INTERVAL_MILLIS * ++probeCount);
        delivery.send(targetId, probe);
        delivery.send(sourceRelayId, probe);
    }

    /**
     * Returns a follower of {@code sourceShards} outside {@code destinationPlacement}, or {@link NodeInfo#NO_NODE}. This node may
     * reach no replica of the destination. If such a follower relayed the last answered probe, the next is tried without delay.
     */
    private int selectSourceRelay(List<Integer> sourceShards, List<Integer> destinationPlacement) {
        List<Integer> followerIds = sourceShards.stream()
                .flatMap(shard -> host.getMetadata().getPlacement(shard).stream())
                .filter(nodeId -> nodeId != host.getNodeId() && !destinationPlacement.contains(nodeId))
                .distinct()
                .toList();
        boolean isDue = probeCount >= PROBE_COUNT_BEFORE_SOURCE_RELAY || followerIds.contains(relayId);
        return isDue && !followerIds.isEmpty()
                ? followerIds.get(probeCount / 2 % followerIds.size())
                : NodeInfo.NO_NODE;
    }

    private int findTarget() {
        Replica replica = host.findReplica(destinationShard);
        if (replica != null && replica.isServing()) {
            return host.getNodeId();
        }
        return host.getNowMillis() < relayEndMillis ? relayId : host.findLeader(destinationShard);
    }

    private void requestFlush() {
        if (!flushRequested) {
            flushRequested = true;
            flushRequestNanos = host.getTime().getMonotonicNanos();
            delivery.requestFlush(this, flushRequestNanos - sendNanos);
        }
    }
}
