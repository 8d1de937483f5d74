package io.fencelog.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.PeerMessage;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WalReadReportTest {
    @Test
    @Timeout(TestNode.TIMEOUT_SECONDS)
    void nodeWithoutOpenStorageReportsItsWalReadAndReceivesNoMessage() throws Exception {
        try (TestNode dialer = new TestNode(1, null)) {
            PeerTransport starting = new PeerTransport(
                    new Sockets(dialer.loop, TestNode.CLUSTER_ID, 2, null), dialer, dialer.peers.getOptions());
            InetSocketAddress address = starting.listen(TestNode.ANY_PORT);
            dialer.runOnLoop(starting::startReportingWalRead);
            dialer.setPeerAddress(2, address);

            while (!dialer.loop.submit(() -> dialer.peers.isReadingWal(2)).get()) {
                dialer.sendToPeer(2, new PeerMessage.TopologyPoll(1));
                assertThat(dialer.peerMessages.poll(20, TimeUnit.MILLISECONDS)).isNull();
            }
        }
    }
}
