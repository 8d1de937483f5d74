package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.Node;
import org.junit.jupiter.api.Test;

/** Graceful stops while the other nodes are still warming up. */
class ShutdownScenarioTest extends Scenario {
    @Test
    void nodesThatStopTogetherDoNotTransferAShardBackAndForth() {
        long startTerm = getReplica(1).getTerm();
        ALL_NODE_IDS.forEach(nodeId -> cluster.getNode(nodeId).getProcess().submit(Node::beginShutdown));

        events.runFor(500);

        assertThat(getReplica(1).getTerm()).isEqualTo(startTerm + 1);
    }
}
