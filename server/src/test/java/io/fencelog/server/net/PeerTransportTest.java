package io.fencelog.server.net;

import static io.fencelog.server.net.TestNode.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.PeerMessage.TopologyPoll;
import io.fencelog.protocol.TrafficClass;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class PeerTransportTest {
    @Test
    void deliversMessagesQueuedWhileConnectingAndRepliesOnTheSameConnection() throws Exception {
        try (TestNode first = new TestNode(1, null);
                TestNode second = new TestNode(2, null)) {
            first.setPeerAddress(2, second.peerAddress);
            first.sendToPeer(2, new TopologyPoll(1));
            assertThat(takeNext(second.peerMessages)).isEqualTo(new TopologyPoll(1));
            // Node 2 has no address of node 1.
            second.sendToPeer(1, new TopologyPoll(2));
            assertThat(takeNext(first.peerMessages)).isEqualTo(new TopologyPoll(2));
            second.loop.stop();
            assertThat(takeNext(first.disconnectedPeers)).isEqualTo(2);
        }
    }

    @Test
    void deliversEveryMessageToADistantPeerInOrder() throws Exception {
        try (TestNode first = new TestNode(1, null);
                TestNode second = new TestNode(2, null)) {
            first.setPeerAddress(2, second.peerAddress);
            first.runOnLoop(() -> first.peers.setBaseRoundTripMillis(2, 40));
            for (int version = 0; version < 20; version++) {
                TopologyPoll poll = new TopologyPoll(version);
                first.runOnLoop(() -> first.peers.send(2, TrafficClass.REPLICATION, poll));
                assertThat(takeNext(second.peerMessages)).isEqualTo(poll);
            }
        }
    }

    @Test
    void resetsSilentConnectionAndDialsAgain() throws Exception {
        try (TestNode node = new TestNode(1, null, 1500, UnaryOperator.identity());
                ServerSocket peer = listenAsPeer(node)) {
            node.sendToPeer(2, new TopologyPoll(1));
            try (BlockingConnection silent = new BlockingConnection(peer.accept())) {
                silent.exchangeHello(2);
                assertThat(silent.receive()).isEqualTo(new TopologyPoll(1));
                node.sendToPeer(2, new TopologyPoll(2));
                assertThat(takeNext(node.disconnectedPeers)).isEqualTo(2);
            }
            node.sendToPeer(2, new TopologyPoll(3));
            try (BlockingConnection replacement = new BlockingConnection(peer.accept())) {
                replacement.exchangeHello(2);
                assertThat(replacement.receive()).isEqualTo(new TopologyPoll(3));
            }
        }
    }

    @Test
    void closesConnectionOfUnusedPeer() throws Exception {
        try (TestNode node = new TestNode(1, null, 1500, UnaryOperator.identity());
                BlockingConnection peer = BlockingConnection.open(node.peerAddress)) {
            peer.exchangeHello(2);
            peer.send(new TopologyPoll(1));
            assertThat(peer.receive()).isEqualTo(new Message.Ping());

            assertThatThrownBy(peer::receive).isInstanceOf(EOFException.class);
        }
    }

    @Test
    void acknowledgesOneWayTraffic() throws Exception {
        try (TestNode node = new TestNode(1, null);
                BlockingConnection peer = BlockingConnection.open(node.peerAddress)) {
            peer.exchangeHello(2);
            peer.send(new TopologyPoll(1));
            assertThat(peer.receive()).isEqualTo(new Message.Ping());
        }
    }

    @Test
    void sendsNothingToAnotherNodeAtThePeersAddress() throws Exception {
        try (TestNode node = new TestNode(1, null);
                ServerSocket peer = listenAsPeer(node)) {
            node.sendToPeer(2, new TopologyPoll(1));
            try (BlockingConnection otherNode = new BlockingConnection(peer.accept())) {
                otherNode.exchangeHello(3);
                assertThatThrownBy(otherNode::receive).isInstanceOf(EOFException.class);
            }
        }
    }

    @Test
    void boundsTheBufferOfPeerThatDoesNotRead() throws Exception {
        try (TestNode node = new TestNode(1, null);
                BlockingConnection peer = BlockingConnection.open(node.peerAddress)) {
            peer.exchangeHello(2);
            PeerMessage chunk = new CatchUpMessage.ChunkReply(
                    0, 1, true, new FetchHistory(0, 1, 1, 0), Chunk.of(1, 1, null, new byte[1 << 20]));
            for (int index = 0; index < 200; index++) {
                node.sendToPeer(2, chunk);
            }
            node.runOnLoop(() -> {
                assertThat(node.peers.isCongested(2, TrafficClass.CONTROL)).isTrue();
                assertThat(node.peers.isCongested(2, TrafficClass.BULK)).isFalse();
                assertThat(node.peers.getLink(2, TrafficClass.CONTROL).getOutboundBytes())
                        .isLessThan(2L * TestNode.PEER_BUFFER_BYTES);
            });
        }
    }

    static ServerSocket listenAsPeer(TestNode node) throws IOException {
        ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        socket.setSoTimeout(TestNode.TIMEOUT_SECONDS * 1000);
        node.setPeerAddress(2, (InetSocketAddress) socket.getLocalSocketAddress());
        return socket;
    }
}
