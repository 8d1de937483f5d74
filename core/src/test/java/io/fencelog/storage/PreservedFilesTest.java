package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LogEntry;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.disk.RestoreTool;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.StorageOptions;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.keys.KeyLookup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 has a snapshot at index 100, and 200 applied entries. Entries 201 to 203 are only in the WAL. */
class PreservedFilesTest {
    private static final long LAST_INDEX = 203;
    private static final long NEW_TERM = Generation.getBase(Generation.MIN);

    private final StorageFixture node = createNode();

    PreservedFilesTest() throws IOException {}

    private static StorageFixture createNode() throws IOException {
        StorageFixture fixture = new StorageFixture(new MemoryDisk(), 1);
        fixture.payloadBytes = OptionalInt.of(100);
        fixture.open();
        fixture.storage.createShard(0).saveHardState(new HardState(1, StorageFixture.NODE_ID, DiskTrust.INTACT));
        fixture.applyEntries(1, 100);
        fixture.getStore().getKeyIndex().addKey(new KeyId(1, 2, 3), KeyLookup.Settled.FENCE);
        fixture.saveSnapshot(100);
        fixture.applyEntries(101, 200);
        fixture.runMillis(31_000);
        for (long index = 201; index <= LAST_INDEX; index++) {
            fixture.waitUntilDurable(fixture.getStore()
                    .appendEntry(fixture.createApplied(index, 1).entry()));
        }
        return fixture;
    }

    @Test
    void surveyWithReadErrorChangesNothing() throws IOException {
        node.stop();
        failSnapshotReads();
        node.disk.setHook(
                (operation, name) -> assertThat(operation).isIn(MemoryDisk.Operation.READ, MemoryDisk.Operation.SYNC));
        try (UnsafeRecovery recovery = UnsafeRecovery.open(node.disk)) {
            assertThat(recovery.surveyReplicas().get(0).log().lastIndex()).isEqualTo(LAST_INDEX);
        }
    }

    @Test
    void startAfterReadErrorFindsWholeLogAndKeys() throws IOException {
        node.stop();
        Runnable endReadErrors = failSnapshotReads();
        assertThat(node.start().getLastIndex()).isZero();
        node.getStore().getKeyIndex().recover(0);
        node.getStore().saveHardState(new HardState(2, StorageFixture.NODE_ID, DiskTrust.LOST));
        node.stop();
        endReadErrors.run();
        StorageFixture.Recovered recovered = node.start();
        assertThat(recovered.getLastIndex()).isEqualTo(LAST_INDEX);
        assertThat(recovered.hardState()).isEqualTo(new HardState(2, StorageFixture.NODE_ID, DiskTrust.LOST));
        node.getStore().getKeyIndex().recover(1);
        assertThat(node.getStore().getKeyIndex().getGaps()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"snapshot, 0", "segment, 150", "wal, 202"})
    void generationKeepsIntactEntriesThroughCrashAtEveryPoint(String prefix, long damagedIndex) throws IOException {
        node.stop();
        damageFile(prefix, damagedIndex);
        boolean hasCrashed = true;
        for (int crashPoint = 0; hasCrashed; crashPoint++) {
            StorageFixture fixture = new StorageFixture(node.disk.copy(true), crashPoint);
            hasCrashed = fixture.crashesAt(crashPoint, () -> continueInNewGeneration(fixture, 1));
            fixture.disk.crash(fixture.random);
            continueInNewGeneration(fixture, 60);
            assertThat(fixture.storage.getPreservedFiles()).anyMatch(name -> name.startsWith("preserved_" + prefix));
            assertThat(fixture.disk.listFiles()).anyMatch(name -> name.contains("keys_"));
            assertThat(findMissingIndexes(fixture.disk, LAST_INDEX))
                    .as("crashPoint=%d", crashPoint)
                    .isSubsetOf(damagedIndex);
        }
    }

    @Test
    void generationKeepsOpenSegmentOfLostWal() throws IOException {
        node.stop();
        for (String name : node.listFiles("wal")) {
            node.disk.delete(name);
        }
        continueInNewGeneration(node, 60);
        assertThat(findMissingIndexes(node.disk, 200)).isEmpty();
    }

    @Test
    void generationKeepsFilesThatAreNewerThanRestoredBackup() throws IOException {
        MemoryDisk backup = node.disk.copy(false);
        node.applyEntries(201, 400);
        node.saveSnapshot(400);
        node.stop();
        RestoreTool.TAR.restore(backup, node.disk);
        continueInNewGeneration(node, 60);
        assertThat(findMissingIndexes(node.disk, 400)).isEmpty();
        for (String name : node.storage.getPreservedFiles()) {
            node.disk.delete(name);
        }
        node.runUntil(() -> node.storage.getPreservedFiles().isEmpty());
    }

