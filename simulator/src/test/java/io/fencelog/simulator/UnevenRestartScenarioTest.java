package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.FileBytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a restart, nodes 1 and 2 are ready much later than nodes 3, 4 and 5. */
class UnevenRestartScenarioTest extends Scenario {
    private static final List<Integer> SLOW_NODE_IDS = List.of(1, 2);
    private static final List<Integer> FAST_NODE_IDS = List.of(3, 4, 5);
    private static final int SLOW_LOAD_MILLIS = 30_000;

    @Test
    void writeThatAnOldDiskLacksIsCopiedFromTheWalOfALoadingVoter() {
        commitAndRollBackNode3(() -> {});

        startWithSlowLoads();

        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.DUPLICATE);
        events.runFor(SLOW_LOAD_MILLIS);
    }

    @Test
    void loadIsAwaitedIfTheMissingWriteHasLeftTheWal() {
        commitAndRollBackNode3(() -> {
            events.runFor(300);
            SLOW_NODE_IDS.forEach(nodeId -> getReplica(nodeId).saveSnapshot());
            events.runFor(500);
        });

        startWithSlowLoads();

        checkServiceRefused(FAST_NODE_IDS);
        events.runFor(SLOW_LOAD_MILLIS);
        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.DUPLICATE);
    }

    @Test
    void bareMajorityWithAnOldDiskWaitsForVotersThatStartLater() {
        commitAndRollBackNode3(() -> {});

        startNodes(FAST_NODE_IDS);
        events.runFor(2700);
        startNodes(SLOW_NODE_IDS);

        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.DUPLICATE);
    }

    @Test
    void replicaWithADamagedLastFrameWaitsForVotersThatStartLater() throws IOException {
        network.dropPackets(packet -> packet.message() instanceof PeerMessage.Heartbeat && packet.senderId() == 3);
        long lastIndex = getLog(1).getLastIndex();
        // A periodic write must not follow the frame with the entry.
        ActiveFault observer = network.observePackets((packet, delivery) -> {
            if (packet.senderId() == 3
                    && packet.message() instanceof RaftMessage.AppendReply reply
                    && reply.shard() == SHARD
                    && reply.index() > lastIndex) {
                cluster.getNode(3).getProcess().hangDisk();
            }
        });
        ActiveFault lag = commitUnannounced(3);
        crashNodes(List.of(1, 2, 3));
        observer.heal();
        lag.heal();
        damageLastFrame(cluster.getNode(3).disk.getFiles());

        cluster.getNode(3).startWithLoadTime(100);
        assertThat(getLog(3).getLastIndex()).isEqualTo(getLog(4).getLastIndex());
        events.runFor(2700);
        startNodes(SLOW_NODE_IDS);

        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.DUPLICATE);
    }

    /** An installed snapshot leaves no digest in the manifest, like every manifest before format 5. */
    @Test
    void tailAfterAManifestWithoutDigestIsCopiedFromALoadingVoter() {
        ActiveFault partition = network.partitionNodes(List.of(2));
        commitPayments(300);
        events.runFor(3000);
        long snapshotIndex = getLog(1).getLastIndex();
        getReplica(1).saveSnapshot();
        events.runFor(500);
        getReplica(1).evictLog(Long.MAX_VALUE, true);
        partition.heal();
        simulation.waitUntil("snapshot-installed", () -> getLog(2).getBaseIndex() == snapshotIndex);
        events.runFor(200);
        ActiveFault loss = network.dropPackets(
                packet -> packet.message() instanceof RaftMessage.AppendEntries && packet.receiverId() > 2);
        var unused = sendAppend(1, 1);
        events.runFor(100);
        assertThat(getLog(2).getDurableIndex()).isGreaterThan(snapshotIndex);
        assertThat(getLog(3).getLastIndex()).isEqualTo(snapshotIndex);
        crashNodes(ALL_NODE_IDS);
        loss.heal();

        cluster.getNode(2).startWithLoadTime(SLOW_LOAD_MILLIS);
        startNodes(FAST_NODE_IDS);

        simulation.checkWritesResume();
        events.runFor(SLOW_LOAD_MILLIS);
    }

    @Test
    void uncommittedTailOfALoadingVoterDoesNotDelayWrites() {
        ActiveFault loss = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries);
        var unused = sendAppend(1, 1);
        events.runFor(100);
        assertThat(getLog(1).getDurableIndex()).isGreaterThan(getLog(3).getLastIndex());
        crashNodes(ALL_NODE_IDS);
        loss.heal();

        startWithSlowLoads();

        simulation.checkWritesResume();
        events.runFor(SLOW_LOAD_MILLIS);
    }

    /** No peer sees a disk position of node 3 after the copy, so the rollback leaves no evidence. */
    private void commitAndRollBackNode3(Runnable beforeCrash) {
        network.dropPackets(packet -> packet.message() instanceof PeerMessage.Heartbeat && packet.senderId() == 3);
        MemoryDisk oldDisk = cluster.getNode(3).disk.getFiles().copy(true);
        ActiveFault lag = commitOnBareMajority();
        beforeCrash.run();
        crashNodes(ALL_NODE_IDS);
        lag.heal();
        cluster.getNode(3).replaceDirectory(oldDisk);
    }

    /** Flips the first bit of the payload. docs/storage.md has the layout of a frame. */
    private static void damageLastFrame(MemoryDisk disk) throws IOException {
        record Frame(long sequence, int position, String fileName) {}
        List<Frame> frames = new ArrayList<>();
        for (String name :
                disk.listFiles().stream().filter(file -> file.startsWith("wal")).toList()) {
            try (DiskFile file = disk.open(name, Disk.Mode.READ)) {
                ByteBuffer bytes = FileBytes.readExactly(file, 0, disk.getFileBytes(name));
                for (int position = 0; position + Disk.PAGE_BYTES <= bytes.limit(); position += Disk.PAGE_BYTES) {
                    if (bytes.slice(position, 4).equals(StandardCharsets.US_ASCII.encode("FLOG"))) {
                        frames.add(new Frame(bytes.getLong(position + 32), position, name));
                    }
                }
            }
        }
        Frame last = Collections.max(
                frames, Comparator.comparingLong(Frame::sequence).thenComparingInt(Frame::position));
        disk.flipBit(last.fileName(), 8L * (last.position() + 68));
    }

    private void startWithSlowLoads() {
        startNodes(FAST_NODE_IDS);
        SLOW_NODE_IDS.forEach(nodeId -> cluster.getNode(nodeId).startWithLoadTime(SLOW_LOAD_MILLIS));
    }
}
