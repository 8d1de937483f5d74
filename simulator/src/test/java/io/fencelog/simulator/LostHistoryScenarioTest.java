package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.RequestId;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.Replica;
import io.fencelog.simulator.ForkedHistory.Outage;
import io.fencelog.simulator.ForkedHistory.Plan;
import io.fencelog.storage.CommitMark;
import io.fencelog.storage.LostHistoryFile;
import io.fencelog.storage.NodeValue;
import io.fencelog.storage.file.StorageOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 1 and 2 return with committed records that the shard lost when node 3 was rolled back. */
class LostHistoryScenarioTest {
    private static final Plan REBUILT_FROM_SNAPSHOT =
            new Plan(Scenario.ALL_NODE_IDS, Outage.POWER_LOSS, List.of(0, 0), List.of(3, 300), false, false);

    private Simulation simulation;
    private ForkedHistory fork;
    private SimulatedNode holder;

    @BeforeEach
    void startDefaultCluster() {
        startCluster(Profile.createFixed(1), Release.CURRENT);
    }

    /** Marks are saved on a timer, so one of the current term can precede the power loss. That write is undone. */
    private void crashHolderBeforeCommitMark() {
        long term = holder.findReplica(0).orElseThrow().getTerm();
        List<CommitMark> marks =
                new ArrayList<>(CommitMark.readMarks(holder.getProcess().getStorage()));
        holder.crash(SimulatedNode.CrashMode.POWER_LOSS);
        if (marks.removeIf(mark -> mark.shard() == 0 && mark.term() == term)) {
            holder.editStorageOffline(
                    storage -> storage.putNodeValue(NodeValue.COMMIT_MARKS, CommitMark.encodeMarks(marks)));
        }
    }

