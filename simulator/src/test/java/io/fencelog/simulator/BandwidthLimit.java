package io.fencelog.simulator;

import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.codec.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Queues the packets of each direction of each connection that match a filter, at a fixed rate. */
final class BandwidthLimit {
    private final EventQueue events;
    private final Predicate<Packet> filter;
    private final long bytesPerSecond;
    private final MessageCodec codec = new MessageCodec();
    private final ByteBuf wireBuffer = Unpooled.buffer();
    private final Map<Direction, Long> endMicrosByDirection = new HashMap<>();

    private record Direction(int senderId, int receiverId, TrafficClass trafficClass) {}

    BandwidthLimit(EventQueue events, Predicate<Packet> filter, long bytesPerSecond) {
        this.filter = filter;
        this.events = events;
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Returns the microseconds until the last byte of {@code packet} is sent. */
    long queuePacket(Packet packet) {
        if (!filter.test(packet) || packet.message() == null) {
            return 0;
        }
        codec.encode(packet.message(), wireBuffer.clear());
        Direction direction = new Direction(packet.senderId(), packet.receiverId(), packet.trafficClass());
        long delayMicros = getBacklogMicros(direction) + 1_000_000L * wireBuffer.readableBytes() / bytesPerSecond;
        endMicrosByDirection.put(direction, events.getNowMicros() + delayMicros);
        return delayMicros;
    }

    boolean isTransmitting(int senderId, int receiverId, TrafficClass trafficClass) {
        return getBacklogMicros(new Direction(senderId, receiverId, trafficClass)) > 0;
    }

    private long getBacklogMicros(Direction direction) {
        return Math.max(0, endMicrosByDirection.getOrDefault(direction, 0L) - events.getNowMicros());
    }
}
