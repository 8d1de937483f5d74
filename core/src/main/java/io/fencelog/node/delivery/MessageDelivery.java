package io.fencelog.node.delivery;

import io.fencelog.node.core.LoopClock;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.MessageReceipt;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.replica.Replica;
import io.fencelog.replica.messages.MessageCommands;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the messages of the shards that this node leads, and receives theirs.
 *
 * <p>While the node is busy, a delivery waits briefly for a frame to its destination's node, and there for an entry with a
 * client's command. See journal/messages.md for what that saves.
 */
public final class MessageDelivery {
    private static final Logger LOG = LoggerFactory.getLogger(MessageDelivery.class);
    private static final long MAX_FRAME_WAIT_NANOS = 250_000;
    private static final long MAX_ENTRY_WAIT_NANOS = 1_000_000;
    private static final long TICK_NANOS = LoopClock.TICK_MILLIS * 1_000_000L;
    private static final long TIMEOUT_CHECK_INTERVAL_MILLIS = 50;

    final HistoryReadQueue historyReads = new HistoryReadQueue();
    final ChunkBudget<LoadedChunks> chunkBudget;
    final RoutePacer pacer = new RoutePacer();

    private final DeliveryHost host;
    private final List<Route> routes = new ArrayList<>();
    private final Int2ObjectHashMap<LedShard> ledShards = new Int2ObjectHashMap<>();
    private final Queue<Route> routesToFlush = new ArrayDeque<>();
    private final Map<ReturnPath, List<MessageReceipt>> receiptsByPath = new LinkedHashMap<>();

    /** The replicas with message commands that wait for an entry. */
    private final Set<Replica> waitingReplicas = new LinkedHashSet<>();

    /** The destinations from which a pair awaits a receipt. Only those with a probing pair need every tick. */
    private final BitSet activeDestinations = new BitSet();

    private final BitSet probedDestinations = new BitSet();
    private long nextTimeoutCheckMillis;
    private long entryWaitStartNanos;

    private record LedShard(long term, ShardSender sender, ShardReceiver receiver) {}

    /** Receipts return to {@code originId} through the node that passed on its deliveries, which is usually the same. */
    private record ReturnPath(int senderId, int originId) {}

    public MessageDelivery(DeliveryHost host) {
        this.host = host;
        chunkBudget = new ChunkBudget<>(host.getTuning().maxUncommittedBytes() / 4 * 3);
    }

    public void onDeliveries(int senderId, PeerMessage.Deliveries deliveries) {
        if (!isDataShard(deliveries.shard())
                || !(deliveries.probedShards().isEmpty()
                        || deliveries.probedShards().stream().allMatch(this::isDataShard))
                || !MessageCommands.isValidDelivery(
                        deliveries.commands(), host.getMetadata().shardCount())) {
            LOG.warn("shard={}: ignored malformed deliveries from node={}", deliveries.shard(), senderId);
            return;
        }
        LedShard destination = findLedShard(deliveries.shard());
        if (destination != null) {
            destination.receiver().onDeliveries(senderId, deliveries);
            if (!deliveries.probedShards().isEmpty() && senderId != host.getNodeId()) {
                announceLeader(senderId, destination.sender().replica);
            }
            return;
        }
        Replica replica = host.findReplica(deliveries.shard());
        int leaderId = replica == null ? NodeInfo.NO_NODE : replica.getLeaderId();
        boolean fromOtherOrigin = senderId == deliveries.originId() && senderId != host.getNodeId();
        if (replica != null && leaderId != NodeInfo.NO_NODE && leaderId != host.getNodeId() && fromOtherOrigin) {
            announceLeader(senderId, replica);
            host.send(leaderId, deliveries);
        } else if (replica == null && fromOtherOrigin) {
            relayWithoutReplica(deliveries);
        }
    }

