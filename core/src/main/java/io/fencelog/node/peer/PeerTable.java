package io.fencelog.node.peer;

import io.fencelog.protocol.Health;
import io.fencelog.protocol.LoadReport;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.raft.Peers;
import io.fencelog.replica.core.PeerNetwork;
import io.fencelog.replica.core.Tuning;
import io.fencelog.storage.ReserveLevel;
import java.util.Collection;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Detects failures per pair of nodes, and keeps the last heartbeat of each peer. */
public final class PeerTable implements Peers {
    /** A longer gap between heartbeats was an outage, which says nothing about scheduling delay. */
    private static final long MAX_LEARNED_GAP_MILLIS = 400;

    private static final double GAP_DECAY_PER_HEARTBEAT = 0.99;

    private final Tuning tuning;
    private final PeerNetwork network;
    private final BundleSender bundles;
    private final LongSupplier clock;
    private final DiskPositions positions;
    private final Int2ObjectHashMap<Peer> peers = new Int2ObjectHashMap<>();
    private final StallHistory stalls = new StallHistory();
    private long iteration = 1;
    private long tickMillis;
    private List<Peer> monitoredPeers = List.of();

    private static final class Peer {

        final TrafficMeter traffic = new TrafficMeter();
        final RoundTripMeter roundTrips = new RoundTripMeter();
        PeerMessage.@Nullable Heartbeat heartbeat;
        boolean connected;
        boolean isOutOfSpace;
        long messageMillis;
        long heartbeatMillis;
        long replicationIteration;
        long roundTripMillis;
        /** When a heartbeat of this peer last echoed one of this node's, and so measured {@link #roundTripMillis}. */
        long echoMillis;
        /** From when leaders may return to this peer. */
        long returnMillis;
        /** A decaying maximum of the gaps between heartbeats, which raises the timeout on a busy machine. */
        double gapMillis;

        Health getLastHealth() {
            return heartbeat == null ? Health.STARTING : heartbeat.health();
        }
    }

    public PeerTable(Tuning tuning, PeerNetwork network, LongSupplier clock, DiskPositions positions) {
        this.tuning = tuning;
        this.network = network;
        this.clock = clock;
        this.positions = positions;
        bundles = new BundleSender(network, tuning.chunkBytes());
    }

    /** Sets the peers that share a shard with this node. Only they always send heartbeats, so only their silence is a stall. */
    public void setMonitoredPeers(Collection<Integer> peerIds) {
        monitoredPeers = peerIds.stream().map(this::getPeer).toList();
    }

    /** Precedes the ticks of the replicas. */
    public void tick(Health ownHealth) {
        long stepMillis = clock.getAsLong() - tickMillis;
        tickMillis = clock.getAsLong();
        stalls.expireStalls(tickMillis);
        for (Peer peer : monitoredPeers) {
            long stallMillis = peer.traffic.tick(stepMillis);
            // The stalls of a less healthy peer say nothing about other nodes.
            if (stallMillis <= MAX_LEARNED_GAP_MILLIS && peer.getLastHealth().compareTo(ownHealth) >= 0) {
                stalls.addStall(stallMillis);
            }
        }
    }

    public void onMessage(int nodeId) {
        Peer peer = getPeer(nodeId);
        peer.traffic.onMessage();
        if (!peer.connected || clock.getAsLong() - peer.messageMillis > MAX_LEARNED_GAP_MILLIS) {
            // After a partition, TCP backoff restores a node's connections one by one. Until then, it would lead
            // without reaching some followers and clients.
            peer.returnMillis = clock.getAsLong() + tuning.warmUpMillis();
        }
        peer.connected = true;
        peer.messageMillis = clock.getAsLong();
    }

    /** Returns the shards that the last heartbeat of {@code nodeId} listed, however old it is. */
    public List<ShardLeader> getAnnouncedLeaders(int nodeId) {
        PeerMessage.Heartbeat heartbeat = getPeer(nodeId).heartbeat;
        return heartbeat == null ? List.of() : heartbeat.leaders();
    }

