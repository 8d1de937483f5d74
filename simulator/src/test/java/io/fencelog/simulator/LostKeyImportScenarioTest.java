package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Request;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lost nodes return with their disks, and save the keys that the shard has lost. */
class LostKeyImportScenarioTest extends LostKeyScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void savedKeysWaitForTheirReplaysOnAnOpenShard(boolean nodesReturnAfterOpening) {
        KeyedPayment surviving = commitPayment();
        stopSurvivor();
        List<KeyedPayment> paid =
                Stream.generate(this::commitPayment).limit(100).toList();
        KeyedPayment cancelled = createPayment();
        assertThat(awaitAnswer(cancelled.createResolve())).isEqualTo(RecordVerdict.Status.NEVER);
        loseHistory();

        if (nodesReturnAfterOpening) {
            operator.reconcileKeys();
            simulation.healAll();
            operator.awaitConvergence();
            simulation.context.events().runFor(2000);
        } else {
            ActiveFault delay =
                    simulation.cluster.network.dropPackets(packet -> packet.message() instanceof CatchUpMessage);
            simulation.cluster.getNode(1).start();
            simulation.context.events().runFor(1000);
            simulation.context.events().scheduleMillis(1000, delay::heal);
            operator.reconcileKeys();
        }

        assertThat(paid).map(payment -> awaitAnswer(payment.createAppend())).containsOnly(ErrorCode.HISTORY_LOST);
        assertThat(List.of(
                        cancelled.createAppend(),
                        paid.get(0).createResolve(),
                        paid.get(0).createLookup()))
                .map(this::awaitAnswer)
                .containsOnly(ErrorCode.HISTORY_LOST);
        assertThat(awaitAnswer(surviving.createAppend())).isEqualTo(RecordVerdict.Status.DUPLICATE);
        commitPayment();

        assertThat(awaitAnswer(new Request.Replay(paid.get(0).createAppend()))).isEqualTo(RecordVerdict.Status.APPLIED);
        assertThat(awaitAnswer(new Request.Replay(cancelled.createResolve()))).isEqualTo(RecordVerdict.Status.NEVER);
        assertThat(awaitAnswer(paid.get(0).createAppend())).isEqualTo(RecordVerdict.Status.DUPLICATE);
        assertThat(awaitAnswer(cancelled.createAppend())).isEqualTo(RecordVerdict.Status.NEVER);
    }
}
