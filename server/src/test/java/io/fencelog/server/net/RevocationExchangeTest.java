package io.fencelog.server.net;

import static io.fencelog.server.net.TestNode.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.PeerAdmission;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeIdentity;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CallerRole;
import io.fencelog.server.security.CertificateAuthority;
import java.io.IOException;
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

    private TlsContexts receiverTls;
    private TestNode receiver;
    private TestNode sender;

    @BeforeEach
    void startNodes(@TempDir Path directory) throws IOException {
        CertificateAuthority authority = CertificateAuthority.create(directory, "test-ca", Duration.ofDays(1));
        receiverTls = issueContexts(authority, "node-1");
        TlsContexts senderTls = issueContexts(authority, "node-2");
        senderTls
                .getRevocations()
                .addEntries(IntStream.range(0, ENTRY_COUNT)
                        .mapToObj(serial -> serial + " issuer")
                        .toList());
        receiver = new TestNode(1, receiverTls);
        sender = new TestNode(2, senderTls);
        sender.runOnLoop(() -> sender.peers.updateMetadata(createMetadata(2, sender)));
    }

    @AfterEach
    void stopNodes() {
        sender.close();
        receiver.close();
    }

    @Test
    void largeSetDelaysNoMessage() throws Exception {
        configureReceiver(sender);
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
        NodeIdentity identity = new NodeIdentity(ClusterIdentity.UNKNOWN, 1, 1, false);
        receiver.runOnLoop(() -> receiver.peers.setAdmission(
                new PeerAdmission(1, identity, createMetadata(0, sender), TimeSource.SYSTEM)));
        BlockingQueue<Boolean> refusals = new LinkedBlockingQueue<>();
        receiverTls.getRevocations().setGrowthListener(() -> {
            if (receiverTls.getRevocations().getVersion().getCount() > ENTRY_COUNT - 256) {
                refusals.add(receiver.peers.getSockets().lacksRevocations());
            }
        });

        sender.sendToPeer(1, POLL);

        assertThat(List.of(takeNext(refusals), takeNext(refusals))).containsExactly(true, false);
    }

    @Test
    void emptyNodeGetsMetadataOnlyAfterEveryRevocation() throws Exception {
        configureReceiver(sender);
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
        configureReceiver(receiver);

        sender.sendToPeer(1, new Message.Topology(createMetadata(2, sender)));

        assertThat(receiver.peerMessages.poll(1, TimeUnit.SECONDS)).isNull();
        assertThat(countReceivedEntries()).isZero();
    }

    private int countReceivedEntries() {
        return receiverTls.getRevocations().getEntries().size();
    }

    private void configureReceiver(TestNode secondListener) {
        NodeIdentity identity = new NodeIdentity(ClusterIdentity.UNKNOWN, 1, 1, true);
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
