package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.protocol.NodeInfo;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.segment.HistoryGap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Shard 0 has a snapshot at index 100 and 200 applied entries. */
class DamageTest {
    private final StorageFixture node = createNode();

    DamageTest() throws IOException {}

    private static StorageFixture createNode() throws IOException {
        StorageFixture fixture = StorageFixture.createWithEntries(100);
        fixture.saveSnapshot(100);
        fixture.applyEntries(101, 200);
        return fixture;
    }

    @Property(tries = 400, seed = "1", shrinking = ShrinkingMode.OFF)
    void bitFlipIsHarmlessOrReported(@ForAll long seed) throws IOException {
        StorageFixture damaged = copyNode(seed);
        List<String> files = damaged.disk.listFiles().stream()
                .filter(file -> damaged.disk.getFileBytes(file) > 0)
                .toList();
        String name = files.get(damaged.random.nextInt(files.size()));
        int position = damaged.random.nextInt(damaged.disk.getFileBytes(name));
        // Most of a WAL page is padding, so half of the flips hit the start of a page.
        position -= damaged.random.nextBoolean() ? 0 : position % Disk.PAGE_BYTES / 128 * 128;
        damaged.disk.flipBit(name, 8L * position + damaged.random.nextInt(8));
        assertLossIsReported(damaged);
    }

    @Test
    void missingOrTruncatedFileIsHarmlessOrReported() throws IOException {
        for (String name : copyNode(0).disk.listFiles()) {
            StorageFixture withoutFile = copyNode(0);
            withoutFile.disk.delete(name);
            assertLossIsReported(withoutFile);

            StorageFixture truncated = copyNode(0);
            try (DiskFile file = truncated.disk.open(name, Disk.Mode.WRITE)) {
                file.truncate(file.getSize() / 3);
                file.sync();
            }
            assertLossIsReported(truncated);
        }
    }

    @Test
    void erasedFirstHalfOfNewestWalFileIsReported() throws IOException {
        List<String> writtenFiles = new ArrayList<>();
        node.disk.setHook((operation, name) -> {
            if (operation == MemoryDisk.Operation.WRITE && name.startsWith("wal")) {
                writtenFiles.add(0, name);
            }
        });
        while (writtenFiles.size() < 6 || Set.copyOf(writtenFiles.subList(0, 6)).size() > 1) {
            node.waitUntilDurable(node.storage.putNodeValue(NodeValue.DISK_PROBE, new byte[1]));
        }
        try (DiskFile file = node.disk.open(writtenFiles.get(0), Disk.Mode.WRITE)) {
            file.write(ByteBuffer.allocate(4 * Disk.PAGE_BYTES), 0);
        }
        node.disk.killProcess();
        assertThat(node.start().hardState().trust()).isEqualTo(DiskTrust.LOST);
    }

    @Test
    void walDamageStaysEvidentThroughCrashAtEveryPointOfBoot() throws IOException {
        assertTrustAfterBootCrashes(
                DiskTrust.LOST,
                fixture -> fixture.listFiles("wal").forEach(name -> fixture.disk.flipBit(name, 8 * 70)));
    }

    @Test
    void snapshotDamageStaysEvidentThroughCrashAtEveryPointOfBoot() throws IOException {
        assertTrustAfterBootCrashes(
                DiskTrust.LOST,
                fixture -> fixture.disk.flipBit(fixture.listFiles("snapshot").get(0), 999));
    }

    @Test
    void copyStaysEvidentThroughCrashAtEveryPointOfBoot() throws IOException {
        assertTrustAfterBootCrashes(DiskTrust.COPIED, fixture -> fixture.disk = fixture.disk.copy(false));
    }

    @Test
    void crashDuringBootNeverLowersTrust() throws IOException {
        assertTrustAfterBootCrashes(DiskTrust.INTACT, fixture -> {});
    }

    @Test
    void keepsSnapshotAndSealedSegmentsWhenWalIsGone() throws IOException {
        node.stop();
        for (String name : node.listFiles("wal")) {
            node.disk.delete(name);
        }
        StorageFixture.Recovered recovered = node.start();
        assertThat(recovered.hardState()).isEqualTo(new HardState(1, NodeInfo.NO_NODE, DiskTrust.LOST));
        assertThat(recovered.getLastIndex()).isEqualTo(100);
        node.assertHistory(1, 100);
    }

    @Test
    void startsAsLostWhenWalIsUnreadable() throws IOException {
        node.stop();
        node.disk.setHook((operation, name) -> {
            if (operation == MemoryDisk.Operation.READ && name.startsWith("wal")) {
                throw new IOException("Input/output error");
            }
        });
        assertThat(node.start().hardState().trust()).isEqualTo(DiskTrust.LOST);
        node.applyEntries(101, 103);
        node.stop();
        node.disk.setHook((operation, name) -> {});
        StorageFixture.Recovered recovered = node.start();
        assertThat(recovered.hardState().trust()).isEqualTo(DiskTrust.LOST);
        assertThat(recovered.getLastIndex()).isEqualTo(103);
    }