    @Test
    void abandonmentPreservesDamagedSegment() throws IOException {
        damageFile("segment", 50);
        node.runUntil(() -> !node.getStore().getGaps().isEmpty());
        node.getStore().setAbandonedGaps(node.getStore().getGaps());
        node.saveSnapshot(200);
        node.runUntil(() -> !node.storage.getPreservedFiles().isEmpty());
        assertThat(findMissingIndexes(node.disk, 200)).isSubsetOf(50L);
    }

    @Test
    void abandonmentPreservesDamagedRun() throws IOException {
        KeyIndex keys = node.getStore().getKeyIndex();
        damageFile("keys", 0);
        node.runUntil(() -> !keys.getGaps().isEmpty());
        node.<Boolean>awaitResult(callback -> keys.getTransfer().abandonGaps(1, callback));
        node.runUntil(() -> !node.listFiles("preserved_keys").isEmpty());
    }

    @Test
    void mergedRunOfPeerShowsAbandonmentDespiteExpiryHorizon() throws IOException {
        StorageFixture donor = StorageFixture.createWithEntries(1);
        KeyIndex donorKeys = donor.getStore().getKeyIndex();
        donorKeys.setHorizonMillis(1);
        donorKeys.skipTo(1);
        donor.<Boolean>awaitResult(callback -> donorKeys.getTransfer().abandonGaps(1, callback));
        for (int runCount = 0; runCount < 7; runCount++) {
            donorKeys.addKey(new KeyId(5, 0, runCount), KeyLookup.Settled.FENCE);
            donor.saveSnapshot(1);
        }
        donor.runUntil(() -> donorKeys.getUsage().runCount() <= 2);

        KeyIndex keys = node.getStore().getKeyIndex();
        damageFile("keys", 0);
        node.runUntil(() -> !keys.getGaps().isEmpty());
        byte[] chunk = donor.awaitResult(callback ->
                donorKeys.getTransfer().exportChunk(keys.getGaps().get(0), (bytes, next) -> callback.accept(bytes)));
        node.<Boolean>awaitResult(callback -> keys.getTransfer().importChunk(chunk, callback));
        assertThat(keys.getGaps()).isEmpty();
        node.runUntil(() -> !node.listFiles("preserved_keys").isEmpty());
    }

    @Test
    void untrustedReplicaKeepsItsTailAcrossSnapshotInstall() throws IOException {
        StorageFixture donor = createNode();
        donor.applyEntries(201, 210);
        donor.saveSnapshot(210);
        node.getStore().saveHardState(new HardState(1, StorageFixture.NODE_ID, DiskTrust.COPIED));
        node.installSnapshotFrom(donor);
        assertThat(findMissingIndexes(node.disk, LAST_INDEX)).isEmpty();
    }

    @Test
    void damagedSegmentWaitsForSpaceForItsRename() throws IOException {
        node.disk.setHook((operation, name) -> {
            if (operation == MemoryDisk.Operation.RENAME && name.startsWith("segment")) {
                throw new DiskFullException(name, null);
            }
        });
        damageFile("segment", 50);
        node.runUntil(() -> !node.getStore().getGaps().isEmpty());
        assertThat(findMissingIndexes(node.disk, 200)).isSubsetOf(50L);
    }

    @Test
    void resetKeepsFilesUntilSuccessorIsTrustedAndComplete() throws IOException {
        StorageFixture donor = createNode();
        donor.saveSnapshot(200);
        node.getStore().prepareReset(0, 0, isPrepared -> node.storage.deleteShard(0));
        node.runUntil(() -> node.storage.getShards().isEmpty());
        node.storage.createShard(0);
        node.installSnapshotFrom(donor);
        node.getStore().saveHardState(new HardState(2, StorageFixture.NODE_ID, DiskTrust.INTACT));
        node.runMillis(5000);
        assertThat(findMissingIndexes(node.disk, 200)).isEmpty();
        node.fillGapsFrom(donor);
        node.runUntil(() -> node.listFiles("leftover_").isEmpty());
        assertThat(node.listFiles("preserved_")).isEmpty();
    }

    @Test
    void damagedWalFileIsDeletedOnceShardsOfDifferentGenerationsAreComplete() throws IOException {
        HardState recoveredState = new HardState(NEW_TERM, StorageFixture.NODE_ID, DiskTrust.INTACT);
        node.waitUntilDurable(node.storage.createShard(1).saveHardState(recoveredState));
        restartWithDamagedWal();
        ShardStore recoveredStore = node.storage.getShards().get(1);
        recoveredStore.recover((base, state) -> {}, entry -> {});
        recoveredStore.saveHardState(recoveredState);
        node.getStore().getKeyIndex().recover(1);
        node.getStore().saveHardState(new HardState(2, StorageFixture.NODE_ID, DiskTrust.INTACT));
        node.runUntil(() -> node.listFiles("leftover_").isEmpty());
        assertThat(node.listFiles("preserved_")).isEmpty();
    }

