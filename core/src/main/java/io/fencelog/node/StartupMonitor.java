package io.fencelog.node;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.PeerNetwork;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Probes a node's peers while it loads its replicas, so that the time for which recovery waits for a silent peer passes
 * during the load. It belongs to the event loop, and shares no state with the {@link Node} under construction.
 */
public final class StartupMonitor {
    public static final int TICK_MILLIS = 20;

    /** Every running node answers this poll, and no running node sends it. */
    static final PeerMessage STARTUP_POLL = new PeerMessage.TopologyPoll(-1);

    private final PeerNetwork network;
    private final LoopClock clock;
    private final Interval pollInterval = new Interval(100);
    private final SortedMap<Integer, Long> messageMillisByPeer = new TreeMap<>();
    private final Set<Integer> startingPeerIds = new TreeSet<>();

    /** Must precede the construction of the {@link Node}, because it reads the stored metadata. */
    public StartupMonitor(int nodeId, ClusterMetadata seedMetadata, NodeEnvironment environment) {
        network = environment.network();
        clock = new LoopClock(environment.time());
        ClusterMetadata metadata = NodeState.loadMetadata(environment.storage(), seedMetadata);
        environment.metadataListener().accept(metadata);
        metadata.placement().values().stream()
                .filter(nodeIds -> nodeIds.contains(nodeId))
                .flatMap(List::stream)
                .filter(peerId -> peerId != nodeId)
                .forEach(peerId -> messageMillisByPeer.put(peerId, 0L));
    }

    /** Notes that the sender is starting or running. The message itself is lost, which peers tolerate. */
    public void onPeerMessage(int senderId, PeerMessage message) {
        if (STARTUP_POLL.equals(message)) {
            startingPeerIds.add(senderId);
        } else {
            startingPeerIds.remove(senderId);
            messageMillisByPeer.replace(senderId, clock.getAsLong());
        }
    }

    /** Called every {@link #TICK_MILLIS}. */
    public void tick() {
        clock.advance();
        if (pollInterval.tryRestart(clock.getAsLong())) {
            for (int peerId : messageMillisByPeer.keySet()) {
                network.send(peerId, TrafficClass.CONTROL, STARTUP_POLL);
                // Opens this connection too, so that the copy of a peer's log does not wait for a handshake.
                network.send(peerId, TrafficClass.REPLICATION, STARTUP_POLL);
            }
        }
    }

    void copyObservationsTo(PeerTable peers) {
        messageMillisByPeer.forEach(
                (peerId, messageMillis) -> peers.setSilenceMillis(peerId, clock.getAsLong() - messageMillis));
        startingPeerIds.forEach(peers::onStartupPoll);
    }
}
