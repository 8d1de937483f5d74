package io.fencelog.simulator;

import io.fencelog.protocol.Message;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.codec.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Delivers packets in order per connection and direction, unless a rule drops, delays or replays them. */
final class SimulatedNetwork {
    static final int CONGESTED_PACKET_COUNT = 128;

    private static final long DROPPED = -1;

    private final SimulationContext context;
    private final Consumer<Packet> sendListener;
    private final Long2ObjectHashMap<Channel> channels = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<SimulatedClock> senderClocks = new Long2ObjectHashMap<>();
    private final List<Rule> rules = new ArrayList<>();
    private final MessageCodec codec = new MessageCodec();
    private final ByteBuf wireBuffer = Unpooled.buffer();
    private Consumer<Packet> bundleObserver = packet -> {};
    private @Nullable BandwidthLimit bandwidthLimit;
    private boolean areNodesPolling;
    private int nextClientId = Packet.FIRST_CLIENT_ID;

    /** Returns the extra delay of a packet in microseconds, or {@link #DROPPED}. */
    private interface Rule {
        long inspectPacket(Packet packet, Runnable delivery);
    }

    /** One direction of one connection. */
    private static final class Channel {
        long lastDeliveryMicros;
        int inFlightCount;
    }

    SimulatedNetwork(SimulationContext context, Consumer<Packet> sendListener) {
        this.context = context;
        this.sendListener = sendListener;
    }

    /** See {@link io.fencelog.replica.core.PeerNetwork#isPolling}. */
    boolean areNodesPolling() {
        return areNodesPolling;
    }

    void startPolling() {
        areNodesPolling = true;
    }

    int allocateClientId() {
        return nextClientId++;
    }

    /** Makes the packets of {@code endpointId} leave only after the work that {@code clock} was charged for. */
    void setSenderClock(int endpointId, SimulatedClock clock) {
        senderClocks.put(endpointId, clock);
    }

    /** Runs {@code delivery} when {@code packet} arrives. */
    void transmit(Packet packet, Runnable delivery) {
        sendListener.accept(packet);
        scheduleDelivery(packet, applyRules(packet, delivery), delivery);
    }

    /** Rules see each row of a bundle as a packet. The rows that they pass arrive together, after the longest delay. */
    void transmitToPeer(
            int senderId,
            int receiverId,
            TrafficClass trafficClass,
            PeerMessage message,
            Consumer<PeerMessage> receiver) {
        Packet packet = new Packet(senderId, receiverId, trafficClass, message);
        PeerMessage received = copyOverWire(message, PeerMessage.class);
        if (!(received instanceof PeerMessage.Bundle bundle)) {
            transmit(packet, () -> receiver.accept(received));
            return;
        }
        bundleObserver.accept(packet);
        List<RaftMessage.Row> passedRows = new ArrayList<>();
        long delayMicros = DROPPED;
        for (RaftMessage.Row row : bundle.rows()) {
            long rowMicros = applyRules(
                    new Packet(senderId, receiverId, trafficClass, row),
                    () -> receiver.accept(new PeerMessage.Bundle(List.of(row))));
            if (rowMicros != DROPPED) {
                passedRows.add(row);
                delayMicros = Math.max(delayMicros, rowMicros);
            }
        }
        scheduleDelivery(packet, delayMicros, () -> receiver.accept(new PeerMessage.Bundle(passedRows)));
    }

    /** Shows each whole bundle, as it was sent, to {@code observer}. */
    void observeBundles(Consumer<Packet> observer) {
        bundleObserver = observer;
    }

    private long applyRules(Packet packet, Runnable delivery) {
        long faultDelayMicros = 0;
        boolean dropped = false;
        for (Rule rule : rules) {
            long ruleMicros = rule.inspectPacket(packet, delivery);
            dropped |= ruleMicros == DROPPED;
            // A sum would let two overlapping stalls hold a packet beyond the end of both.
            faultDelayMicros = Math.max(faultDelayMicros, ruleMicros);
        }
        Trace.LOG.debug("{} {}", dropped ? "drop" : "send", packet);
        return dropped ? DROPPED : faultDelayMicros;
    }

