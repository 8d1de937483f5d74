package io.fencelog.server.net;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.enrollment.PeerAdmission;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeIdentity;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.transport.MessageChannel;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CallerRole;
import io.fencelog.server.security.LimitedLogger;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One socket between two nodes, used in both directions.
 *
 * <p>TCP alone would keep a partitioned connection and retransmit with exponential backoff, which delays recovery long
 * after the partition heals. So a side that receives data and has none to send acknowledges it with a Ping, and a side
 * whose data stays unacknowledged resets the connection. Time is counted in checks, so a pause of this process does not
 * count against the peer.
 */
final class PeerConnection extends Connection {
    /** Has no effect but its acknowledgement, which a Ping does not get. */
    static final PeerMessage PROBE = new PeerMessage.Bundle(List.of());

    /** Part of the wire protocol: the dialer looks for this prefix, which an ID of the process follows. */
    static final String WAL_READ_REASON = "the node is reading its write-ahead log";

    /** A connection is probed after this fraction of the reset timeout without input. */
    private static final int PROBES_PER_TIMEOUT = 8;

    private static final LimitedLogger LOG = new LimitedLogger(LoggerFactory.getLogger(PeerConnection.class)::info);
    private static final Message.Ping ACKNOWLEDGEMENT = new Message.Ping();

    /** How long the refusal after a failed address check waits for the first message, which may hold a new address. */
    private static final int FIRST_MESSAGE_TIMEOUT_MILLIS = 2000;

    private final PeerTransport transport;
    private final RevocationExchange revocations;

    private final FlushPacer pacer;
    private final boolean dialed;

    /** Null on an accepted connection until it is admitted. */
    private @Nullable PeerLink link;

    private Message.@Nullable Hello remoteHello;
    private boolean admitted;
    private boolean awaitingAddressCheck;
    private @Nullable String addressRefusal;

    /** The first message, while it waits for the address check. */
    private @Nullable PeerMessage deferredMessage;

    private boolean messageReceived;
    private boolean refused;
    private boolean acknowledgementDue;
    private boolean awaitingInput;
    private int silentMillis;
    private long inputAgeMillis;
    private int fullMillis;

    PeerConnection(PeerTransport transport, NodeLoop loop, @Nullable PeerLink dialedLink) {
        super(loop);
        this.transport = transport;
        revocations = transport.getSockets().createRevocationExchange(this);
        pacer = new FlushPacer(loop, TimeSource.SYSTEM, this::scheduleFlush);
        link = dialedLink;
        dialed = dialedLink != null;
    }

    @Override
    void attach(Channel socket, @Nullable SslHandler tls, MessageChannel channel) {
        super.attach(socket, tls, channel);
        transport.addConnection(this);
        if (link == null) {
            checkLimit(transport.getOptions().connectionLimit());
        }
    }

    @Override
    boolean tryStartFlush() {
        return link == null
                || link.getFlushIntervalNanos() == 0
                || pacer.tryStartFlush(
                        link.getFlushIntervalNanos(), getChannel().getOutboundBytes());
    }

    boolean isUsable() {
        return admitted && !awaitingAddressCheck && getChannel().isOpen();
    }

    /** Returns whether either side refused the identity of the other. */
    boolean isRefused() {
        return refused;
    }

    /** Returns whether the peer completed the handshake and then sent nothing, as during its address check. */
    boolean isUnanswered() {
        return getChannel().isEstablished() && !messageReceived;
    }

    /** Drops the message if the outbound buffer is full; the protocol treats that as loss. */
    void send(PeerMessage message) {
        if (!isFull()) {
            revocations.sendNewEntries();
            write(message);
            acknowledgementDue = false;
            awaitingInput = true;
        }
    }

    boolean hasPartialFrame() {
        return isUsable() && getChannel().getInboundBytes() > 0;
    }

    /** Starts the reset timeout of an unused connection. Otherwise the broken connections to a peer time out one after another. */
    void probeIfIdle() {
        if (!awaitingInput
                && inputAgeMillis * PROBES_PER_TIMEOUT >= transport.getOptions().resetTimeoutMillis()
                && isUsable()) {
            send(PROBE);
        }
    }

