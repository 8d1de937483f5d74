package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Routing;
import io.fencelog.api.TimeoutPolicy;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TrafficClass;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replication connections that are far slower than the heartbeats between the same nodes. */
class SlowReplicationScenarioTest extends Scenario {
    private static final int DELAY_MILLIS = 400;
    private static final int PAYMENT_INTERVAL_MILLIS = 50;
    private static final int CALL_COUNT = 10_000;

    @Test
    void delayedReportsDoNotShrinkTheBudgetOfAppends() {
        startCluster(Profile.createForBacklogs(1));
        ClientProcess client = new ClientProcess(
                simulation.context, cluster, new ClientOptions(2000, 60_000, TimeoutPolicy.RETRY, Routing.LEADER));
        network.raiseDelayGradually(
                packet -> packet.trafficClass() == TrafficClass.REPLICATION && packet.receiverId() == 1,
                DELAY_MILLIS,
                DELAY_MILLIS);
        submitPayments(4 * DELAY_MILLIS);

        List<Reply> replies = new ArrayList<>();
        for (int index = 0; index < CALL_COUNT; index++) {
            Payment deposit = Payment.createDeposit(simulation.context, SHARD, 0);
            client.core.call(
                    SHARD,
                    KeyedPayment.createUnordered(simulation.context, deposit).createAppend(),
                    replies::add);
        }
        submitPayments(6 * DELAY_MILLIS);

        assertThat(replies.size()).isEqualTo(CALL_COUNT);
        assertThat(replies).noneMatch(Reply.Failure.class::isInstance);
    }

    /** Keeps a reply waiting for its reports at all times. */
    private void submitPayments(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += PAYMENT_INTERVAL_MILLIS) {
            engine.submitPayment(createPayment(SHARD));
            events.runFor(PAYMENT_INTERVAL_MILLIS);
        }
    }
}
