package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.PeerMessage;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Credits between leaders whose round trip exceeds the timeout of a receipt. */
class DelayedReceiptScenarioTest extends MessageScenario {
    @Test
    void creditIsSentOnceOverALinkThatLosesNothing() {
        startFundedCluster(Release.CURRENT);
        network.raiseDelayGradually(Packet::isBetweenNodes, 200, 8000);
        events.runFor(10_000);
        AtomicInteger deliveryCount = new AtomicInteger();
        network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof PeerMessage.Deliveries deliveries && deliveries.commands().length > 0) {
                deliveryCount.incrementAndGet();
            }
        });

        commitTransfers(1, 1);
        awaitCredits(1, 1, 3000);
        events.runFor(2000);

        assertThat(deliveryCount).hasValue(1);
    }
}
