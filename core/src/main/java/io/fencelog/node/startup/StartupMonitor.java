package io.fencelog.node.startup;

import io.fencelog.node.core.Interval;
import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.enrollment.MetadataSync;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.raft.PeerProbes;
import io.fencelog.replica.core.PeerNetwork;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Runs the {@link PeerProbes} of a node's replicas while it loads them, so that recovery has the answers, or has waited for them, when
 * the load ends. It belongs to the event loop, and shares no state with the {@code Node} under construction.
 */
public final class StartupMonitor {
    public static final int TICK_MILLIS = 20;

    private final PeerNetwork network;
    private final LoopClock clock;
    private final StartupDonor donor;
    private final ClusterMetadata metadata;
    private final Interval pollInterval = new Interval(100);
    private final Set<Integer> peerIds = new TreeSet<>();
    private final SortedMap<Integer, Shard> shards = new TreeMap<>();

    private record Shard(List<Integer> peerIds, PeerProbes probes) {}

    /** Must precede the construction of the {@code Node}, because it reads the stored metadata. */
    public StartupMonitor(int nodeId, ClusterMetadata seedMetadata, NodeEnvironment environment) {
        network = environment.network();
        clock = new LoopClock(environment.time());
        donor = new StartupDonor(environment);
        metadata = MetadataStore.loadMetadata(environment.storage(), seedMetadata);
        long nonceBase = environment.random().nextLong();
        metadata.placement().forEach((shard, nodeIds) -> {
            if (nodeIds.contains(nodeId)) {
                List<Integer> otherIds =
                        nodeIds.stream().filter(peerId -> peerId != nodeId).toList();
                peerIds.addAll(otherIds);
                shards.put(shard, new Shard(otherIds, new PeerProbes(shard, nonceBase, clock)));
            }
        });
        if (environment.storage().hasDiscardedFrame()) {
            shards.values().forEach(shard -> shard.probes().markOwnLogSuspect());
        }
    }

    /** Returns the metadata with which the node starts. The network must have its addresses before the first {@link #tick}. */
    public ClusterMetadata getMetadata() {
        return metadata;
    }

    /** Notes that the sender is loading or running. Any message but those of a recovery is lost, which peers tolerate. */
    public void onPeerMessage(int senderId, PeerMessage message) {
        if (MetadataSync.STARTUP_POLL.equals(message)) {
            shards.values().forEach(shard -> shard.probes().onPeerLoading(senderId));
        } else if (message instanceof PeerMessage.Heartbeat) {
            shards.values().forEach(shard -> shard.probes().onPeerLoaded(senderId));
        } else if (message instanceof RaftMessage.Probe probe) {
            donor.onProbe(senderId, probe);
        } else if (message instanceof RaftMessage.LogFetch fetch) {
            donor.onLogFetch(senderId, fetch);
        } else if (message instanceof CatchUpMessage.DigestFetch fetch) {
            donor.onDigestFetch(senderId, fetch);
        } else if (message instanceof RaftMessage.ProbeReply answer) {
            Shard shard = shards.get(answer.shard());
            if (shard != null) {
                shard.probes().onAnswer(senderId, answer);
            }
        }
    }

    /** Called every {@link #TICK_MILLIS}. */
    public void tick() {
        clock.advance();
        if (pollInterval.tryRestart(clock.getAsLong())) {
            for (int peerId : peerIds) {
                network.send(peerId, TrafficClass.CONTROL, MetadataSync.STARTUP_POLL);
                // Opens this connection too, so that the copy of a peer's log does not wait for a handshake.
                network.send(peerId, TrafficClass.REPLICATION, MetadataSync.STARTUP_POLL);
            }
            shards.values().forEach(this::sendProbes);
        }
    }

    /** Returns false for the messages that a node also sends while it loads. */
    public static boolean isFromRunningNode(PeerMessage message) {
        return !MetadataSync.STARTUP_POLL.equals(message)
                && !(message instanceof RaftMessage.Probe probe && probe.term() == 0)
                && !(message instanceof RaftMessage.ProbeReply answer && answer.isSenderLoading())
                && !(message instanceof RaftMessage.LogChunk)
                && !(message instanceof CatchUpMessage.DigestReply);
    }

    /** Passes the number and the probes of each shard to {@code consumer}. */
    public void forEachProbes(BiConsumer<Integer, PeerProbes> consumer) {
        shards.forEach((number, shard) -> consumer.accept(number, shard.probes()));
    }

    /** Term 0 changes no peer's term, and tells the peer that this node is still loading. */
    private void sendProbes(Shard shard) {
        List<Integer> loadedIds = shard.peerIds().stream()
                .filter(peerId -> !shard.probes().isLoading(peerId))
                .toList();
        shard.probes().sendProbes(loadedIds, 0, (peerId, probe) -> network.send(peerId, TrafficClass.CONTROL, probe));
    }
}
