package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.RecordVerdict.Status;
import io.fencelog.raft.DiskTrust;
import io.fencelog.storage.disk.RestoreTool;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Node 3 is the only holder of a write among nodes 3, 4 and 5, and only its own disk can tell that it lost the write. */
class DiskEvidenceScenarioTest extends Scenario {
    private static final List<Integer> RESTARTED_NODE_IDS = List.of(3, 4, 5);

    @Test
    void unreadableWalTailCannotTurnCommittedIntoNever() {
        crashNodes(List.of(4, 5));
        commitAndCrashMajority();

        ActiveFault readErrors = cluster.getNode(3).disk.failReadsOfWalTail(0);

        checkWriteSurvivesWithTrust(DiskTrust.LOST);
        readErrors.heal();
    }

    @ParameterizedTest
    @EnumSource
    void restoreOverDirectoryCannotTurnCommittedIntoNever(RestoreTool tool) {
        crashNodes(RESTARTED_NODE_IDS);
        DirectoryBackup backup = DirectoryBackup.take(cluster.getNode(3));
        startNodes(List.of(3));
        commitAndCrashMajority();

        backup.restoreOverDirectory(tool);

        checkWriteSurvivesWithTrust(DiskTrust.COPIED);
    }

    @Test
    void bareMajorityServesAfterPermissionsChangedOnAllNodes() {
        crashNodes(ALL_NODE_IDS);
        cluster.getNodes().forEach(node -> node.disk.getFiles().changePermissions());

        startNodes(RESTARTED_NODE_IDS);

        simulation.checkWritesResume();
    }

    private void commitAndCrashMajority() {
        callWithRetries(createAppend(1), SHARD);
        crashNodes(List.of(1, 2, 3));
        cluster.replicaChecker.allowReportedLoss(3);
    }

    private void checkWriteSurvivesWithTrust(DiskTrust expected) {
        startNodes(RESTARTED_NODE_IDS);
        checkServiceRefused(RESTARTED_NODE_IDS);
        assertThat(getReplica(3).getRaft().getDiskTrust()).isEqualTo(expected);

        startNodes(List.of(2));
        assertThat(resolveSequences(1)).containsExactly(Status.DUPLICATE);
    }
}
