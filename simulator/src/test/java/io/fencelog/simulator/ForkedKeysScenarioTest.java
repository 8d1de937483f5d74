package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.RequestId;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.Replica;
import io.fencelog.storage.keys.KeyLookup;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two histories use one term. The shard is recovered from a node that has neither the records nor the keys of the second. */
class ForkedKeysScenarioTest extends KeyScenario {
    /** A snapshot of format 3 does not name the leader of a term. */
    @ParameterizedTest
    @EnumSource(names = {"FORMAT_3", "CURRENT"})
    void equalTermsKeepNoKeyOfTheLostHistoryInService(Release release) {
        startCluster(Profile.createFixed(1), release);
        ForkedHistory fork = new ForkedHistory(simulation);
        KeyedPayment lost = createKeyed();
        RequestId lostId = lost.getRequestId();
        fork.injectFaults(
                new ForkedHistory.Plan(
                        ALL_NODE_IDS, ForkedHistory.Outage.POWER_LOSS, List.of(1, 0), List.of(1, 200), false, false),
                () -> {
                    fork.sendCall(lost.createAppend());
                    return List.of(lostId);
                });
        crashNodes(List.of(1, 2));
        fork.sendCall(createKeyed().createAppend());
        events.runFor(500);
        long reusedTerm = getReplica(3).getTerm();
        cluster.getNode(3).getReplicas().forEach(Replica::saveSnapshot);
        events.runFor(500);
        crashNodes(List.of(3, 4, 5));
        cluster.replicaChecker.allowGaps(3);
        deleteFiles(
                3,
                cluster.getNode(3).disk.getFiles().listFiles().stream()
                        .filter(name -> name.matches("(keys|segment)_0_.*"))
                        .toList());
        startNodes(List.of(3));
        RecoveryOperator operator = new RecoveryOperator(simulation);
        operator.startGeneration(
                RecoveryOperator.Access.OFFLINE, new GenerationPlanner.Decision(Set.of(), Set.of(1, 2, 4, 5), false));
        simulation.waitUntil("generation-starts", operator::areAllShardsOpen);

        startNodes(List.of(1));
        assertThat(getReplica(1).getCommittedPrefix().term()).isEqualTo(reusedTerm);
        simulation.pollUntil(
                "snapshot-installed", () -> getReplica(1).getState().getEndOffset() > 200);

        CompletableFuture<KeyLookup> lookup = new CompletableFuture<>();
        cluster.getNode(1)
                .getProcess()
                .getStorage()
                .getShards()
                .get(SHARD)
                .getKeyIndex()
                .lookUpKey(KeyId.of(SessionId.of(lostId), lostId.sequence()), lookup::complete);
        simulation.waitUntil("key-read", lookup::isDone);
        assertThat(lookup.join()).isEqualTo(KeyLookup.Missing.UNKNOWN);
        startDefaultCluster();
    }
}
