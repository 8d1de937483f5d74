package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.protocol.codec.MetadataCodec;
import io.fencelog.replica.state.ShardState;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.junit.jupiter.api.BeforeEach;

/** The base of directed tests in which node 5 stops, and later becomes the only survivor of its shard. */
abstract class LostKeyScenario {
    static final int SHARD = 0;
    static final int SURVIVOR_ID = 5;

    private static final List<Integer> LOST_NODE_IDS = List.of(1, 2, 3, 4);

    final Simulation simulation = new Simulation(Profile.createFixed(1), Scenario.createRandom());
    final GenerationChecker checker = new GenerationChecker(simulation);
    final RecoveryOperator operator = new RecoveryOperator(simulation);

    @BeforeEach
    final void awaitCluster() {
        operator.awaitConvergence();
    }

    final KeyedPayment createPayment() {
        return KeyedPayment.createOrdered(simulation.context, Payment.createDeposit(simulation.context, SHARD, 200));
    }

    final KeyedPayment commitPayment() {
        KeyedPayment payment = createPayment();
        assertThat(awaitAnswer(payment.createAppend())).isEqualTo(RecordVerdict.Status.APPLIED);
        return payment;
    }

    /** Returns the status of a verdict, or the code of a failure. */
    final Object awaitAnswer(Request request) {
        Reply reply = checker.awaitReply(SHARD, request);
        return reply instanceof Reply.Failure failure
                ? failure.code()
                : RecordVerdict.ofFirstRecord(reply).status();
    }

    final void changeSetting(Setting setting, long value) {
        changeMetadata(version -> new MetadataChange.SetSetting(version, setting.getKey(), value));
    }

    final void changeMetadata(LongFunction<MetadataChange> changeForVersion) {
        ClusterMetadata metadata = MetadataCodec.decode(
                ((Reply.Value) checker.awaitReply(ClusterMetadata.METADATA_SHARD, new Request.Query(new byte[0])))
                        .bytes());
        checker.awaitReply(
                ClusterMetadata.METADATA_SHARD,
                new Command.Administer(
                        changeForVersion.apply(metadata.version()).encode()));
        simulation.context.events().runFor(4000);
    }

    final void stopSurvivor() {
        simulation.context.events().runFor(3000);
        simulation.cluster.getNode(SURVIVOR_ID).crash(SimulatedNode.CrashMode.KILL);
    }

    final void loseHistory() {
        LOST_NODE_IDS.forEach(nodeId -> simulation.cluster.getNode(nodeId).crash(SimulatedNode.CrashMode.KILL));
        simulation.cluster.getNode(SURVIVOR_ID).start();
        operator.startGeneration(
                RecoveryOperator.Access.ONLINE,
                new GenerationPlanner.Decision(Set.of(SHARD), Set.copyOf(LOST_NODE_IDS), false));
        simulation.waitUntil("generation-starts", operator::areAllShardsOpen);
    }

    final ShardState getState() {
        return operator.findOpenLeader(SHARD).orElseThrow().getState();
    }
}