    void checkLiveness(int elapsedMillis) {
        inputAgeMillis += elapsedMillis;
        if (acknowledgementDue) {
            acknowledgementDue = false;
            revocations.sendNewEntries();
            write(ACKNOWLEDGEMENT);
        }
        silentMillis = awaitingInput || !admitted ? silentMillis + elapsedMillis : 0;
        fullMillis = isFull() ? fullMillis + elapsedMillis : 0;
        int timeoutMillis = transport.getOptions().resetTimeoutMillis();
        if (addressRefusal != null && silentMillis > FIRST_MESSAGE_TIMEOUT_MILLIS) {
            refusePeer(addressRefusal);
        } else if (silentMillis > timeoutMillis) {
            close("no input for " + timeoutMillis + " ms");
        } else if (fullMillis > timeoutMillis) {
            close("outbound buffer full for " + timeoutMillis + " ms");
        }
    }

    @Override
    public void onHello(Message.Hello hello) {
        Caller caller = authenticateCaller();
        if (caller == null) {
            return;
        }
        String startupRefusal = transport.findStartupRefusal();
        if (caller.role() != CallerRole.NODE) {
            getChannel()
                    .reject(
                            ErrorCode.FORBIDDEN,
                            "the peer port requires role=node; identity=%s has role=%s"
                                    .formatted(caller.identity(), caller.role()));
        } else if (hello.nodeId() <= NodeInfo.NO_NODE) {
            getChannel().reject(ErrorCode.INVALID_REQUEST, "this is a peer port; connect to the node's clientPort");
        } else if (startupRefusal != null) {
            getChannel().reject(ErrorCode.UNAVAILABLE, startupRefusal);
        } else if (link != null && hello.nodeId() != link.getPeerId()) {
            close("expected nodeId=%d, found %d".formatted(link.getPeerId(), hello.nodeId()));
        } else {
            if (dialed) {
                transport.recordAnswer(hello);
            } else {
                // The socket may have been accepted before the storage was open.
                getChannel().updateIdentity(transport.getAdmission().getIdentity());
            }
            remoteHello = hello;
            checkAdmission();
        }
    }

    @Override
    public void onIdentityChanged(NodeIdentity identity) {
        remoteHello = Objects.requireNonNull(remoteHello).withIdentity(identity);
        checkAdmission();
    }

    @Override
    public void onRejected(ErrorCode code, String reason) {
        if (code == ErrorCode.FORBIDDEN) {
            recordRefusal(reason);
        } else if (link != null && code == ErrorCode.UNAVAILABLE && reason.startsWith(WAL_READ_REASON)) {
            transport.recordWalReadReport(link.getPeerId(), reason);
        }
    }

    /** Applies the current decision of {@link PeerAdmission}. All but the first message stay unread while an address check runs. */
    void checkAdmission() {
        Message.Hello hello = remoteHello;
        if (hello == null || hello.addressCheck() || !getChannel().isOpen()) {
            return;
        }
        PeerAdmission admission = transport.getAdmission();
        String refusal = admission.findRefusal(hello);
        if (refusal != null) {
            refusePeer(refusal);
        } else if (!admission.requiresAddressCheck(hello)) {
            admitPeer(hello);
        } else if (!awaitingAddressCheck) {
            awaitingAddressCheck = true;
            if (admitted) {
                getChannel().pauseReading();
            }
            transport.checkAddress(hello.nodeId(), hello.trafficClass(), cause -> {
                if (awaitingAddressCheck && getChannel().isOpen()) {
                    addressRefusal = admission.describeFailedAddressCheck(hello.nodeId(), cause);
                    if (admitted || deferredMessage != null) {
                        refusePeer(addressRefusal);
                    }
                }
            });
        }
    }