    /**
     * Only the leader accepts a forwarded message, and this node may know a former one. So a probe goes to every replica, and the
     * leader's answer names it for the deliveries that follow.
     */
    private void relayWithoutReplica(PeerMessage.Deliveries deliveries) {
        ShardLeader knownLeader = host.findKnownLeader(deliveries.shard());
        if (knownLeader != null) {
            // The origin may take this node for the leader, if the shard has moved from here.
            host.send(deliveries.originId(), new Message.Leaders(List.of(knownLeader)));
        }
        Set<Integer> targetIds = new TreeSet<>(List.of(host.findLeader(deliveries.shard())));
        if (!deliveries.probedShards().isEmpty()) {
            targetIds.addAll(host.getMetadata().getPlacement(deliveries.shard()));
        }
        targetIds.remove(NodeInfo.NO_NODE);
        targetIds.remove(host.getNodeId());
        targetIds.forEach(targetId -> host.send(targetId, deliveries));
    }

    public void onReceipts(int senderId, PeerMessage.Receipts receipts) {
        if (receipts.targetId() != host.getNodeId()) {
            host.send(receipts.targetId(), new PeerMessage.Receipts(receipts.targetId(), true, receipts.receipts()));
            return;
        }
        for (MessageReceipt receipt : receipts.receipts()) {
            if (!isDataShard(receipt.sourceShard()) || !isDataShard(receipt.destinationShard())) {
                continue;
            }
            host.reportStateFull(receipt.destinationShard(), receipt.stateFull());
            LedShard source = findLedShard(receipt.sourceShard());
            if (source != null) {
                if (receipt.kind() == MessageReceipt.Kind.RESEND) {
                    getRoute(receipt.destinationShard()).onProbeAnswered(senderId, receipts.relayed());
                }
                source.sender().onReceipt(receipt);
            }
        }
    }

    /** Reports that {@code shard} has a leader in a new term. */
    public void onLeaderChanged(int shard) {
        if (isDataShard(shard)) {
            getRoute(shard).onLeaderChanged();
        }
    }

    /** Follows each tick of the replica of {@code shard}. A leader is ticked always, and once more when its term has ended. */
    public void tickShard(int shard) {
        LedShard led = isDataShard(shard) ? findLedShard(shard) : null;
        if (led != null) {
            led.sender().tick(host.getNowMillis());
            led.receiver().tick(host.getNowMillis());
        }
    }

    public void tick() {
        long nowMillis = host.getNowMillis();
        for (int shard = activeDestinations.nextSetBit(0);
                shard >= 0;
                shard = activeDestinations.nextSetBit(shard + 1)) {
            if (nowMillis >= nextTimeoutCheckMillis || probedDestinations.get(shard)) {
                probedDestinations.clear(shard);
                getRoute(shard).tick(nowMillis);
                activeDestinations.set(
                        shard, !getRoute(shard).getActiveSenders().isEmpty());
            }
        }
        if (nowMillis >= nextTimeoutCheckMillis) {
            nextTimeoutCheckMillis = nowMillis + TIMEOUT_CHECK_INTERVAL_MILLIS;
        }
        receiptsByPath.forEach(
                (path, receipts) -> send(path.senderId(), new PeerMessage.Receipts(path.originId(), false, receipts)));
        receiptsByPath.clear();
    }

    /**
     * Sends and proposes what is due, after the replicas were flushed. Returns whether they need another flush.
     *
     * @param writing whether a WAL write is in progress, whose completion will start another loop iteration
     */
    public boolean flush(boolean writing) {
        chunkBudget.grantRequests(host.getNowMillis());
        historyReads.startReads();
        if (routesToFlush.isEmpty() && !pacer.hasHeldRoutes() && waitingReplicas.isEmpty()) {
            return false;
        }
        long nowNanos = host.getTime().getMonotonicNanos();
        long retryNanos = writing ? MAX_ENTRY_WAIT_NANOS : TICK_NANOS;
        pacer.releaseRoutes(nowNanos, retryNanos, routesToFlush);
        for (int remaining = routesToFlush.size(); remaining > 0; remaining--) {
            Route route = routesToFlush.remove();
            if (!route.tryFlush(nowNanos, writing ? nowNanos - MAX_FRAME_WAIT_NANOS : Long.MAX_VALUE)) {
                routesToFlush.add(route);
            }
        }
        if (waitingReplicas.isEmpty() || (writing && nowNanos - entryWaitStartNanos < MAX_ENTRY_WAIT_NANOS)) {
            return false;
        }
        entryWaitStartNanos = nowNanos;
        return waitingReplicas.removeIf(replica -> replica.getMessageEndpoint().tryProposeMessageCommands(retryNanos));
    }

