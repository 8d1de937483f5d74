package io.fencelog.server.net;

import static io.fencelog.server.net.TestNode.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.protocol.Message;
import io.fencelog.protocol.PeerMessage.TopologyPoll;
import io.fencelog.protocol.TrafficClass;
import java.io.EOFException;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class IdleConnectionProbeTest {
    @Test
    void startsTimeoutOfSpareConnectionBeforeItCarriesAMessage() throws Exception {
        try (TestNode node = new TestNode(1, null, 3000, UnaryOperator.identity());
                ServerSocket peer = PeerTransportTest.listenAsPeer(node)) {
            node.sendToPeer(2, new TopologyPoll(1));
            try (BlockingConnection selected = new BlockingConnection(peer.accept());
                    BlockingConnection spare = BlockingConnection.open(node.peerAddress)) {
                selected.exchangeHello(2);
                assertThat(selected.receive()).isEqualTo(new TopologyPoll(1));
                spare.exchangeHello(2);

                node.loop.scheduleGuarded(() -> node.peers.send(2, TrafficClass.CONTROL, new TopologyPoll(2)), 25);

                assertThat(spare.receive()).isEqualTo(PeerConnection.PROBE);
                assertThatThrownBy(() -> receiveUntilFailure(spare))
                        .isInstanceOfAny(EOFException.class, SocketException.class);
            }
        }
    }

    @Test
    void acknowledgesProbeWithoutPassingItToTheNode() throws Exception {
        try (TestNode node = new TestNode(1, null);
                BlockingConnection peer = BlockingConnection.open(node.peerAddress)) {
            peer.exchangeHello(2);

            peer.send(PeerConnection.PROBE);

            assertThat(peer.receive()).isEqualTo(new Message.Ping());
            peer.send(new TopologyPoll(1));
            assertThat(takeNext(node.peerMessages)).isEqualTo(new TopologyPoll(1));
        }
    }

    private static void receiveUntilFailure(BlockingConnection connection) throws Exception {
        while (true) {
            assertThat(connection.receive()).isEqualTo(new TopologyPoll(2));
        }
    }
}
