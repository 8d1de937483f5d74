package io.fencelog.server.net;

import io.fencelog.node.enrollment.PeerAdmission;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeIdentity;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.WireVersion;
import io.fencelog.protocol.transport.MessageChannel;
import io.fencelog.replica.core.PeerNetwork;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sockets between one node and its peers, opened on demand and closed once a peer is no longer used. */
public final class PeerTransport implements PeerNetwork {
    private static final Logger LOG = LoggerFactory.getLogger(PeerTransport.class);
    private static final String PORT_NAME = "peerPort";
    private static final int CHECK_INTERVAL_MILLIS = 100;
    private static final int OWN_ADDRESS_RETRY_MILLIS = 1000;
    private static final int IDLE_CHECK_INTERVAL_MILLIS = 1000;

    /** Covers the longest backoff between two dials, and the peer's start of its own connections. */
    private static final int WAL_READ_REPORT_TIMEOUT_MILLIS = 2000;

    /** A longer read of the WAL counts as a hung disk, for which no peer waits. */
    private static final int MAX_WAL_READ_MILLIS = 60_000;

    private final long startMillis = TimeSource.SYSTEM.getMonotonicMillis();
    private final Map<Integer, Long> walReadReportMillisByNode = new HashMap<>();
    private final String walReadReason = PeerConnection.WAL_READ_REASON + ", in start="
            + Long.toHexString(ThreadLocalRandom.current().nextLong());

    /** The latest report of each peer since it was last admitted. */
    private final Map<Integer, String> walReadReasonsByNode = new HashMap<>();

    private final Sockets sockets;
    private final NodeInput input;
    private final Options options;

    private final Int2ObjectHashMap<Map<TrafficClass, PeerLink>> links = new Int2ObjectHashMap<>();
    private final Set<PeerConnection> connections = new LinkedHashSet<>();

    private @Nullable PeerAdmission admission;
    private boolean isStarting;

    public PeerTransport(Sockets sockets, NodeInput input, Options options) {
        this.sockets = sockets;
        this.input = input;
        this.options = options;
    }

    /** Binds the peer port and returns its address. Blocks, so it is called from another thread. */
    public InetSocketAddress listen(InetSocketAddress address) throws IOException {
        NodeLoop loop = sockets.getLoop();

        loop.scheduleGuarded(
                () -> connections.forEach(connection -> connection.checkLiveness(CHECK_INTERVAL_MILLIS)),
                CHECK_INTERVAL_MILLIS);
        loop.scheduleGuarded(this::probeAwaitedPeers, CHECK_INTERVAL_MILLIS);
        loop.scheduleGuarded(this::closeIdleConnections, IDLE_CHECK_INTERVAL_MILLIS);
        return sockets.listen(
                PORT_NAME,
                loop.getIoThreads()::selectPeerThread,
                address,
                WireVersion.MIN_PEER,
                MessageChannel.MAX_FRAME_BYTES,
                () -> new PeerConnection(this, loop, null));
    }

    /** Rejects each connection until {@link #startAccepting}, in a way that tells the peer that this node is not down. */
    public void startReportingWalRead() {
        isStarting = true;
        sockets.startAccepting(PORT_NAME);
    }

    /** Precedes every other call on the event loop, except {@link #startReportingWalRead}. */
    public void setAdmission(PeerAdmission peerAdmission) {
        admission = peerAdmission;
        sockets.setIdentitySource(peerAdmission::getIdentity);
        updateRevocationBarrier();
    }

    /** Starts to accept peers ahead of clients. */
    public void startAccepting() {
        isStarting = false;
        sockets.startAccepting(PORT_NAME);
        checkOwnAddress();
    }

    /** Adopts the addresses and the identity in {@code metadata}, and closes the connections that they rule out. */
    public void updateMetadata(ClusterMetadata metadata) {
        long previousInstanceId = getAdmission().getIdentity().cluster().instanceId();
        getAdmission().updateMetadata(metadata);
        NodeIdentity identity = getAdmission().getIdentity();
        if (identity.cluster().instanceId() != previousInstanceId) {
            for (PeerConnection connection : connections) {
                connection.getChannel().updateIdentity(identity);
                connection.scheduleFlush();
            }
        }
        checkConnections();
        updateRevocationBarrier();
    }

