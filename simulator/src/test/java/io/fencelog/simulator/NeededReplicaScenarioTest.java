package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 5 returns with a short backlog, and nothing commits until it has stored that. */
class NeededReplicaScenarioTest extends Scenario {
    @Test
    void repeatedFetchesOnASlowConnectionSendEachChunkOnce() {
        createBacklog();
        crashNodes(List.of(1, 4));
        network.delayPackets(packet -> packet.message() instanceof RaftMessage.LogChunk ? 350 : 0);
        List<Long> previousIndexes = new ArrayList<>();
        network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof RaftMessage.LogChunk chunk && hasEntries(chunk)) {
                previousIndexes.add(chunk.previousIndex());
            }
        });

        startAndAwaitRecovery();

        assertThat(previousIndexes).hasSizeGreaterThan(1).doesNotHaveDuplicates();
    }

    @Test
    void lostChunkIsFetchedAgainFromTheSameDonor() {
        createBacklog();
        crashNodes(List.of(1, 4));
        List<Integer> donorIds = new ArrayList<>();
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.LogChunk chunk
                && hasEntries(chunk)
                && donorIds.add(packet.senderId())
                && donorIds.size() == 1);

        startAndAwaitRecovery();

        assertThat(donorIds).hasSizeGreaterThan(1).containsOnly(donorIds.get(0));
    }

    private static boolean hasEntries(RaftMessage.LogChunk chunk) {
        return chunk.shard() == SHARD && !chunk.entries().isEmpty();
    }

    private void createBacklog() {
        commitPayments(300);
        events.runFor(200);
        crashNodes(List.of(5));
        commitPayments(10);
        events.runFor(200);
    }

    private void startAndAwaitRecovery() {
        startNodes(List.of(5));
        simulation.waitUntil("node-5-recovers", () -> !getReplica(5).isRecovering());
    }
}
