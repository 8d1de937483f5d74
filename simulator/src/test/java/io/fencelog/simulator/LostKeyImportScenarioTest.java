package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.admin.MetadataChange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lost nodes return with their disks, and save the keys that the shard has lost. */
class LostKeyImportScenarioTest extends LostKeyScenario {
    @Test
    void openingWaitsForAnUnreachableNodeThatIsNotNamedAsLost() {
        stopSurvivor();
        KeyedPayment cancelled = createUnorderedPayment();
        assertThat(awaitAnswer(cancelled.createResolve())).isEqualTo(RecordVerdict.Status.NEVER);
        loseHistory();

        CompletableFuture<Reply> opening =
                checker.sendCall(SHARD, new Command.ReconcileKeys(getState().getLostGeneration(), 0));
        CompletableFuture<Reply> openingWithoutOthers =
                checker.sendCall(SHARD, new Command.OpenShard(getState().getLostGeneration(), 0, "2,3,4"));
        simulation.context.events().runFor(3000);
        assertThat(List.of(opening, openingWithoutOthers)).noneMatch(CompletableFuture::isDone);
        simulation.cluster.getNode(1).start();
        simulation.pollUntil("call-answered", openingWithoutOthers::isDone);

        assertThat(openingWithoutOthers.join()).isEqualTo(new Reply.Done());
        assertThat(awaitAnswer(cancelled.createAppend())).isEqualTo(ErrorCode.HISTORY_LOST);
    }

    /** Without a delay, the cancellation follows the stored commit index. */
    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void keysAreReadOnANodeThatTheShardHasLeft(int crashDelayMillis) {
        stopSurvivor();
        KeyedPayment cancelled = createUnorderedPayment();
        assertThat(awaitAnswer(cancelled.createResolve())).isEqualTo(RecordVerdict.Status.NEVER);
        simulation.context.events().runFor(crashDelayMillis);
        loseHistory();
        simulation.cluster.addNode().start();
        changeMetadata(version -> new MetadataChange.ReplaceNode(version, 1, SimulatedCluster.createNodeInfo(6)));

        simulation.cluster.getNode(1).start();
        operator.reconcileKeys();

        assertThat(awaitAnswer(cancelled.createAppend())).isEqualTo(ErrorCode.HISTORY_LOST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void savedKeysWaitForTheirReplaysOnAnOpenShard(boolean nodesReturnAfterOpening) {
        KeyedPayment surviving = commitPayment();
        stopSurvivor();
        List<KeyedPayment> paid =
                Stream.generate(this::createUnorderedPayment).limit(100).toList();
        assertThat(paid).map(payment -> awaitAnswer(payment.createAppend())).containsOnly(RecordVerdict.Status.APPLIED);
        KeyedPayment cancelled = createUnorderedPayment();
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

    /** A key that contains its time would be refused without any file. */
    private KeyedPayment createUnorderedPayment() {
        return KeyedPayment.createUnordered(simulation.context, Payment.createDeposit(simulation.context, SHARD, 200));
    }
}