    private void startCluster(Profile profile, Release release) {
        simulation = new Simulation(profile, Scenario.createRandom(), release);
        fork = new ForkedHistory(simulation);
        holder = simulation.cluster.getNode(1);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "lower term,             POWER_LOSS, 0, 1,   1,   false",
        "stop after the commit,  CLEAN_STOP, 0, 1,   1,   false",
        "same term,              POWER_LOSS, 1, 2,   5,   false",
        "same term and idle,     POWER_LOSS, 1, 2,   0,   false",
        "same term and restart,  POWER_LOSS, 1, 2,   5,   true",
        "same term and paused,   PAUSE,      1, 2,   5,   false",
        "higher term,            POWER_LOSS, 2, 2,   5,   false",
        "higher term and restart,POWER_LOSS, 2, 2,   5,   true",
        "no restart,             PARTITION,  0, 2,   5,   false",
        "evicted on the holders, POWER_LOSS, 0, 300, 1,   false",
        "evicted on the leader,  POWER_LOSS, 0, 3,   300, false"
    })
    void holdersKeepExactlyTheLostRecordsAndReportThem(
            String name, Outage outage, int restartCount, int lostCount, int laterCount, boolean restartsAll) {
        List<RequestId> lostIds = fork.injectFaults(new Plan(
                Scenario.ALL_NODE_IDS,
                outage,
                List.of(restartCount, 0),
                List.of(lostCount, laterCount),
                restartsAll,
                false));

        fork.checkLossReported();

        assertThat(ForkedHistory.readLostIds(holder)).as(name).isEqualTo(lostIds);
        assertThat(simulation.cluster.getNodes().subList(2, 5)).noneMatch(ForkedHistory::reportsLoss);
    }

    @ParameterizedTest
    @CsvSource({"POWER_LOSS, 2, 5, true", "POWER_LOSS, 9, 2, true", "POWER_LOSS, 2, 5, false", "PAUSE, 9, 0, false"})
    void historiesOfOneTermAndLeaderAreToldApartAfterEviction(
            Outage outage, int firstCount, int secondCount, boolean restartsAll) {
        fork.injectFaults(new Plan(
                List.of(4, 5, 1, 2, 3), outage, List.of(1, 0), List.of(firstCount, secondCount), restartsAll, true));

        fork.checkLossReported();

        assertThat(simulation.cluster.getNodes())
                .filteredOn(ForkedHistory::reportsLoss)
                .extracting(node -> node.id)
                .containsExactly(4, 5);
    }

    /** A rolled-back node can lead the same term again, with a log that shares only the probed entry. */
    @Test
    void followerThatLostItsLeaderAcknowledgesOnlyWhatItVerifiesAgain() {
        simulation.checkWritesResume();
        simulation.checkConvergence();
        int leaderId = simulation.cluster.findLeader(0).orElseThrow().id;
        SimulatedNode follower = simulation.cluster.getNode(5);
        Replica replica = follower.findReplica(0).orElseThrow();
        long probedIndex = replica.getAppliedIndex() - 1;
        EntryDigest digest = replica.getRaft().getLog().getDigest(probedIndex);
        RaftMessage probe = new RaftMessage.AppendEntries(
                0, replica.getTerm(), probedIndex, digest.term(), digest.checksum(), probedIndex, 0, true, List.of());
        List<RaftMessage.AppendReply> replies = new ArrayList<>();
        simulation.cluster.network.dropPackets(packet -> packet.receiverId() == follower.id);
        simulation.context.events().runFor(10);
        simulation.cluster.network.observePackets((packet, delivery) -> {
            if (packet.senderId() == follower.id && packet.message() instanceof RaftMessage.AppendReply reply) {
                replies.add(reply);
            }
        });

        follower.getProcess().submit(node -> {
            replica.onPeerDisconnected(leaderId);
            replica.onMessage(leaderId, probe);
        });

        simulation.waitUntil("probe-answered", () -> !replies.isEmpty());
        assertThat(replies.get(0).index()).isEqualTo(probedIndex);
        assertThat(replies.get(0).readRound()).isZero();
    }

    @Test
    void holderInFormat1ComparesItsHistoryBeforeAnInstall() {
        startCluster(Profile.createFixed(1), Release.PREVIOUS);
        List<RequestId> lostIds = fork.injectFaults(REBUILT_FROM_SNAPSHOT);
        new Upgrade(simulation).restartNodes();

        fork.checkLossReported();

        assertThat(ForkedHistory.readLostIds(holder)).isEqualTo(lostIds);
    }

    /** Both histories have the same term, so the snapshot's table of terms counts the holder's tail as committed. */
    @Test
    void tailOfTheSameTermIsComparedByDigestBeforeAnInstall() {
        startCluster(Profile.createFixed(1).withStorageOptions(StorageOptions.forHeap(0)), Release.CURRENT);
        // The holder loses power after its last reply, before it stores a commit index of that term.
        simulation.cluster.network.observePackets((packet, delivery) -> {
            if (packet.senderId() == holder.id
                    && packet.message() instanceof Message.CallReply call
                    && call.reply() instanceof Reply.Applied applied
                    && applied.firstOffset() == 3) {
                simulation.context.events().scheduleMillis(1, this::crashHolderBeforeCommitMark);
            }
        });
        List<RequestId> lostIds = fork.injectFaults(
                new Plan(Scenario.ALL_NODE_IDS, Outage.POWER_LOSS, List.of(1, 0), List.of(1, 300), false, false));
        simulation.waitUntil("holder-loaded", () -> holder.findReplica(0).isPresent());
        Replica replica = holder.findReplica(0).orElseThrow();
        assertThat(replica.getLogStatus().lastTerm())
                .isGreaterThan(replica.getCommittedPrefix().term())
                .isEqualTo(simulation
                        .cluster
                        .getNode(3)
                        .findReplica(0)
                        .orElseThrow()
                        .getTerm());

        fork.checkLossReported();

        assertThat(ForkedHistory.readLostIds(holder)).isEqualTo(lostIds);
    }

    /** The peers' evicted entries are smaller than their snapshot, but would replace the holder's tail without a report. */
    @ParameterizedTest
    @CsvSource({"true", "false"})
    void tailOfTheSameTermIsSavedAfterAShortBacklogIsEvicted(boolean hasLeader) {
        startCluster(Profile.createFixed(1).withStorageOptions(StorageOptions.forHeap(0)), Release.CURRENT);
        List<SimulatedNode> holders = simulation.cluster.getNodes().subList(0, 2);
        Runnable crashHolders = () -> holders.forEach(node -> node.crash(SimulatedNode.CrashMode.POWER_LOSS));
        simulation.cluster.network.observePackets((packet, delivery) -> {
            if (packet.senderId() == holder.id
                    && packet.message() instanceof Message.CallReply call
                    && call.reply() instanceof Reply.Applied applied
                    && applied.firstOffset() == 303) {
                simulation.context.events().scheduleMillis(1, crashHolders);
            }
        });
        fork.commitRecords("earlier", 300);
        List<RequestId> lostIds = fork.injectFaults(
                new Plan(Scenario.ALL_NODE_IDS, Outage.POWER_LOSS, List.of(1, 0), List.of(1, 2), false, false));
        crashHolders.run();
        simulation.context.events().runFor(300);
        for (SimulatedNode peer : simulation.cluster.getNodes().subList(2, 5)) {
            Replica replica = peer.findReplica(0).orElseThrow();
            peer.getProcess().submit(node -> {
                replica.saveSnapshot();
                replica.evictLog(Long.MAX_VALUE, true);
            });
        }
        simulation.context.events().runFor(300);
        SimulatedNode leader = simulation.cluster.findLeader(0).orElseThrow();
        if (!hasLeader) {
            leader.crash(SimulatedNode.CrashMode.POWER_LOSS);
            simulation.context.events().runFor(2000);
        }

        holder.start();
        simulation.waitUntil("holder-loaded", () -> holder.findReplica(0).isPresent());
        Replica loaded = holder.findReplica(0).orElseThrow();
        assertThat(loaded.getLogStatus().lastTerm())
                .isGreaterThan(loaded.getCommittedPrefix().term());
        simulation.context.events().runFor(3000);
        holders.get(1).start();
        if (!hasLeader) {
            leader.start();
        }

        fork.checkLossReported();
        assertThat(ForkedHistory.readLostIds(holder)).isEqualTo(lostIds);
    }

    /** No peer has a digest of the holder's last entry, so only the snapshot's table of terms shows the conflict. */
    @Test
    void committedEntriesThatTheLeaderHasTrimmedAreSavedBeforeAnInstall() {
        List<RequestId> lostIds = fork.injectFaults(REBUILT_FROM_SNAPSHOT);
        simulation.cluster.getNodes().subList(0, 2).forEach(node -> node.crash(SimulatedNode.CrashMode.POWER_LOSS));
        fork.sendCall(new Command.SetCheckpoint(LedgerOperation.Credit.RELAY_CONSUMER, Command.SetCheckpoint.DELETE));
        fork.sendCall(new Command.Trim(300));
        simulation.context.events().runFor(5000);

        holder.start();

        simulation.waitUntil("holder-loaded", () -> holder.findReplica(0).isPresent());
        simulation.pollUntil("loss-reported", () -> ForkedHistory.reportsLoss(holder));
        assertThat(ForkedHistory.readLostIds(holder)).containsAll(lostIds);
    }

    @Test
    void reportSurvivesARestartAndEndsWhenTheFileIsRemoved() throws IOException {
        fork.injectFaults(REBUILT_FROM_SNAPSHOT);
        fork.checkLossReported();
        holder.crash(SimulatedNode.CrashMode.POWER_LOSS);
        holder.start();
        simulation.context.events().runFor(3000);
        assertThat(ForkedHistory.reportsLoss(holder)).isTrue();

        for (LostHistoryFile file : LostHistoryFile.listFiles(holder.disk.getFiles())) {
            holder.disk.getFiles().delete(file.getName());
        }

        simulation.waitUntil("report-cleared", () -> !ForkedHistory.reportsLoss(holder));
    }

    @Test
    void replicaOnAFullDiskReportsTheConflictAndGivesItsHistoryToNoPeer() {
        List<RequestId> lostIds = fork.injectFaults(REBUILT_FROM_SNAPSHOT);
        ActiveFault fullDisk = holder.disk.limitFreeBytes(
                simulation.context.profile().storageOptions().reserveBytes());
        simulation.context.events().runFor(3000);

        assertThat(holder.findReplica(0).orElseThrow().getStatus().problem()).contains("conflict");
        fullDisk.heal();
        fork.checkLossReported();
        assertThat(ForkedHistory.readLostIds(holder)).isEqualTo(lostIds);
    }
}
