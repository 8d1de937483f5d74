package io.fencelog.server.net;

import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.TrafficClass;
import io.netty.channel.ChannelException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connection to one peer for one traffic class. Whichever side first has a message dials. If both dial at once, both
 * send on the connection that the lower node ID dialed, so that TCP acknowledgements share packets with replies.
 */
final class PeerLink {
    private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);
    private static final int MIN_BACKOFF_MILLIS = 10;
    private static final int MAX_BACKOFF_MILLIS = 250;
    private static final String IDLE_REASON = "the connection was idle";

    private final PeerTransport transport;
    private final Sockets sockets;
    private final int peerId;
    private final TrafficClass trafficClass;
    private @Nullable PeerConnection dialed;
    private @Nullable PeerConnection accepted;
    private int backoffMillis;
    private long nextDialMillis;

    /** Not reset by the Hello of another traffic class, which precedes the same refusal. */
    private long refusalEndMillis;

    /** Set if the peer did not admit the last dialed connection, possibly because it has missed a move of this node. */
    private boolean metadataOfferDue;

    private long idleMillis;
    private long flushIntervalNanos;
    private String lastLoggedFailure = "";

    PeerLink(PeerTransport transport, Sockets sockets, int peerId, TrafficClass trafficClass) {
        this.transport = transport;
        this.sockets = sockets;
        this.peerId = peerId;
        this.trafficClass = trafficClass;
    }

    int getPeerId() {
        return peerId;
    }

    TrafficClass getTrafficClass() {
        return trafficClass;
    }

    long getFlushIntervalNanos() {
        return flushIntervalNanos;
    }

    void setFlushIntervalNanos(long intervalNanos) {
        flushIntervalNanos = intervalNanos;
    }

    void send(PeerMessage message) {
        recordUse();
        PeerConnection connection = selectConnection();
        if (connection == null) {
            dialPeer();
            connection = dialed;
        }
        if (connection != null) {
            connection.send(message);
        }
    }

    long getOutboundBytes() {
        PeerConnection connection = selectConnection();
        return connection == null ? 0 : connection.getChannel().getOutboundBytes();
    }

    boolean isReceiving() {
        return hasPartialFrame(dialed) || hasPartialFrame(accepted);
    }

    void probeIdleConnections() {
        if (dialed != null) {
            dialed.probeIfIdle();
        }
        if (accepted != null) {
            accepted.probeIfIdle();
        }
    }

    void setAccepted(PeerConnection connection) {
        if (accepted != null) {
            accepted.close("the peer dialed again");
        }
        accepted = connection;
        recordUse();
    }

    void recordUse() {
        idleMillis = 0;
    }

    void addIdleTime(int elapsedMillis) {
        idleMillis += elapsedMillis;
    }

    long getIdleMillis() {
        return idleMillis;
    }

    void closeConnections() {
        if (dialed != null) {
            dialed.close(IDLE_REASON);
        }
        if (accepted != null) {
            accepted.close(IDLE_REASON);
        }
    }

    void resetBackoff() {
        backoffMillis = 0;
        nextDialMillis = 0;
        lastLoggedFailure = "";
    }

    void onClosed(PeerConnection connection, String reason) {
        if (connection == dialed) {
            dialed = null;
            metadataOfferDue = trafficClass == TrafficClass.CONTROL && connection.isUnanswered();
        } else if (connection == accepted) {
            accepted = null;
        }
        if (connection.isRefused()) {
            refusalEndMillis = TimeSource.SYSTEM.getMonotonicMillis() + MAX_BACKOFF_MILLIS;
        } else if (!connection.getChannel().isEstablished()) {
            onDialFailed(reason);
        } else if (!isUsable(dialed)
                && !isUsable(accepted)
                && !sockets.getLoop().isHalted()) {
            if (!transport.isIdleCloseExpected(peerId)) {
                LOG.info("lost the {} connection with node {}: {}", trafficClass, peerId, reason);
            }
            if (trafficClass != TrafficClass.BULK) {
                transport.getInput().onPeerDisconnected(peerId);
            }
        }
    }

    private @Nullable PeerConnection selectConnection() {
        boolean preferDialed = sockets.getNodeId() < peerId && isUsable(dialed);
        return isUsable(accepted) && !preferDialed ? accepted : dialed;
    }

    private void dialPeer() {
        if (TimeSource.SYSTEM.getMonotonicMillis() < Math.max(nextDialMillis, refusalEndMillis)) {
            return;
        }
        transport.getAdmission().findAddress(peerId).ifPresent(peer -> {
            PeerConnection connection = new PeerConnection(transport, sockets.getLoop(), this);
            try {
                sockets.dial(peer.host(), peer.peerPort(), trafficClass, connection);
                dialed = connection;
                PeerMessage offer = metadataOfferDue ? transport.getAdmission().createMetadataOffer() : null;
                if (offer != null) {
                    connection.send(offer);
                }
            } catch (ChannelException e) {
                onDialFailed(e.toString());
            }
        });
    }

    private void onDialFailed(String reason) {
        backoffMillis = Math.min(MAX_BACKOFF_MILLIS, Math.max(MIN_BACKOFF_MILLIS, 2 * backoffMillis));
        nextDialMillis = TimeSource.SYSTEM.getMonotonicMillis() + backoffMillis;
        if (!reason.equals(lastLoggedFailure)) {
            lastLoggedFailure = reason;
            LOG.info("cannot open the {} connection to node {}, retrying: {}", trafficClass, peerId, reason);
        }
    }

    private static boolean hasPartialFrame(@Nullable PeerConnection connection) {
        return connection != null && connection.hasPartialFrame();
    }

    private static boolean isUsable(@Nullable PeerConnection connection) {
        return connection != null && connection.isUsable();
    }
}