    @Test
    void keepsHistoryWhenSnapshotIsDamaged() throws IOException {
        StorageFixture damaged = copyNode(0);
        damaged.disk.flipBit(damaged.listFiles("snapshot").get(0), 999);
        assertThat(damaged.start().getLastIndex()).isZero();
        assertThat(damaged.readFrom(damaged.getStore(), 0)).isEmpty();

        damaged.installSnapshotFrom(node);
        assertThat(damaged.getStore().getGaps()).containsExactly(new HistoryGap(100, 100, 0, 150));
        damaged.importChunkFrom(node);
        assertThat(damaged.getStore().getGaps()).isEmpty();
        damaged.applyEntries(101, 250);
        damaged.assertHistory(1, 250);
    }

    @Test
    void scrubTurnsDamagedSegmentIntoGapThatPeerFills() throws IOException {
        node.disk.flipBit(node.listFiles("segment").get(1), 999);
        node.runUntil(() -> !node.getStore().getGaps().isEmpty());
        assertThat(node.listFiles("damaged")).hasSize(1);
        assertThat(node.readFrom(
                        node.getStore(), node.getStore().getGaps().get(0).fromOffset()))
                .isEmpty();

        node.fillGapsFrom(createNode());
        node.assertHistory(1, 200);
        node.runUntil(() -> node.listFiles("damaged").isEmpty());
    }

    @Test
    void readRegistersGapBeforeItsCallback() {
        node.disk.flipBit(node.listFiles("segment").get(0), 8 * 60);
        List<HistoryGap> gaps = node.awaitResult(callback -> node.getStore()
                .readBySequence(TestEntries.getSession(1), 1, 1, entries -> {
                    assertThat(entries).isEmpty();
                    callback.accept(node.getStore().getGaps());
                }));
        assertThat(gaps).map(HistoryGap::fromIndex).containsExactly(1L);
    }

    @Test
    void scrubWithdrawsDamagedSnapshotUntilItIsReplaced() throws IOException {
        node.disk.flipBit(node.listFiles("snapshot").get(0), 8 * 5000);
        node.runUntil(() -> node.getStore().getSnapshot() == null);
        node.saveSnapshot(200);
        node.stop();
        assertThat(node.start().hardState().trust()).isEqualTo(DiskTrust.INTACT);
    }

    @Test
    void acknowledgesNothingAfterFailedFsync() {
        node.runMillis(1000);
        node.disk.setHook((operation, name) -> {
            if (operation == MemoryDisk.Operation.SYNC && name.startsWith("wal")) {
                throw new IOException("Input/output error");
            }
        });
        long writeId = node.storage.putNodeValue(NodeValue.DISK_PROBE, new byte[1]);
        assertThatThrownBy(() -> node.waitUntilDurable(writeId)).isInstanceOf(UncheckedIOException.class);

        node.disk.setHook((operation, name) -> {});
        node.storage.putNodeValue(NodeValue.DISK_PROBE, new byte[2]);
        node.runMillis(1000);
        assertThat(node.storage.getDurableWriteId()).isLessThan(writeId);
        assertThat(node.storage.getLagMillis()).isGreaterThanOrEqualTo(1000);
    }

    private StorageFixture copyNode(long seed) {
        node.runUntil(() -> node.getWallMillis() > 3000);
        return new StorageFixture(node.disk.copy(true), seed);
    }

    /** The log is whole or the trust is lowered; every record is right or in a gap; and inspection agrees. */
    private static void assertLossIsReported(StorageFixture fixture) throws IOException {
        DirectoryReport report = DirectoryInspector.inspectDirectory(fixture.disk);
        StorageFixture.Recovered recovered = fixture.start();
        assertThat(report.shards().get(0).trust()).isIn(recovered.hardState().trust(), DiskTrust.LOST);
        if (recovered.hardState().trust() == DiskTrust.LOST) {
            assertThat(report.damage()).isNotEmpty();
        } else {
            assertThat(recovered.getLastIndex()).isEqualTo(200);
        }
        fixture.applyEntries(recovered.appliedIndex() + 1, 210);
        fixture.readFrom(fixture.getStore(), 0);
        List<HistoryGap> gaps = fixture.getStore().getGaps();
        fixture.assertHistory(1, gaps.isEmpty() ? 210 : gaps.get(0).fromIndex() - 1);
        assertThat(gaps.isEmpty()
                        || !report.damage().isEmpty()
                        || report.shards().get(0).history().findLastConsecutiveIndex(0) < 100)
                .isTrue();
    }

    private void assertTrustAfterBootCrashes(DiskTrust expected, Consumer<StorageFixture> fault) throws IOException {
        for (int seed = 0; seed < 5; seed++) {
            boolean hasCrashed = true;
            for (int crashPoint = 0; hasCrashed; crashPoint++) {
                StorageFixture fixture = copyNode(seed);
                fault.accept(fixture);
                hasCrashed = crashesDuringBoot(fixture, crashPoint);
                fixture.disk.crash(fixture.random);
                assertThat(fixture.start().hardState().trust())
                        .as("crashPoint=%d", crashPoint)
                        .isEqualTo(expected);
            }
        }
    }

    private static boolean crashesDuringBoot(StorageFixture fixture, int crashPoint) throws IOException {
        return fixture.crashesAt(crashPoint, () -> {
            fixture.start();
            fixture.runMillis(500);
        });
    }
}
