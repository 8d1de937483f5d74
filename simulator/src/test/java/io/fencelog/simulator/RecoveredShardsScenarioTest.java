package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.HistoryLostException;
import io.fencelog.backup.BackupOptions;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.Command;
import io.fencelog.raft.Survivor;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The commands that follow a recovery of two shards, of whose three nodes only node 1 survives. */
class RecoveredShardsScenarioTest extends KeyScenario {
    private final MemoryDisk backupDirectory = new MemoryDisk();

    @BeforeEach
    void startThreeNodes() {
        startCluster(Profile.createFixed(2).withNodes(3, 3));
    }

    /** The final checks of {@link Scenario} permit no loss, so they get another cluster. */
    @AfterEach
    void replaceCluster() {
        startDefaultCluster();
    }

    @Test
    void repeatedCommandRecoversOnlyTheRemainingShardsOfItsList() {
        crashNodes(List.of(2, 3));
        recoverShards(0);

        assertThat(recoverShards(0, 1).chosen()).extracting(Survivor::shard).containsExactly(1);
        assertThat(recoverShards(0, 1).chosen()).isEmpty();
    }

    @Test
    void backupNamesTheLossOfEveryShard() throws IOException {
        crashNodes(List.of(1));
        commitPayments(5);
        createBackup();
        crashNodes(List.of(2, 3));
        startNodes(List.of(1));
        recoverShards(0);
        long generation = recoverShards(1).generation();

        assertThatThrownBy(this::createBackup)
                .isInstanceOf(HistoryLostException.class)
                .hasMessageContainingAll(
                        "shard=0 from survivingOffset=1 on",
                        "shard=1 from survivingOffset=1 on",
                        "generation=" + generation);
    }

    @Test
    void backupWhoseLastCutLiesInAbandonedRecordsReportsNoLostHistory() throws IOException {
        createBackup();
        commitPayments(100);
        saveSnapshot(1);
        events.runFor(500);
        crashNodes(List.of(1, 2, 3));
        deleteFiles(
                1,
                cluster.getNode(1).disk.getFiles().listFiles().stream()
                        .filter(name -> name.startsWith("segment_0_"))
                        .toList());
        startNodes(List.of(1));
        recoverShards(0, 1);
        assertThat(getReplica(1).getStatus().lostRecords())
                .isNotEmpty()
                .allSatisfy(gap -> callWithRetries(
                        new Command.AbandonRecords(gap.fromIndex(), gap.toIndex(), gap.fromOffset(), gap.endOffset()),
                        SHARD));

        assertThat(createBackup()).isEqualTo(2);
    }

    private long createBackup() throws IOException {
        return new BackupProcess(simulation, backupDirectory, BackupOptions.DEFAULT)
                .awaitBackup()
                .getManifest()
                .number();
    }

    private GenerationPlanner.Plan recoverShards(Integer... shards) {
        cluster.permitHistoryLoss();
        events.runFor(3000);
        GenerationPlanner.Plan plan = new RecoveryOperator(simulation)
                .startGeneration(
                        RecoveryOperator.Access.ONLINE,
                        new GenerationPlanner.Decision(Set.of(shards), Set.of(2, 3), false));
        events.runFor(3000);
        return plan;
    }
}