    @Override
    public void onMessage(Message message) {
        messageReceived = true;
        if (!(message instanceof PeerMessage peerMessage)) {
            if (admitted
                    && transport
                            .getAdmission()
                            .isMember(Objects.requireNonNull(link).getPeerId())) {
                takeRevocations(link);
            }
            return;
        }
        if (message instanceof PeerMessage.Revocations received) {
            revocations.receiveEntries(received);
        } else if (message instanceof PeerMessage.RevocationFetch) {
            revocations.answerFetch();
        } else if (admitted && PROBE.equals(message)) {
            acknowledgementDue = true;
        } else if (admitted) {
            acknowledgementDue = true;
            Objects.requireNonNull(link).recordUse();
            PeerMessage accepted = transport.getAdmission().filterMessage(link.getPeerId(), peerMessage);
            if (accepted != null) {
                deliverMessage(link, accepted);
            }
        } else if (awaitingAddressCheck) {
            deferFirstMessage(peerMessage);
        }
    }

    private void deliverMessage(PeerLink source, PeerMessage message) {
        boolean enablesCalls =
                message instanceof Message.Topology && transport.getSockets().awaitsFirstRevocations();
        if (enablesCalls || transport.getAdmission().isMember(source.getPeerId())) {
            takeRevocations(source);
        }
        // The node polls again for metadata that is dropped here.
        if (!enablesCalls || revocations.isComplete()) {
            transport.getInput().onPeerMessage(source.getPeerId(), message);
        }
    }

    private void takeRevocations(PeerLink source) {
        revocations.applyReceivedEntries();
        transport.recordRevocations(source.getPeerId(), revocations);
        if (source.getTrafficClass() == TrafficClass.CONTROL) {
            revocations.fetchMissingEntries();
        }
    }

    /** This node may have missed a move of the sender, whose next connection then passes the address check. */
    private void deferFirstMessage(PeerMessage message) {
        deferredMessage = message;
        getChannel().pauseReading();
        if (message instanceof Message.Topology offer
                && transport.getAdmission().isContinuedBy(offer.metadata())) {
            transport
                    .getInput()
                    .onPeerMessage(Objects.requireNonNull(remoteHello).nodeId(), offer);
        }
        if (addressRefusal != null) {
            refusePeer(addressRefusal);
        }
    }

    @Override
    public void onReadComplete() {
        awaitingInput = false;
        silentMillis = 0;
        inputAgeMillis = 0;
        // Part of a frame is progress too: on a slow link, a large frame takes longer than the timeout.
        acknowledgementDue |= hasPartialFrame();
    }

    @Override
    public void onClosed(String reason) {
        transport.removeConnection(this);
        if (link != null) {
            link.onClosed(this, reason);
        } else if (remoteHello == null ? !reason.startsWith(WAL_READ_REASON) : !remoteHello.addressCheck()) {
            LOG.logLine("refused a peer connection from " + getSocket().remoteAddress() + ": " + reason);
        }
    }

    private void admitPeer(Message.Hello hello) {
        transport.getAdmission().recordAdmission(hello);
        if (!admitted) {
            admitted = true;
            if (link == null) {
                link = transport.getLink(hello.nodeId(), hello.trafficClass());
                link.setAccepted(this);
            }
            transport.onPeerReachable(hello.nodeId());
        }
        if (awaitingAddressCheck) {
            awaitingAddressCheck = false;
            addressRefusal = null;
            PeerMessage first = deferredMessage;
            deferredMessage = null;
            if (first != null) {
                onMessage(first);
            }
            getChannel().resumeReading();
        }
    }

    private void refusePeer(String reason) {
        addressRefusal = null;
        recordRefusal(reason);
        getChannel().reject(ErrorCode.FORBIDDEN, reason);
    }

    private void recordRefusal(String reason) {
        refused = true;
        if (dialed) {
            transport.getAdmission().recordRefusal(Objects.requireNonNull(link).getPeerId(), reason);
        }
    }

    private boolean isFull() {
        PeerTransport.Options options = transport.getOptions();
        return getChannel().getOutboundBytes()
                >= (getChannel().isEstablished() ? options.maxBufferBytes() : options.getCongestionBytes());
    }
}
