package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.ChunkRequest.FetchKeys;
import io.fencelog.protocol.RecordVerdict.Status;
import io.fencelog.protocol.Request;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.disk.MemoryDisk;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyIndexScenarioTest extends KeyScenario {
    @Test
    void keysAreFoundWhileTheirFlushWaitsForTheDisk() {
        Request append = commitKeys(1, this::createKeyed).get(0).createAppend();
        ActiveFault hang = cluster.getNode(1).getProcess().hangDisk();
        getReplica(1).saveSnapshot();

        assertThat(awaitAnswer(sendCall(1, append))).isEqualTo(Status.DUPLICATE);
        hang.heal();
    }

    @Test
    void snapshotIsNotPublishedWithoutItsKeys() {

        for (SimulatedNode node : cluster.getNodes()) {
            node.disk.getFiles().setHook((operation, name) -> {
                if (operation == MemoryDisk.Operation.WRITE && name.startsWith("keydraft")) {
                    throw new DiskFullException(name, null);
                }
            });
        }
        List<KeyedPayment> payments = commitKeys(3, this::createKeyed);
        events.runFor(200);
        ALL_NODE_IDS.forEach(nodeId -> getReplica(nodeId).saveSnapshot());
        events.runFor(3000); // Includes a second attempt of the flush.
        assertThat(listRuns(1)).isEmpty();
        crashNodes(ALL_NODE_IDS);
        cluster.getNodes().forEach(node -> node.disk.getFiles().setHook((operation, name) -> {}));
        startNodes(ALL_NODE_IDS);

        assertDuplicates(payments);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaThatInstalledASnapshotFetchesItsKeys(boolean isWiped) {
        List<KeyedPayment> earlier = commitKeys(10, this::createKeyed);
        SimulatedNode node = cluster.getNode(5);
        crashNodes(List.of(5));
        if (isWiped) {
            node.replaceDirectory(node.disk.getFiles().createEmptyDirectory());
        }
        List<KeyedPayment> later = commitKeys(300, this::createKeyed);
        trimBefore(getEndOffset());
        ActiveFault delay = network.dropPackets(packet -> ChunkMessages.isFetch(packet.message(), FetchKeys.class));
        node.start();
        simulation.pollUntil(
                "snapshot-installed",
                () -> node.findReplica(SHARD)
                        .filter(replica -> !replica.hasAllKeys())
                        .isPresent());
        assertThat(getReplica(5).getStatus().keys().missingCount()).isGreaterThan(100);
        assertThat(awaitAnswer(sendCall(1, new Request.TransferLeader(5)))).isEqualTo(ErrorCode.UNAVAILABLE);
        delay.heal();
        callWithRetries(new Request.TransferLeader(5), SHARD);

        assertDuplicates(earlier);
        assertDuplicates(later);
    }

    @Test
    void leaderWithADamagedRunGivesUpItsRoleAndRepairsIt() {
        List<KeyedPayment> payments = commitKeys(5, this::createKeyed);
        damageRuns(1);
        ActiveFault delay = network.dropPackets(packet -> ChunkMessages.isFetch(packet.message(), FetchKeys.class));

        assertDuplicates(payments);
        assertThat(getReplica(1).isLeading()).isFalse();
        delay.heal();
        callWithRetries(new Request.TransferLeader(1), SHARD);
        assertDuplicates(payments);
    }

    @Test
    void scrubFindsDamageThatNoLookupReads() {
        commitKeys(5, this::createKeyed);
        List<String> damagedNames = damageRuns(3);

        simulation.pollUntil("run-replaced", () -> Collections.disjoint(listRuns(3), damagedNames));
        assertThat(getReplica(3).hasAllKeys()).isTrue();
    }

    @Test
    void onlyKeyedCallsFailWhileNoPeerHasTheKeys() {
        List<KeyedPayment> payments = commitKeys(5, this::createKeyed);
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        crashNodes(ALL_NODE_IDS);
        for (int nodeId : List.of(1, 2, 3)) {
            MemoryDisk files = cluster.getNode(nodeId).disk.getFiles();
            cluster.replicaChecker.allowGaps(nodeId);
            files.retainFiles(files.listFiles().stream()
                    .filter(name -> !name.startsWith("keys_"))
                    .toList());
        }
        startNodes(List.of(1, 2, 3));
        commitPayments(3);

        for (Request request : List.of(
                payments.get(0).createAppend(),
                payments.get(1).createResolve(),
                payments.get(2).createLookup())) {
            assertThat(awaitAnswer(sendCall(1, request))).isEqualTo(ErrorCode.UNAVAILABLE);
        }
        startNodes(List.of(4));
        assertDuplicates(payments);
    }

    private List<String> damageRuns(int nodeId) {
        saveSnapshot(nodeId);
        List<String> names = listRuns(nodeId);
        assertThat(names).isNotEmpty();
        cluster.replicaChecker.allowGaps(nodeId);
        names.forEach(name -> cluster.getNode(nodeId).disk.getFiles().flipBit(name, 100));
        return names;
    }
}
