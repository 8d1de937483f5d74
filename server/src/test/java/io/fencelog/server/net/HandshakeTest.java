package io.fencelog.server.net;

import static io.fencelog.server.net.BlockingConnection.assertFailure;
import static io.fencelog.server.net.TestNode.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeIdentity;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.TrafficClass;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 is real. The test plays node 2, whose registered address is {@code peerPort}. */
class HandshakeTest {
    private static final PeerMessage POLL = new PeerMessage.TopologyPoll(1);
    private static final long BOOT_ID = 20;

    private TestNode node;
    private ServerSocket peerPort;

    @BeforeEach
    void startNode() throws IOException {
        node = new TestNode(1, null);
        peerPort = PeerTransportTest.listenAsPeer(node);
    }

    @AfterEach
    void stopNode() throws IOException {
        peerPort.close();
        node.close();
    }

    @ParameterizedTest
    @CsvSource({"5, 5", "4, 9"})
    void messagesQueuedBeforeTheHandshakeArriveInOrder(int minVersion, int maxVersion) throws IOException {
        node.sendToPeer(2, POLL);
        setInstanceId(7); // Queues a repeated Hello.
        node.sendToPeer(2, new PeerMessage.TopologyPoll(2));

        try (BlockingConnection peer = answerDial(createHello(minVersion, maxVersion, BOOT_ID, 0))) {
            assertThat(peer.receive()).isEqualTo(POLL);

            assertThat(((Message.Hello) peer.receive()).identity().cluster().instanceId())
                    .isEqualTo(7);

            assertThat(peer.receive()).isEqualTo(new PeerMessage.TopologyPoll(2));
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 2", "3, 3", "4, 4", "6, 9"})
    void refusesDisjointVersionRange(int minVersion, int maxVersion) throws IOException {
        try (BlockingConnection peer = BlockingConnection.open(node.peerAddress)) {
            peer.send(createHello(minVersion, maxVersion, BOOT_ID, 0));

            assertFailure(
                    peer.receive(),
                    ErrorCode.INVALID_REQUEST,
                    "expected wireVersion=5..5, found " + minVersion + ".." + maxVersion);
        }
    }

    @Test
    void deliversMessagesOnlyFromTheBootAtTheRegisteredAddress() throws Exception {
        try (BlockingConnection clone = dialNode(createHello(5, 5, BOOT_ID + 1, 0))) {
            clone.send(new PeerMessage.TopologyPoll(99));
            answerDial(createHello(5, 5, BOOT_ID, 0)).close();
            assertFailure(clone.receive(), ErrorCode.FORBIDDEN, "another process answers there");
        }
        // The first check has verified this boot.
        try (BlockingConnection original = dialNode(createHello(5, 5, BOOT_ID, 0))) {
            original.send(POLL);
            assertThat(takeNext(node.peerMessages)).isEqualTo(POLL);
        }
    }

    @Test
    void keepsMessagesThatArriveDuringTheAddressCheck() throws Exception {
        try (BlockingConnection peer = dialNode(createHello(5, 5, BOOT_ID, 0))) {
            peer.send(POLL);
            answerDial(createHello(5, 5, BOOT_ID, 0)).close();

            assertThat(takeNext(node.peerMessages)).isEqualTo(POLL);
        }
    }

    @Test
    void refusesPeerWhoseRegisteredAddressDoesNotAnswer() throws IOException {
        try (BlockingConnection clone = dialNode(createHello(5, 5, BOOT_ID, 0))) {
            peerPort.accept().close();

            assertFailure(clone.receive(), ErrorCode.FORBIDDEN, "does not answer at the registered");
        }
    }

    @Test
    void closesConnectionWhenThePeerJoinsAnotherInstance() throws IOException {
        setInstanceId(7);
        node.sendToPeer(2, POLL);
        try (BlockingConnection peer = answerDial(createHello(5, 5, BOOT_ID, 0))) {
            assertThat(peer.receive()).isEqualTo(POLL);

            peer.send(createHello(5, 5, BOOT_ID, 8));

            assertFailure(peer.receive(), ErrorCode.FORBIDDEN, "belong to different clusters");
        }
    }

    private void setInstanceId(long instanceId) {
        node.setMetadata(List.of(), Map.of(ClusterIdentity.INSTANCE_ID_KEY, instanceId));
    }

    private BlockingConnection dialNode(Message.Hello hello) throws IOException {
        return exchangeHellos(BlockingConnection.open(node.peerAddress), hello);
    }

    private BlockingConnection answerDial(Message.Hello hello) throws IOException {
        return exchangeHellos(new BlockingConnection(peerPort.accept()), hello);
    }

    private static BlockingConnection exchangeHellos(BlockingConnection connection, Message.Hello hello)
            throws IOException {
        connection.send(hello);
        assertThat(connection.receive()).isInstanceOf(Message.Hello.class);
        return connection;
    }

    private static Message.Hello createHello(int minVersion, int maxVersion, long bootId, long instanceId) {
        NodeIdentity identity = new NodeIdentity(new ClusterIdentity(instanceId, 0, 1, 1), bootId, 2, false);
        return new Message.Hello(minVersion, maxVersion, TestNode.CLUSTER_ID, 2, TrafficClass.CONTROL, identity, false);
    }
}
