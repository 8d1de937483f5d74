package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica's memory filter holds 42 keys, so these shards spill to their disk filters several times. */
class KeyFilterScenarioTest extends KeyScenario {
    private final List<KeyedPayment> payments = new ArrayList<>();

    @BeforeEach
    void fillFilters() {
        Profile profile = Profile.createFixed(1);
        startCluster(profile.withStorageOptions(profile.storageOptions().withKeyMemoryBytes(256)));
        commitRounds(10);
        assertThat(listDiskFilters(1)).isNotEmpty();
    }

    @Test
    void keysOutlastSpillsAndPowerLosses() {
        for (int round = 0; round < 3; round++) {
            payments.addAll(commitKeys(30, this::createKeyed));
            ALL_NODE_IDS.forEach(this::saveSnapshot);
            crashNodes(ALL_NODE_IDS);
            startNodes(ALL_NODE_IDS);
            // A client that reconnects sends its first call through several nodes, so that a new key may get DUPLICATE.
            callWithRetries(new Request.Describe(), SHARD);
            commitRounds(1);
        }
    }

    @Test
    void leaderWithADamagedDiskFilterFindsItsKeysAndKeepsItsRole() {
        List<String> damagedNames = listDiskFilters(1);
        damagedNames.forEach(name -> cluster.getNode(1).disk.getFiles().flipBit(name, 100));

        assertDuplicates(payments);
        assertThat(getReplica(1).isLeading()).isTrue();
        simulation.pollUntil("filter-replaced", () -> !listDiskFilters(1).containsAll(damagedNames));
        assertDuplicates(payments);
    }

    private void commitRounds(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            payments.addAll(commitKeys(20, this::createKeyed));
            ALL_NODE_IDS.forEach(this::saveSnapshot);
            events.runFor(500);
            assertDuplicates(payments);
        }
    }

    private List<String> listDiskFilters(int nodeId) {
        return cluster.getNode(nodeId).disk.getFiles().listFiles().stream()
                .filter(name -> name.startsWith("diskfilter_"))
                .toList();
    }
}
