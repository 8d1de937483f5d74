package io.fencelog.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.PeerMessage;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WalReadReportTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(TestNode.TIMEOUT_SECONDS)
    void startingNodeReportsItsWalReadAndReceivesNoMessage(boolean hasAdmission) throws Exception {
        try (TestNode dialer = new TestNode(1, null)) {
            PeerTransport starting = new PeerTransport(
                    new Sockets(dialer.loop, TestNode.CLUSTER_ID, 2, null), dialer, dialer.peers.getOptions());
            InetSocketAddress address = starting.listen(TestNode.ANY_PORT);
            dialer.runOnLoop(starting::startReportingWalRead);
            dialer.setPeerAddress(2, address);
            if (hasAdmission) {
                dialer.runOnLoop(() -> starting.setAdmission(dialer.peers.getAdmission()));
            }

            while (!dialer.loop.submit(() -> dialer.peers.isReadingWal(2)).get()) {
                dialer.sendToPeer(2, new PeerMessage.TopologyPoll(1));
                assertThat(dialer.peerMessages.poll(20, TimeUnit.MILLISECONDS)).isNull();
            }
        }
    }

    @Test
    @Timeout(TestNode.TIMEOUT_SECONDS)
    void peerIsAwaitedAgainAfterEachCrashDuringItsWalRead() throws Exception {
        try (TestNode dialer = new TestNode(1, null)) {
            for (int bootCount = 1; bootCount <= 4; bootCount++) {
                NodeLoop loop = new NodeLoop("starting-loop", dialer.fatalErrors::add);
                try {
                    PeerTransport starting = new PeerTransport(
                            new Sockets(loop, TestNode.CLUSTER_ID, 2, null), dialer, dialer.peers.getOptions());
                    dialer.setPeerAddress(2, starting.listen(TestNode.ANY_PORT));
                    loop.execute(starting::startReportingWalRead);
                    while (!isPeerAwaited(dialer)) {}
                } finally {
                    loop.stop();
                }
                // The report of one start must not stand for that of the next.
                while (isPeerAwaited(dialer)) {}
            }
        }
    }

    private static boolean isPeerAwaited(TestNode dialer) throws Exception {
        dialer.sendToPeer(2, new PeerMessage.TopologyPoll(1));
        Thread.sleep(20);
        return dialer.loop.submit(() -> dialer.peers.isReadingWal(2)).get();
    }
}