    @Override
    public void send(int nodeId, TrafficClass trafficClass, PeerMessage message) {
        if (message instanceof Message.Call
                && sockets.usesTls()
                && sockets.getRevocationBarrier().blocksForwarding(nodeId)) {
            // As for any unreachable peer, the call times out. The barrier's probes dial the peer.
            return;
        }
        getLink(nodeId, trafficClass).send(message);
        if (trafficClass == TrafficClass.CONTROL) {
            getLinks(nodeId).values().forEach(PeerLink::probeIdleConnections);
        }
    }

    @Override
    public boolean isCongested(int nodeId, TrafficClass trafficClass) {
        return getLink(nodeId, trafficClass).getOutboundBytes() >= options.getCongestionBytes();
    }

    @Override
    public boolean isReceiving(int nodeId, TrafficClass trafficClass) {
        return getLink(nodeId, trafficClass).isReceiving();
    }

    @Override
    public void setBaseRoundTripMillis(int nodeId, double roundTripMillis) {
        getLink(nodeId, TrafficClass.REPLICATION)
                .setFlushIntervalNanos(FlushPacer.selectIntervalNanos(roundTripMillis));
    }

    @Override
    public boolean isReadingWal(int nodeId) {
        Long reportMillis = walReadReportMillisByNode.get(nodeId);
        return reportMillis != null
                && TimeSource.SYSTEM.getMonotonicMillis() - reportMillis < WAL_READ_REPORT_TIMEOUT_MILLIS;
    }

    @Override
    public boolean isPolling() {
        return sockets.getLoop().isPolling();
    }

    @Override
    public boolean usesTls() {
        return sockets.usesTls();
    }

    /** Another reason means that the peer was restarted during its read. It is still awaited, because it may hold a write that an old disk has lost. */
    void recordWalReadReport(int nodeId, String reason) {
        walReadReportMillisByNode.put(nodeId, TimeSource.SYSTEM.getMonotonicMillis());
        String previousReason = walReadReasonsByNode.put(nodeId, reason);
        if (previousReason != null && !previousReason.equals(reason)) {
            LOG.warn(
                    "node {} was restarted before it had read its write-ahead log; a bare majority waits for each such start, so stop that node if it cannot be repaired",
                    nodeId);
        }
    }

    /** Returns why this node cannot handle a message yet, or null. */
    @Nullable
    String findStartupRefusal() {
        if (!isStarting) {
            return null;
        }
        return TimeSource.SYSTEM.getMonotonicMillis() - startMillis < MAX_WAL_READ_MILLIS
                ? walReadReason
                : "the node has not read its write-ahead log within " + MAX_WAL_READ_MILLIS + " ms";
    }

    Sockets getSockets() {
        return sockets;
    }

    NodeInput getInput() {
        return input;
    }

    Options getOptions() {
        return options;
    }

    PeerAdmission getAdmission() {
        return Objects.requireNonNull(admission);
    }

    /** Handles the Hello of a process that this node reached at a registered address. */
    void recordAnswer(Message.Hello answer) {
        if (getAdmission().recordAnswer(answer)) {
            checkConnections();
        }
    }

    void checkAddress(int nodeId, TrafficClass trafficClass, Consumer<String> onFinished) {
        AddressCheck.start(this, sockets, getAdmission().findAddress(nodeId).orElseThrow(), trafficClass, onFinished);
    }

    PeerLink getLink(int nodeId, TrafficClass trafficClass) {
        return Objects.requireNonNull(getLinks(nodeId).get(trafficClass));
    }

    /** One connection that succeeds ends the backoff of the other traffic classes. */
    void onPeerReachable(int nodeId) {
        walReadReasonsByNode.remove(nodeId);
        getLinks(nodeId).values().forEach(PeerLink::resetBackoff);
    }

