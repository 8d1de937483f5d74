package io.fencelog.server.net;

import static io.fencelog.server.net.TestNode.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 dials node 1, whose metadata does not list it at the address where it runs. */
@Timeout(60)
class UnverifiedPeerTest {
    private static final PeerMessage PROBE = new RaftMessage.Probe(0, Generation.getBase(Generation.MIN), 1);

    private TestNode receiver;
    private TestNode sender;

    @BeforeEach
    void startNodes() throws IOException {
        receiver = new TestNode(1, null);
        sender = new TestNode(2, null);
        updateMetadata(sender, createMetadata(3, createNodeInfo(1, receiver), createNodeInfo(2, sender)));
    }

    @AfterEach
    void stopNodes() {
        sender.close();
        receiver.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeOutsideTheMetadataDeliversOnlyMetadataOfTheSameGeneration(boolean isAtFormerAddress) throws Exception {
        NodeInfo member = createNodeInfo(1, receiver);
        if (isAtFormerAddress) {
            updateMetadata(receiver, createMetadata(3, member, createNodeInfo(2, sender)));
        }
        updateMetadata(receiver, createMetadata(4, member));
        PeerMessage sameGeneration = new Message.Topology(createMetadata(5, member));

        sender.sendToPeer(1, PROBE);
        sender.sendToPeer(1, new Message.Topology(createMetadata(Generation.getBase(Generation.MIN), member)));
        sender.sendToPeer(1, sameGeneration);

        assertThat(takeNext(receiver.peerMessages)).isEqualTo(sameGeneration);
    }

    @Test
    void movedNodeDeliversItsNewAddressAndIsThenAdmitted() throws Exception {
        updateMetadata(receiver, createMetadata(2, createNodeInfo(1, receiver), createNodeInfo(2, receiver)));

        Message.Topology offer = (Message.Topology) probeUntilDelivery();
        assertThat(offer.metadata().nodes()).contains(createNodeInfo(2, sender));
        updateMetadata(receiver, offer.metadata());

        PeerMessage next = offer;
        while (next.equals(offer)) {
            next = probeUntilDelivery();
        }
        assertThat(next).isEqualTo(PROBE);
    }

    private PeerMessage probeUntilDelivery() throws InterruptedException {
        PeerMessage delivered = null;
        while (delivered == null) {
            sender.sendToPeer(1, PROBE);
            delivered = receiver.peerMessages.poll(50, TimeUnit.MILLISECONDS);
        }
        return delivered;
    }

    private static void updateMetadata(TestNode node, ClusterMetadata metadata) {
        node.runOnLoop(() -> node.peers.updateMetadata(metadata));
    }

    private static NodeInfo createNodeInfo(int nodeId, TestNode listener) {
        return new NodeInfo(
                nodeId,
                listener.peerAddress.getAddress().getHostAddress(),
                1,
                2,
                listener.peerAddress.getPort(),
                "",
                false);
    }

    private static ClusterMetadata createMetadata(long version, NodeInfo... nodes) {
        Map<String, Long> settings =
                Map.of(ClusterIdentity.INSTANCE_ID_KEY, 7L, ClusterMetadata.GENERATION_KEY, Generation.of(version));
        return new ClusterMetadata(
                TestNode.CLUSTER_ID,
                version,
                1,
                1,
                "log",
                List.of(nodes),
                new TreeMap<>(Map.of(-1, List.of(1), 0, List.of(1))),
                new TreeMap<>(settings));
    }
}
