package io.fencelog.simulator;

import io.fencelog.protocol.TrafficClass;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Delays links between nodes as the fault proxy does: delays add up, and a new connection first takes a round trip. */
final class LinkDelays {
    private final EventQueue events;
    private final SimulatedCluster cluster;
    private final List<Delay> delays = new ArrayList<>();
    private final Map<Connection, Long> handshakeEndMillisByConnection = new HashMap<>();

    private record Delay(Predicate<Packet> links, long millis) {}

    private record Connection(Set<NodeProcess> endpoints, TrafficClass trafficClass) {}

    LinkDelays(EventQueue events, SimulatedCluster cluster) {
        this.events = events;
        this.cluster = cluster;
        cluster.network.delayPackets(
                packet -> packet.isBetweenNodes() ? awaitHandshake(packet) + sumDelays(packet) : 0);
    }

    ActiveFault addDelay(Predicate<Packet> links, long millis) {
        Delay delay = new Delay(links, millis);
        delays.add(delay);
        return () -> delays.remove(delay);
    }

    /** Starts the handshake if {@code packet} is the first of its connection, and returns the remaining milliseconds. */
    private long awaitHandshake(Packet packet) {
        NodeProcess sender = cluster.getNode(packet.senderId()).getProcess();
        if (sender == null) {
            return 0;
        }
        long endMillis = handshakeEndMillisByConnection.computeIfAbsent(
                new Connection(
                        Set.of(sender, cluster.getNode(packet.receiverId()).getProcess()), packet.trafficClass()),
                connection -> events.getNowMillis()
                        + sumDelays(packet)
                        + sumDelays(new Packet(
                                /* senderId= */ packet.receiverId(),
                                /* receiverId= */ packet.senderId(),
                                packet.trafficClass(),
                                null)));
        return Math.max(0, endMillis - events.getNowMillis());
    }

    private long sumDelays(Packet packet) {
        long millis = 0;
        for (Delay delay : delays) {
            millis += delay.links().test(packet) ? delay.millis() : 0;
        }
        return millis;
    }
}
