package io.fencelog.node;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.PeerNetwork;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Probes a node's peers while it loads its replicas, so that recovery has their answers, or has waited for them, when
 * the load ends. It belongs to the event loop, and shares no state with the {@link Node} under construction.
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

    /** The placement of the shards that this node holds. */
    private final SortedMap<Integer, List<Integer>> placement;

    /** A nonce is this value plus the send time, which excludes answers to an earlier boot. */
    private final long nonceBase;

    private final SortedMap<Integer, SortedMap<Integer, RaftMessage.ProbeReply>> answersByPeerAndShard =
            new TreeMap<>();

    /** Must precede the construction of the {@link Node}, because it reads the stored metadata. */
    public StartupMonitor(int nodeId, ClusterMetadata seedMetadata, NodeEnvironment environment) {
        network = environment.network();
        clock = new LoopClock(environment.time());
        ClusterMetadata metadata = NodeState.loadMetadata(environment.storage(), seedMetadata);
        environment.metadataListener().accept(metadata);
        nonceBase = environment.random().nextLong();
        placement = new TreeMap<>(metadata.placement());
        placement.values().removeIf(nodeIds -> !nodeIds.contains(nodeId));
        placement.values().stream()
                .flatMap(List::stream)
                .filter(peerId -> peerId != nodeId)
                .forEach(peerId -> messageMillisByPeer.put(peerId, 0L));
    }

    /** Notes that the sender is starting or running. Any message but the answer to a probe is lost, which peers tolerate. */
    public void onPeerMessage(int senderId, PeerMessage message) {
        if (STARTUP_POLL.equals(message)) {
            startingPeerIds.add(senderId);
        } else if (isFromRunningNode(message)) {
            startingPeerIds.remove(senderId);
            messageMillisByPeer.replace(senderId, clock.getAsLong());
        }
        if (message instanceof RaftMessage.ProbeReply answer
                && getAgeMillis(answer) >= 0
                && getAgeMillis(answer) <= clock.getAsLong()) {
            answersByPeerAndShard
                    .computeIfAbsent(senderId, peerId -> new TreeMap<>())
                    .put(answer.shard(), answer);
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
            placement.forEach(this::sendProbes);
        }
    }

    /** Returns false for the messages that a node also sends while it loads. */
    static boolean isFromRunningNode(PeerMessage message) {
        return !STARTUP_POLL.equals(message) && !(message instanceof RaftMessage.Probe probe && probe.term() == 0);
    }

    void copyObservationsTo(PeerTable peers, ConsensusIntake consensus) {
        messageMillisByPeer.forEach(
                (peerId, messageMillis) -> peers.setSilenceMillis(peerId, clock.getAsLong() - messageMillis));
        startingPeerIds.forEach(peers::onStartupPoll);
        answersByPeerAndShard.forEach((peerId, answers) ->
                answers.values().forEach(answer -> consensus.onStartupAnswer(peerId, answer, getAgeMillis(answer))));
    }

    private void sendProbes(int shard, List<Integer> nodeIds) {
        for (int peerId : nodeIds) {
            if (messageMillisByPeer.containsKey(peerId) && !startingPeerIds.contains(peerId)) {
                network.send(
                        peerId, TrafficClass.CONTROL, new RaftMessage.Probe(shard, 0, nonceBase + clock.getAsLong()));
            }
        }
    }

    private long getAgeMillis(RaftMessage.ProbeReply answer) {
        return clock.getAsLong() - (answer.nonce() - nonceBase);
    }
}