    public void onHeartbeat(int nodeId, PeerMessage.Heartbeat heartbeat) {
        Peer peer = getPeer(nodeId);
        long gapMillis = clock.getAsLong() - peer.heartbeatMillis;
        if (peer.heartbeat != null && gapMillis <= MAX_LEARNED_GAP_MILLIS) {
            peer.gapMillis = Math.max((double) gapMillis, peer.gapMillis * GAP_DECAY_PER_HEARTBEAT);
        }
        if (peer.getLastHealth() != Health.NORMAL || heartbeat.load().requestedShard() != LoadReport.ANY_SHARD) {
            peer.returnMillis = Math.max(peer.returnMillis, clock.getAsLong());
        }
        // The distance between these levels holds the backlog that leaders send at once when they resume.
        ReserveLevel level = peer.isOutOfSpace ? ReserveLevel.FENCES : ReserveLevel.TRIM_PREREQUISITES;
        peer.isOutOfSpace = (heartbeat.refusedGrowthMask() & DiskLimit.getMask(level)) != 0;
        peer.heartbeat = heartbeat;
        peer.heartbeatMillis = clock.getAsLong();
        if (heartbeat.timing().echoMicros() > 0) {
            peer.echoMillis = peer.heartbeatMillis;
        }
        positions.observePeer(nodeId, heartbeat.diskPosition());
    }

    /** A connection is reset after four quorum timeouts without an answer, so a longer sample includes a pause. */
    public void setRoundTripMillis(int nodeId, long roundTripMillis) {
        getPeer(nodeId).roundTripMillis = Math.min(roundTripMillis, 4L * tuning.quorumTimeoutMillis());
        getPeer(nodeId).roundTrips.addSample(roundTripMillis);
        network.setBaseRoundTripMillis(nodeId, getPeer(nodeId).roundTrips.getBaseMillis());
    }

    /** Returns the mean round trip within which a majority answers, delays of the event loops included. */
    public double getMeanRoundTripMillis() {
        return selectMajorityValue(RoundTripMeter::getMeanMillis);
    }

    /** Returns the shortest recent round trip within which a majority answers, which is mostly distance. */
    public double getMinRoundTripMillis() {
        return selectMajorityValue(RoundTripMeter::getMinMillis);
    }

    /** As {@link #getMinRoundTripMillis}, over about a minute. */
    public double getBaseRoundTripMillis() {
        return selectMajorityValue(RoundTripMeter::getBaseMillis);
    }

    private double selectMajorityValue(ToDoubleFunction<RoundTripMeter> getter) {
        double[] values = monitoredPeers.stream()
                .filter(this::isAlive)
                .mapToDouble(peer -> getter.applyAsDouble(peer.roundTrips))
                .sorted()
                .toArray();
        return values.length == 0 ? 0 : values[Math.min(values.length - 1, (monitoredPeers.size() - 1) / 2)];
    }

    public void onDisconnected(int nodeId) {
        getPeer(nodeId).connected = false;
        getPeer(nodeId).traffic.onDisconnected();
    }

    /** Returns the last heartbeat of {@code nodeId}, or null unless the peer is alive. */
    public PeerMessage.@Nullable Heartbeat getHeartbeat(int nodeId) {
        return isAlive(nodeId) ? getPeer(nodeId).heartbeat : null;
    }

    /** Returns whether this loop iteration has queued a replication message for {@code nodeId}. */
    public boolean hasOpenFrame(int nodeId) {
        Peer peer = peers.get(nodeId);
        return peer != null && peer.replicationIteration == iteration;
    }

    /** Sends the bundles of this loop iteration. */
    public void endIteration() {
        bundles.sendBundles();
        iteration++;
    }

    /** Returns for how long leaders have been allowed to return to {@code nodeId}; negative while they are not. */
    public long getEligibleMillis(int nodeId) {
        return getHealth(nodeId) == Health.NORMAL ? clock.getAsLong() - getPeer(nodeId).returnMillis : -1;
    }

    /** Returns the health that {@code nodeId} announces, or the worst one unless the peer is alive. */
    public Health getHealth(int nodeId) {
        return isAlive(nodeId) ? getPeer(nodeId).getLastHealth() : Health.STARTING;
    }

    /** Returns the last load that {@code nodeId} has reported, however old it is. */
    public LoadReport getLoad(int nodeId) {
        PeerMessage.Heartbeat heartbeat = getPeer(nodeId).heartbeat;
        return heartbeat == null ? LoadReport.IDLE : heartbeat.load();
    }

    /**
     * As {@link #isAlive(int)}, but traffic does not shorten the timeout. A leader that needs a stalled peer for its majority gains nothing by
     * giving up its shards early, because every other leader would need that peer too.
     */
    public boolean isInContact(int nodeId) {
        Peer peer = getPeer(nodeId);
        return isAlive(peer) || (peer.connected && getSilenceMillis(nodeId) <= tuning.failureTimeoutMillis());
    }

