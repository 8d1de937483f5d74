package io.fencelog.server.net;

import static io.fencelog.server.net.TestNode.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.enrollment.PeerAdmission;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeIdentity;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.server.config.Endpoints;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CallerRole;
import io.fencelog.server.security.CertificateAuthority;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Node 2 has many revocations, and dials node 1, which started on an empty directory. */
@Timeout(60)
class RevocationExchangeTest {
    private static final int ENTRY_COUNT = 20_000;
    private static final String HOST = TestNode.ANY_PORT.getAddress().getHostAddress();
    private static final PeerMessage POLL = new PeerMessage.TopologyPoll(1);
    private static final Caller CALLER = new Caller("engine", CallerRole.CLIENT);

    /** Node 2's address until a test configures the receiver. */
    private final Socket unreachablePeer = new Socket();

    private TlsContexts receiverTls;
    private TlsContexts senderTls;
    private TestNode receiver;
    private TestNode sender;

    @BeforeEach
    void startNodes(@TempDir Path directory) throws IOException {
        CertificateAuthority authority = CertificateAuthority.create(directory, "test-ca", Duration.ofDays(1));
        receiverTls = issueContexts(authority, "node-1");
        senderTls = issueContexts(authority, "node-2");
        senderTls.getRevocations().addEntries(createEntries("issuer"));
        sender = new TestNode(2, senderTls);
        unreachablePeer.bind(TestNode.ANY_PORT);
        NodeConfig peer =
                NodeConfig.of(2, new Endpoints(HOST, 1, 2, unreachablePeer.getLocalPort()), Path.of("unused-2"));
        receiver = new TestNode(
                1,
                receiverTls,
                TestNode.TIMEOUT_SECONDS * 1000,
                config -> config.withNodes(List.of(config.nodes().get(0), peer)));
        sender.runOnLoop(() -> sender.peers.updateMetadata(createMetadata(2, sender)));
    }

    @AfterEach
    void stopNodes() throws IOException {
        unreachablePeer.close();
        sender.close();
        receiver.close();
    }

    @Test
    void largeSetDelaysNoMessage() throws Exception {
        configureReceiver(sender, true);
        receiverTls.getRevocations().setGrowthListener(() -> {
            if (countReceivedEntries() == ENTRY_COUNT) {
                receiver.peerMessages.add(PeerConnection.PROBE);
            }
        });

        sender.sendToPeer(1, POLL);

        assertThat(takeNext(receiver.peerMessages)).isEqualTo(POLL);
        assertThat(takeNext(receiver.peerMessages)).isEqualTo(PeerConnection.PROBE);
    }

    @Test
    void nodeWithDataExecutesNoCallUntilItHasFetchedTheSet() throws Exception {
        BlockingQueue<Boolean> refusals = new LinkedBlockingQueue<>();
        receiverTls.getRevocations().setGrowthListener(() -> {
            if (receiverTls.getRevocations().getVersion().getCount() > ENTRY_COUNT - 256) {
                refusals.add(isRefused(CALLER));
            }
        });

        configureReceiver(sender, false);
        sender.sendToPeer(1, POLL);

        assertThat(takeNext(refusals)).isTrue();
        awaitAcceptance();
        assertThat(countReceivedEntries()).isEqualTo(ENTRY_COUNT);
    }

    @Test
    void startingNodeAsksASilentPeerAndThenRefusesItsQueuedCalls() throws Exception {
        receiver.runOnLoop(() -> {
            receiver.peers.getSockets().getRevocationBarrier().startTimeout();
            assertThat(isRefused(CALLER)).isTrue();
        });

        configureReceiver(sender, false);
        awaitAcceptance();

        assertThat(countReceivedEntries()).isEqualTo(ENTRY_COUNT);
        assertThat(isRefused(new Caller("stolen", CallerRole.CLIENT, List.of("7 issuer"))))
                .isTrue();
    }

