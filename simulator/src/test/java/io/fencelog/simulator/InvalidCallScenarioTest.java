package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Calls that decode, but that no correct client would send. */
class InvalidCallScenarioTest extends Scenario {
    private static final int CALL_COUNT = 5000;

    @ParameterizedTest
    @CsvSource({"CURRENT, false", "CURRENT, true", "FORMAT_2, false", "PREVIOUS, false"})
    void everyCallIsAnsweredAndHaltsNoReplica(Release release, boolean isRestored) {
        startCluster(Profile.createFixed(2), release);
        // The checkers model only the requests of the client.
        cluster.permitHistoryLoss();
        if (isRestored) {
            restoreCluster();
        }
        RequestGenerator generator = new RequestGenerator(simulation.context);
        Map<Long, Message.Call> pendingCalls = new HashMap<>();
        SimulatedClientSocket socket =
                new SimulatedClientSocket(cluster, network.allocateClientId(), 1, (senderId, message) -> {
                    if (message instanceof Message.CallReply reply) {
                        pendingCalls.remove(reply.callId());
                    }
                });

        for (long callId = 1; callId <= CALL_COUNT; callId++) {
            int shard = simulation.context.drawChance(0.7)
                    ? SHARD
                    : simulation.context.random().nextInt(-2, 3);
            Message.Call call = new Message.Call(callId, shard, generator.generateRequest());
            if (isAdmitted(call.request())) {
                pendingCalls.put(callId, call);
                socket.sendToNode(call);
                events.runFor(2);
            }
        }

        events.runUntil(pendingCalls::isEmpty, 60_000);
        assertThat(pendingCalls).isEmpty();
        assertThat(cluster.getNodes())
                .flatMap(SimulatedNode::getReplicas)
                .allSatisfy(replica -> assertThat(replica.getHaltReason()).isNull());
        crashNodes(ALL_NODE_IDS);
        simulation.healAll();
        for (int shard = 0; shard < 2; shard++) {
            callWithRetries(new Command.SetCheckpoint("probe", Command.SetCheckpoint.DELETE), shard);
        }
        new RecoveryOperator(simulation).awaitConvergence();
        startDefaultCluster();
    }

    /** Leaves the shards closed. */
    private void restoreCluster() {
        crashNodes(ALL_NODE_IDS);
        cluster.getNodes()
                .forEach(node -> node.replaceDirectory(node.disk.getFiles().copy(false)));
        startNodes(ALL_NODE_IDS);
        events.runFor(1000);
        RecoveryOperator operator = new RecoveryOperator(simulation);
        operator.startGeneration(
                RecoveryOperator.Access.ONLINE, new GenerationPlanner.Decision(Set.of(), Set.of(), true));
        operator.awaitConvergence();
    }

    /** The server refuses the others before the node sees them. */
    private static boolean isAdmitted(Request request) {
        if (request instanceof Request.Replay replay) {
            return !(replay.request() instanceof Request.Replay || replay.request() instanceof Request.Relay);
        }
        if (request instanceof Request.Relay relay) {
            return !(relay.request() instanceof Request.Relay) && isAdmitted(relay.request());
        }
        return !(request instanceof Command command)
                || (command.getType().getSender() == CommandType.Sender.CLIENT
                        && command.getType() != CommandType.ADMINISTER);
    }
}