    public DeliveryStatus getStatus() {
        return DeliveryStatus.collect(routes);
    }

    Route getRoute(int destinationShard) {
        // A node that starts on an empty directory learns the shard count later.
        while (routes.size() <= destinationShard) {
            routes.add(new Route(routes.size(), host, this));
        }
        return routes.get(destinationShard);
    }

    void requestTick(PairSender sender) {
        activeDestinations.set(sender.route.destinationShard);
        if (sender.isProbing()) {
            probedDestinations.set(sender.route.destinationShard);
        }
    }

    void requestFlush(Route route, long silenceNanos) {
        if (!pacer.tryHoldRoute(route, silenceNanos)) {
            routesToFlush.add(route);
        }
    }

    /** Returns the buffer of message commands for the next entry of {@code replica}, which must be serving. */
    MessageCommands openLogCommands(Replica replica) {
        MessageCommands commands = replica.getMessageEndpoint().openMessageCommands();
        if (commands.getLength() == 0) {
            if (waitingReplicas.isEmpty()) {
                entryWaitStartNanos = host.getTime().getMonotonicNanos();
            }
            waitingReplicas.add(replica);
        }
        return commands;
    }

    void queueReceipt(int senderId, int originId, MessageReceipt receipt) {
        receiptsByPath
                .computeIfAbsent(new ReturnPath(senderId, originId), unused -> new ArrayList<>())
                .add(receipt);
    }

    /** Sends to any node, this one included. Drops the message for {@link NodeInfo#NO_NODE}. */
    void send(int nodeId, PeerMessage.Deliveries deliveries) {
        if (nodeId == host.getNodeId()) {
            onDeliveries(nodeId, deliveries);
        } else if (nodeId != NodeInfo.NO_NODE) {
            host.send(nodeId, deliveries);
        }
    }

    private void send(int nodeId, PeerMessage.Receipts receipts) {
        if (nodeId == host.getNodeId()) {
            onReceipts(nodeId, receipts);
        } else {
            host.send(nodeId, receipts);
        }
    }

    /** Returns null unless this node serves {@code shard} in a format with messages. Replaces the state of an earlier term. */
    private @Nullable LedShard findLedShard(int shard) {
        Replica replica = host.findReplica(shard);
        boolean serving = replica != null && replica.getMessageEndpoint().canExchangeMessages();
        LedShard led = ledShards.get(shard);
        if (led != null
                && !(serving
                        && led.sender().replica == replica
                        && led.term() == led.sender().replica.getTerm())) {
            led.sender().close();
            ledShards.remove(shard);
            led = null;
        }
        if (led == null && replica != null && serving) {
            led = new LedShard(
                    replica.getTerm(), new ShardSender(replica, host, this), new ShardReceiver(replica, host, this));
            ledShards.put(shard, led);
        }
        return led;
    }

    private boolean isDataShard(int shard) {
        return shard >= 0 && shard < host.getMetadata().shardCount();
    }

    /** A node that shares no shard with this one has no other way to learn where its deliveries belong. */
    private void announceLeader(int nodeId, Replica replica) {
        ShardLeader leader = new ShardLeader(replica.getShard(), replica.getTerm(), replica.getLeaderId());
        host.send(nodeId, new Message.Leaders(List.of(leader)));
    }
}