    @Test
    void callIsNotForwardedAheadOfThePeersRevocations() throws Exception {
        Message.Call earlyCall = new Message.Call(1, 0, new Request.Describe());
        Message.Call laterCall = new Message.Call(2, 0, new Request.Describe());
        NodeIdentity identity = new NodeIdentity(ClusterIdentity.UNKNOWN, 1, 1, false);
        while (receiver.loop.submit(() -> isRefused(CALLER)).get()) {
            Thread.sleep(5);
        }

        receiver.runOnLoop(() -> {
            receiver.peers.setAdmission(new PeerAdmission(1, identity, createMetadata(0, sender), TimeSource.SYSTEM));
            receiver.peers.send(2, TrafficClass.REPLICATION, earlyCall);
        });
        awaitAcceptance();
        receiver.runOnLoop(() -> receiver.peers.send(2, TrafficClass.REPLICATION, laterCall));

        assertThat(takeNext(sender.peerMessages)).isEqualTo(laterCall);
    }

    @Test
    void servingNodeExecutesCallsWhileItFetchesASet() throws Exception {
        configureReceiver(sender, false);
        awaitAcceptance();
        BlockingQueue<Boolean> refusals = new LinkedBlockingQueue<>();
        receiverTls.getRevocations().setGrowthListener(() -> refusals.add(isRefused(CALLER)));

        senderTls.getRevocations().addEntries(createEntries("second-issuer"));
        sender.sendToPeer(1, POLL);

        for (int index = 0; index < ENTRY_COUNT / 256; index++) {
            assertThat(takeNext(refusals)).isFalse();
        }
    }

    @Test
    void emptyNodeGetsMetadataOnlyAfterEveryRevocation() throws Exception {
        configureReceiver(sender, true);
        List<Boolean> earlyDeliveries = new CopyOnWriteArrayList<>();
        receiverTls.getRevocations().setGrowthListener(() -> earlyDeliveries.add(!receiver.peerMessages.isEmpty()));

        while (receiver.peerMessages.isEmpty()) {
            sender.sendToPeer(1, new Message.Topology(createMetadata(2, sender)));
            Thread.sleep(20);
        }

        assertThat(earlyDeliveries).containsOnly(false);
        assertThat(countReceivedEntries()).isEqualTo(ENTRY_COUNT);
    }

    @Test
    void emptyNodeTakesNothingDuringAnAddressCheck() throws Exception {
        configureReceiver(receiver, true);

        sender.sendToPeer(1, new Message.Topology(createMetadata(2, sender)));

        assertThat(receiver.peerMessages.poll(1, TimeUnit.SECONDS)).isNull();
        assertThat(countReceivedEntries()).isZero();
    }

    private boolean isRefused(Caller caller) {
        return receiver.peers.getSockets().mayBeRevoked(caller);
    }

    private void awaitAcceptance() throws Exception {
        while (receiver.loop
                .submit(() -> isRefused(CALLER)
                        || !receiver.peers.getSockets().getRevocationBarrier().isOpen())
                .get()) {
            Thread.sleep(5);
        }
    }

    private static List<String> createEntries(String issuer) {
        return IntStream.range(0, ENTRY_COUNT)
                .mapToObj(serial -> serial + " " + issuer)
                .toList();
    }

    private int countReceivedEntries() {
        return receiverTls.getRevocations().getEntries().size();
    }

    private void configureReceiver(TestNode secondListener, boolean startedEmpty) {
        NodeIdentity identity = new NodeIdentity(ClusterIdentity.UNKNOWN, 1, 1, startedEmpty);
        receiver.runOnLoop(() -> receiver.peers.setAdmission(
                new PeerAdmission(1, identity, createMetadata(0, secondListener), TimeSource.SYSTEM)));
    }

    private ClusterMetadata createMetadata(long version, TestNode secondListener) {
        return new ClusterMetadata(
                TestNode.CLUSTER_ID,
                version,
                1,
                1,
                "log",
                List.of(
                        new NodeInfo(1, HOST, 1, 2, receiver.peerAddress.getPort(), "", false),
                        new NodeInfo(2, HOST, 1, 2, secondListener.peerAddress.getPort(), "", false)),
                new TreeMap<>(Map.of(-1, List.of(1), 0, List.of(1))),
                new TreeMap<>(version == 0 ? Map.of() : Map.of(ClusterIdentity.INSTANCE_ID_KEY, 7L)));
    }

    private static TlsContexts issueContexts(CertificateAuthority authority, String name) throws IOException {
        return TlsContexts.load(
                authority.issueCertificate(new Caller(name, CallerRole.NODE), List.of(HOST), Duration.ofDays(1)));
    }
}
