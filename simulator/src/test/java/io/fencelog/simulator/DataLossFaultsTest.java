package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Checks when the simulator stops counting a node as damaged. */
class DataLossFaultsTest extends Scenario {
    @Test
    void nodeWhoseDiskIsNeverIdleCountsAsRecovered() {
        DataLossFaults faults = new DataLossFaults(simulation.context, cluster);
        SimulatedNode node = cluster.getNode(5);
        faults.wipeDisk(node).heal();
        simulation.pollUntil("node-recovers", () -> node.findReplica(SHARD).isPresent() && cluster.isCaughtUp(node));
        ActiveFault slowDisk = node.disk.addDelay(20);
        ActiveFault hungDisk = node.getProcess().hangDisk();
        for (int count = 0; count < 5; count++) {
            commitPayments(5);
            assertThat(faults.findDamagedNodeIds()).containsExactly(node.id);
        }

        hungDisk.heal();
        commitPayments(200);

        assertThat(node.getProcess().isStorageIdle()).isFalse();
        assertThat(faults.findDamagedNodeIds()).isEmpty();
        slowDisk.heal();
    }
}