    private void scheduleDelivery(Packet packet, long faultDelayMicros, Runnable delivery) {
        if (faultDelayMicros == DROPPED) {
            return;
        }
        long latencyMicros = context.profile().networkMicros() / 2;
        Channel channel = getChannel(packet.senderId(), packet.receiverId(), packet.trafficClass());
        long nowMicros = context.events().getNowMicros();
        SimulatedClock senderClock = senderClocks.get(packet.senderId());
        long sendDelayMicros = senderClock == null ? 0 : senderClock.getBusyMicros();
        channel.lastDeliveryMicros = Math.max(
                channel.lastDeliveryMicros,
                nowMicros + sendDelayMicros + faultDelayMicros + latencyMicros + context.drawDelay(latencyMicros));
        channel.inFlightCount++;
        context.events().scheduleMicros(channel.lastDeliveryMicros - nowMicros, () -> {
            channel.inFlightCount--;
            delivery.run();
        });
    }

    /** Returns {@code message} as its receiver gets it. */
    <T extends Message> T copyOverWire(T message, Class<T> type) {
        if (!context.profile().encodesMessages()) {
            return message;
        }
        codec.encode(message, wireBuffer.clear());
        return type.cast(codec.decode(wireBuffer));
    }

    int getInFlightCount(int senderId, int receiverId, TrafficClass trafficClass) {
        return getChannel(senderId, receiverId, trafficClass).inFlightCount;
    }

    ActiveFault dropPackets(Predicate<Packet> filter) {
        return addRule((packet, delivery) -> filter.test(packet) ? DROPPED : 0);
    }

    /** Cuts the peer links between {@code nodeIds} and all other nodes. Clients still reach both sides. */
    ActiveFault partitionNodes(Collection<Integer> nodeIds) {
        return dropPackets(packet -> packet.crossesPartition(nodeIds));
    }

    ActiveFault delayPackets(ToLongFunction<Packet> delayMillis) {
        return addRule((packet, delivery) -> delayMillis.applyAsLong(packet) * EventQueue.MICROS_PER_MILLI);
    }

    /** Raises the delay of matching packets to {@code delayMillis} within {@code riseMillis}, so that receivers see no gap. */
    ActiveFault raiseDelayGradually(Predicate<Packet> filter, long delayMillis, long riseMillis) {
        long startMillis = context.events().getNowMillis();
        return delayPackets(packet -> filter.test(packet)
                ? delayMillis * Math.min(context.events().getNowMillis() - startMillis, riseMillis) / riseMillis
                : 0);
    }

    /** Limits each direction of each bulk connection, until {@link #removeAllRules}. */
    void limitBulkBandwidth(long bytesPerSecond) {
        limitBandwidth(packet -> packet.trafficClass() == TrafficClass.BULK, bytesPerSecond);
    }

    void limitBandwidth(Predicate<Packet> filter, long bytesPerSecond) {
        BandwidthLimit limit = new BandwidthLimit(context.events(), filter, bytesPerSecond);
        bandwidthLimit = limit;
        rules.add((packet, delivery) -> limit.queuePacket(packet));
    }

    /** Returns whether a packet is partly sent. Without a bandwidth limit, sending takes no time. */
    boolean isTransmitting(int senderId, int receiverId, TrafficClass trafficClass) {
        return bandwidthLimit != null && bandwidthLimit.isTransmitting(senderId, receiverId, trafficClass);
    }

    /** Holds matching packets until {@code durationMillis} from now, as a receiver that stops reading does. */
    ActiveFault stallPackets(Predicate<Packet> filter, long durationMillis) {
        long endMillis = context.events().getNowMillis() + durationMillis;
        return delayPackets(packet ->
                filter.test(packet) ? Math.max(0, endMillis - context.events().getNowMillis()) : 0);
    }

    /** Shows each packet to {@code observer}, with an action that delivers a copy of it outside of any order. */
    ActiveFault observePackets(BiConsumer<Packet, Runnable> observer) {
        return addRule((packet, delivery) -> {
            observer.accept(packet, delivery);
            return 0;
        });
    }

    void removeAllRules() {
        rules.clear();
        bandwidthLimit = null;
    }

    private ActiveFault addRule(Rule rule) {
        rules.add(rule);
        return () -> rules.remove(rule);
    }

    private Channel getChannel(int senderId, int receiverId, TrafficClass trafficClass) {
        int classNumber = switch (trafficClass) {
            case CONTROL -> 0;
            case REPLICATION -> 1;
            case BULK -> 2;
        };
        return channels.computeIfAbsent(
                (long) senderId << Integer.SIZE | (long) receiverId << 2 | classNumber, key -> new Channel());
    }
}