    @Test
    void damagedWalFileIsDeletedOnceEveryReplicaIsRemoved() throws IOException {
        restartWithDamagedWal();
        node.storage.deleteShard(0);
        node.runUntil(() -> node.listFiles("leftover_").isEmpty());
        assertThat(node.listFiles("preserved_")).isEmpty();
    }

    @Test
    void restartJustAfterRemovalReportsNoLostHistory() throws IOException {
        restartWithDetachedEntries();

        checkRestartAfterRemoval();
    }

    @Test
    void removalDeletesFilesThatWereJustSetAside() throws IOException {
        StorageFixture donor = createNode();
        donor.applyEntries(201, 210);
        donor.saveSnapshot(210);
        restartWithDetachedEntries();
        node.installSnapshotFrom(donor);
        assertThat(node.listFiles("leftover_lost-history")).hasSize(2);

        checkRestartAfterRemoval();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void entriesAwaitTheReplicaThatALostWalHasForgotten(boolean isRecreated) throws IOException {
        restartWithDetachedEntries();
        node.stop();
        for (String name : node.disk.listFiles()) {
            if (name.matches("(wal|open|segment|snapshot|keys).*")) {
                node.disk.delete(name);
            }
        }
        node.open();
        node.runMillis(2000);
        assertThat(node.listFiles("lost-history")).isEmpty();
        // This boot finds an intact WAL, which lacks the replica too.
        node.stop();
        node.open();
        node.runMillis(2000);
        assertThat(node.listFiles("lost-history")).isEmpty();

        if (isRecreated) {
            node.storage.createShard(0).saveHardState(new HardState(2, StorageFixture.NODE_ID, DiskTrust.INTACT));
            node.applyEntries(1, 10);
        }
        node.runMillis(60_000);

        assertThat(node.listFiles("leftover_lost-history")).isEmpty();
        assertThat(node.listFiles("lost-history").isEmpty()).isEqualTo(isRecreated);
    }

    @Test
    void damagedWalFileIsNotKeptByNodeWithoutReplicas() throws IOException {
        node.disk = new MemoryDisk();
        node.options = StorageOptions.forHeap(0);
        node.open();
        node.waitUntilDurable(
                node.storage.createShard(0).appendEntry(node.createApplied(1, 1).entry()));
        node.storage.deleteShard(0);
        node.runMillis(1000);
        node.stop();
        damageFile("wal", 1);
        assertThat(DirectoryInspector.inspectDirectory(node.disk).damage()).isNotEmpty();

        node.open();
        node.runMillis(2000);

        assertThat(node.disk.listFiles()).noneMatch(name -> name.matches("(leftover|preserved|lost-history)_.*"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newReplicaPreservesDamagedWalFileOnlyIfItsPredecessorWasInIt(boolean hasPredecessor) throws IOException {
        if (hasPredecessor) {
            LogEntry entry = node.createApplied(300, 1).entry();
            node.waitUntilDurable(
                    node.storage.createShard(1).appendEntry(new LogEntry(1, 1, entry.kind(), entry.data())));
        }
        node.runMillis(100);
        node.stop();
        damageFile("wal", hasPredecessor ? 300 : 202);
        node.start();
        assertThat(node.listFiles("leftover_wal")).isNotEmpty();

        node.storage.createShard(1).saveHardState(new HardState(NEW_TERM, StorageFixture.NODE_ID, DiskTrust.INTACT));
        node.getStore().getKeyIndex().recover(1);
        node.getStore().saveHardState(new HardState(2, StorageFixture.NODE_ID, DiskTrust.INTACT));
        node.runUntil(() -> node.listFiles("leftover_").isEmpty());

        assertThat(node.listFiles("preserved_wal").isEmpty()).isEqualTo(!hasPredecessor);
    }

    @Test
    void damagedWalRevivesNoEntryOfRemovedReplica() throws IOException {
        // Another shard's entry keeps the WAL from releasing the later records.
        node.storage.createShard(1).appendEntry(node.createApplied(1, 1).entry());
        for (long index = 204; index <= 206; index++) {
            node.waitUntilDurable(
                    node.getStore().appendEntry(node.createApplied(index, 1).entry()));
        }
        node.storage.deleteShard(0);
        node.runUntil(() -> node.listFiles("snapshot").isEmpty());
        node.stop();
        damageFile("wal", 206);
        node.open();
        assertThat(node.listFiles("leftover_wal")).isNotEmpty();
        assertThat(node.disk.listFiles()).noneMatch(name -> name.contains("lost-history"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trimDeletesUnverifiedSegmentsOfItsOwnGenerationOnly(boolean isLaterGeneration) throws IOException {
        StorageFixture donor = createNode();
        donor.applyEntries(201, 210);
        donor.awaitCallback(callback ->
                StorageFixture.startSnapshot(donor.getStore(), 210, isLaterGeneration ? NEW_TERM : 1, callback));
        node.stop();
        damageFile("snapshot", 0);
        node.start();
        node.installSnapshotFrom(donor);
        node.getStore().setTrimOffset(TestEntries.getEndOffset(205));
        node.runUntil(() -> node.listFiles("segment").isEmpty());
        node.runMillis(1000);
        assertThat(node.getStore().getGaps()).isNotEmpty();
        assertThat(findMissingIndexes(node.disk, 3)).hasSize(isLaterGeneration ? 0 : 3);
    }

    private void checkRestartAfterRemoval() throws IOException {
        node.storage.deleteShard(0);
        node.runUntil(() -> node.listFiles("snapshot").isEmpty());
        node.stop();
        node.open();
        node.runMillis(2000);

        assertThat(node.disk.listFiles()).noneMatch(name -> name.contains("lost-history"));
    }

    private void restartWithDetachedEntries() throws IOException {
        for (long index = 204; index <= 206; index++) {
            node.waitUntilDurable(
                    node.getStore().appendEntry(node.createApplied(index, 1).entry()));
        }
        node.stop();
        damageFile("wal", 204);
        node.open();
        node.runMillis(10);
        assertThat(node.listFiles("leftover_lost-history")).isNotEmpty();
    }

    private void restartWithDamagedWal() throws IOException {
        node.stop();
        damageFile("wal", 202);
        node.start();
        assertThat(node.listFiles("leftover_wal")).isNotEmpty();
    }

    private Runnable failSnapshotReads() {
        return node.disk.failReads(node.listFiles("snapshot").get(0), 0, Integer.MAX_VALUE, false);
    }

    /** Damages the entry at {@code index} in the files with {@code prefix}, or their start if it is 0. */
    private void damageFile(String prefix, long index) throws IOException {
        for (String name : node.listFiles(prefix)) {
            int position = index == 0 ? 0 : readFile(node.disk, name).indexOf(getEntryData(index));
            if (position >= 0) {
                node.disk.flipBit(name, 8L * position);
            }
        }
    }

    private static void continueInNewGeneration(StorageFixture fixture, int entryCount) throws IOException {
        fixture.open();
        ShardStore store = fixture.getStore();
        AtomicLong appliedIndex = new AtomicLong();
        List<LogEntry> tail = store.recover(
                        (base, state) -> appliedIndex.set(base.index()),
                        applied -> appliedIndex.set(applied.entry().index()))
                .tail();
        store.getKeyIndex().recover(store.getSnapshot() == null ? 0 : 1);
        long lastIndex = appliedIndex.get() + tail.size();
        for (long index = lastIndex + 1; index <= lastIndex + entryCount; index++) {
            store.appendEntry(TestEntries.createApplied(index, NEW_TERM, 100).entry());
        }
        fixture.waitUntilDurable(
                store.saveHardState(new HardState(NEW_TERM, StorageFixture.NODE_ID, DiskTrust.INTACT)));
        tail.forEach(entry -> store.appendApplied(TestEntries.createApplied(entry.index(), entry.term(), 100)));
        for (long index = lastIndex + 1; index <= lastIndex + entryCount; index++) {
            store.appendApplied(TestEntries.createApplied(index, NEW_TERM, 100));
        }
        fixture.runMillis(3000);
    }

    /** Searches every file but those of the WAL pool. */
    private List<Long> findMissingIndexes(MemoryDisk disk, long lastIndex) throws IOException {
        StringBuilder contents = new StringBuilder();
        for (String name : disk.listFiles()) {
            if (!name.startsWith("wal") && !name.startsWith("free")) {
                contents.append(readFile(disk, name));
            }
        }
        return LongStream.rangeClosed(1, lastIndex)
                .filter(index -> contents.indexOf(getEntryData(index)) < 0)
                .boxed()
                .toList();
    }

    private String getEntryData(long index) {
        return new String(node.createApplied(index, 1).entry().data(), StandardCharsets.ISO_8859_1);
    }

    private static String readFile(MemoryDisk disk, String name) throws IOException {
        try (DiskFile file = disk.openForReading(name)) {
            return StandardCharsets.ISO_8859_1
                    .decode(FileBytes.readExactly(file, 0, (int) file.getSize()))
                    .toString();
        }
    }
}