    public boolean isMajorityAlive(Membership membership, int localNodeId) {
        return membership.isQuorum(voterId -> voterId == localNodeId || isInContact(voterId));
    }

    @Override
    public void send(int nodeId, RaftMessage message) {
        boolean replication = message instanceof RaftMessage.Row || message instanceof RaftMessage.SnapshotRequired;
        if (replication) {
            getPeer(nodeId).replicationIteration = iteration;
        }
        if (message instanceof RaftMessage.VoteRequest request
                && !request.preVote()
                && getRoundTripMillis(nodeId) >= tuning.heartbeatMillis()) {
            // This copy opens the replication connection during the election, so that the term fence needs no slow
            // handshake.
            network.send(nodeId, TrafficClass.REPLICATION, message);
        }
        if (message instanceof RaftMessage.Row row) {
            bundles.addRow(nodeId, row);
        } else if (message instanceof RaftMessage.LogChunk chunk) {
            network.send(nodeId, RaftMessage.LogFetch.getAnswerClass(chunk.nonce()), message);
        } else {
            network.send(nodeId, replication ? TrafficClass.REPLICATION : TrafficClass.CONTROL, message);
        }
    }

    @Override
    public boolean isCongested(int nodeId) {
        return network.isCongested(nodeId, TrafficClass.REPLICATION);
    }

    @Override
    public boolean isConnectionCongested(int nodeId, TrafficClass trafficClass) {
        return network.isCongested(nodeId, trafficClass);
    }

    @Override
    public boolean isConnectionReceiving(int nodeId, TrafficClass trafficClass) {
        return network.isReceiving(nodeId, trafficClass);
    }

    @Override
    public long getSilenceMillis(int nodeId) {
        return clock.getAsLong() - getPeer(nodeId).messageMillis;
    }

    @Override
    public long getFailureTimeoutMillis(int nodeId) {
        return getFailureTimeoutMillis(getPeer(nodeId));
    }

    private long getFailureTimeoutMillis(Peer peer) {
        long learnedMillis = Math.min(2 * stalls.getMaxStallMillis(), tuning.quorumTimeoutMillis());
        long trafficTimeoutMillis = Math.max(learnedMillis, tuning.getMinTrafficTimeoutMillis());
        if (peer.traffic.getInterruptionMillis() >= trafficTimeoutMillis && peer.getLastHealth() == Health.NORMAL) {
            return trafficTimeoutMillis;
        }
        return Math.max(Math.max(learnedMillis, tuning.failureTimeoutMillis()), (long) (2 * peer.gapMillis));
    }

    @Override
    public long getRoundTripMillis(int nodeId) {
        Peer peer = getPeer(nodeId);
        // A link that works echoes heartbeats continuously, however long its round trip is.
        long maxAgeMillis = Math.max(peer.roundTripMillis, tuning.quorumTimeoutMillis());
        return clock.getAsLong() - peer.echoMillis <= maxAgeMillis
                ? peer.roundTripMillis
                : Math.min(peer.roundTripMillis, tuning.quorumTimeoutMillis() / 2);
    }

    @Override
    public double getMinRoundTripMillis(int nodeId) {
        return getPeer(nodeId).roundTrips.getMinMillis();
    }

    @Override
    public double getBaseRoundTripMillis(int nodeId) {
        return getPeer(nodeId).roundTrips.getBaseMillis();
    }

    @Override
    public long getObservedDiskPosition(int nodeId) {
        return positions.getPeerPosition(nodeId);
    }

    @Override
    public boolean isAlive(int nodeId) {
        return isAlive(getPeer(nodeId));
    }

    private boolean isAlive(Peer peer) {
        return peer.connected && clock.getAsLong() - peer.messageMillis <= getFailureTimeoutMillis(peer);
    }

    @Override
    public boolean isOutOfSpace(int nodeId) {
        return getPeer(nodeId).isOutOfSpace;
    }

    @Override
    public boolean isReadingWal(int nodeId) {
        return network.isReadingWal(nodeId);
    }

    private Peer getPeer(int nodeId) {
        Peer peer = peers.get(nodeId);
        if (peer == null) {
            peer = new Peer();
            peer.messageMillis = clock.getAsLong();
            peers.put(nodeId, peer);
        }
        return peer;
    }
}