    void addConnection(PeerConnection connection) {
        connections.add(connection);
    }

    void removeConnection(PeerConnection connection) {
        connections.remove(connection);
    }

    /** Returns whether either side may have closed the connections with {@code nodeId} because they were unused. */
    boolean isIdleCloseExpected(int nodeId) {
        return getIdleMillis(getLinks(nodeId)) >= options.idleTimeoutMillis() - 2L * IDLE_CHECK_INTERVAL_MILLIS;
    }

    void recordRevocations(int peerId, RevocationExchange exchange) {
        if (sockets.usesTls() && sockets.getRevocationBarrier().recordExchange(peerId, exchange)) {
            updateRevocationBarrier();
        }
    }

    /** A peer that shares no shard with this node sends nothing by itself. Its revocations precede the acknowledgement. */
    private void probeAwaitedPeers() {
        if (!isStarting) {
            updateRevocationBarrier()
                    .forEach(peerId -> getLink(peerId, TrafficClass.CONTROL).send(PeerConnection.PROBE));
        }
    }

    /** Returns the members whose revocations the barrier awaits. */
    private List<Integer> updateRevocationBarrier() {
        RevocationBarrier barrier = sockets.getRevocationBarrier();
        if (!sockets.usesTls() || barrier.isOpen() || admission == null || sockets.awaitsFirstRevocations()) {
            return List.of();
        }
        return barrier.findAwaitedPeers(admission.listOtherMembers());
    }

    private void checkConnections() {
        List.copyOf(connections).forEach(PeerConnection::checkAdmission);
    }

    private void checkOwnAddress() {
        NodeLoop loop = sockets.getLoop();
        checkAddress(sockets.getNodeId(), TrafficClass.CONTROL, cause -> {
            if (!getAdmission().isOwnAddressVerified() && !loop.isHalted()) {
                loop.schedule(
                        () -> loop.runGuarded(this::checkOwnAddress), OWN_ADDRESS_RETRY_MILLIS, TimeUnit.MILLISECONDS);
            }
        });
    }

    /** Heartbeats keep every connection between the replicas of a shard open, so a failover waits for no handshake. */
    private void closeIdleConnections() {
        for (Map<TrafficClass, PeerLink> peerLinks : List.copyOf(links.values())) {
            peerLinks.values().forEach(link -> link.addIdleTime(IDLE_CHECK_INTERVAL_MILLIS));
            if (getIdleMillis(peerLinks) >= options.idleTimeoutMillis()) {
                peerLinks.values().forEach(PeerLink::closeConnections);
            }
        }
    }

    private static long getIdleMillis(Map<TrafficClass, PeerLink> peerLinks) {
        return peerLinks.values().stream()
                .mapToLong(PeerLink::getIdleMillis)
                .min()
                .orElseThrow();
    }

    private Map<TrafficClass, PeerLink> getLinks(int nodeId) {
        Map<TrafficClass, PeerLink> peerLinks = links.get(nodeId);
        if (peerLinks == null) {
            peerLinks = new EnumMap<>(TrafficClass.class);
            for (TrafficClass trafficClass : TrafficClass.values()) {
                peerLinks.put(trafficClass, new PeerLink(this, sockets, nodeId, trafficClass));
            }
            links.put(nodeId, peerLinks);
        }
        return peerLinks;
    }

    /**
     * The limits of peer connections.
     *
     * @param maxBufferBytes the unsent bytes of one connection above which messages are dropped
     * @param resetTimeoutMillis how long a connection may stay silent, full or without a Hello
     * @param idleTimeoutMillis the time without a message to or from a peer after which its connections are closed
     */
    public record Options(
            ConnectionLimit connectionLimit, long maxBufferBytes, int resetTimeoutMillis, int idleTimeoutMillis) {
        /** Senders stop well below the limit, so that the messages which ignore congestion are not dropped. */
        long getCongestionBytes() {
            return maxBufferBytes / 4;
        }
    }
}
