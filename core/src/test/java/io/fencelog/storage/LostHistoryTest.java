package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LogEntry;
import io.fencelog.replica.state.EntryBuilder;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.DamagedFileException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LostHistoryTest {
    private static final int FROM_INDEX = 37;
    private static final int TO_INDEX = 100;

    private StorageFixture node = StorageFixture.createWithEntries(TO_INDEX);

    LostHistoryTest() throws IOException {}

    @Test
    void powerLossLeavesACompleteFileOrNone() throws IOException {
        boolean crashed = true;
        for (int crashPoint = 0; crashed; crashPoint++) {
            node = StorageFixture.createWithEntries(TO_INDEX);
            crashed = node.crashesAt(crashPoint, this::saveEntries);
            node.disk.crash(node.random);

            List<LostHistoryFile> files = LostHistoryFile.listFiles(node.disk);
            assertThat(files).hasSizeBetween(crashed ? 0 : 1, 1);
            for (LostHistoryFile file : files) {
                assertHoldsSavedEntries(file);
            }
        }
    }

    @Test
    void everyTruncationIsReportedAsDamage() throws IOException {
        LostHistoryFile saved = saveEntries();
        try (DiskFile file = node.disk.open(saved.getName(), Disk.Mode.WRITE)) {
            for (long size = file.getSize() - 1; size >= 0; size--) {
                file.truncate(size);

                assertThatThrownBy(() -> saved.readEntries(node.disk, entry -> {}))
                        .isInstanceOf(DamagedFileException.class);
            }
        }
    }

    @Test
    void flippedBitIsReportedOrChangesNoEntry() throws IOException {
        LostHistoryFile saved = saveEntries();
        for (long bitIndex = 0; bitIndex < (long) Byte.SIZE * node.disk.getFileBytes(saved.getName()); bitIndex += 29) {
            node.disk.flipBit(saved.getName(), bitIndex);
            try {
                assertHoldsSavedEntries(saved);
            } catch (DamagedFileException e) {
                assertThat(e).hasMessageStartingWith(saved.getName());
            }
            node.disk.flipBit(saved.getName(), bitIndex);
        }
    }

    @Test
    void unappliedEntriesAreDurableWithoutResults() throws IOException {
        List<LogEntry> entries = LongStream.rangeClosed(FROM_INDEX, TO_INDEX)
                .mapToObj(index -> node.createApplied(index, 1).entry())
                .toList();
        node.awaitCallback(
                done -> node.storage.getLostHistory().saveUnappliedEntries(0, entries, isSaved -> done.run()));
        node.disk.crash(node.random);

        LostHistoryFile saved = LostHistoryFile.listFiles(node.disk).get(0);
        assertHoldsSavedEntries(saved);
        saved.readEntries(
                node.disk, applied -> assertThat(applied.recordCount()).isZero());
    }

    @Test
    void resolveWithAKeyTimeIsSavedAndAHashCheckIsNot() throws IOException {
        saveUnappliedCommand(Command.CheckHash.WITHOUT_HASH);
        assertThat(LostHistoryFile.listFiles(node.disk)).isEmpty();

        saveUnappliedCommand(new Command.FenceKey(new KeyId(0, 1, 2), 1_800_000_000_000L, true));
        assertThat(LostHistoryFile.listFiles(node.disk)).hasSize(1);
    }

    private void saveUnappliedCommand(Command command) {
        List<LogEntry> entries =
                List.of(new LogEntry(FROM_INDEX, 1, LogEntry.Kind.COMMANDS, EntryBuilder.encode(0, List.of(command))));
        node.awaitCallback(
                done -> node.storage.getLostHistory().saveUnappliedEntries(0, entries, isSaved -> done.run()));
    }

    private LostHistoryFile saveEntries() {
        LostHistory lostHistory = node.storage.getLostHistory();
        node.awaitCallback(
                done -> lostHistory.saveEntries(0, node.getStore(), FROM_INDEX, TO_INDEX, isSaved -> done.run()));
        return lostHistory.getFiles().get(0);
    }

    private void assertHoldsSavedEntries(LostHistoryFile file) throws IOException {
        List<Integer> dataHashes = new ArrayList<>();
        file.readEntries(
                node.disk,
                applied -> dataHashes.add(Arrays.hashCode(applied.entry().data())));
        assertThat(dataHashes)
                .isEqualTo(LongStream.rangeClosed(FROM_INDEX, TO_INDEX)
                        .mapToObj(index -> Arrays.hashCode(
                                node.createApplied(index, 1).entry().data()))
                        .toList());
    }
}
