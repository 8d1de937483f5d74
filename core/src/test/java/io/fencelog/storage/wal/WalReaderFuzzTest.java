package io.fencelog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.TestEntries;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class WalReaderFuzzTest {
    private static final FrameFormat FORMAT = new FrameFormat(FileHeader.of("fuzz"), 1);
    private static final int FILE_BYTES = 3 * Disk.PAGE_BYTES;

    /** Frames get valid checksums, so that the input reaches the code behind the checksum test. */
    @FuzzTest(maxDuration = "30s")
    void readsAnyFramesWithoutFailing(FuzzedDataProvider input) throws IOException {
        MemoryDisk disk = new MemoryDisk();
        for (int fileId = 1; fileId <= 3; fileId++) {
            try (DiskFile file =
                    disk.open(getName(FileName.Kind.RECYCLED_WAL, fileId).toString(), Disk.Mode.WRITE)) {
                for (int position = 0; position < FILE_BYTES; position += Disk.PAGE_BYTES) {
                    file.write(createPage(input, disk, position), position);
                }
            }
        }
        checkLog(disk);
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps a whole array.
    static Stream<byte[]> listValidPayloads() {
        return Stream.of(WalRecord.Type.values()).map(type -> {
            WalRecord record =
                    new WalRecord(type, 0, TestEntries.createApplied(1, 1, 8).entry());
            ByteBuffer payload = LittleEndian.wrap(new byte[record.getEncodedBytes()]);
            record.encodeHeader(payload);
            return payload.put(record.data()).array();
        });
    }

    @MethodSource("listValidPayloads")
    @FuzzTest(maxDuration = "30s")
    void readsAnyPayloadWithoutFailing(byte @NotNull [] payload) throws IOException {
        MemoryDisk disk = new MemoryDisk();
        FileName name = getName(FileName.Kind.WAL, 1);
        ByteBuffer page = disk.allocateBuffer(Disk.PAGE_BYTES).put(FrameFormat.HEADER_BYTES, payload);
        FORMAT.forFile(name).encode(new FrameFormat.Header(1, 0, 1, 1, 0, Disk.PAGE_BYTES, payload.length, 0), page);
        try (DiskFile file = disk.open(name.toString(), Disk.Mode.WRITE)) {
            file.write(page, 0);
        }
        assertThat(checkLog(disk).liveFiles()).containsValue(name);
    }

    private static FileName getName(FileName.Kind kind, int counter) {
        return FileName.of(kind, FileName.getFirstFileId(1) + counter);
    }

    private static WalLayout checkLog(MemoryDisk disk) throws IOException {
        assertThat(FileName.listFiles(disk)).hasSameSizeAs(disk.listFiles());
        List<String> damage = new ArrayList<>();
        WalLayout layout = WalReader.readLog(disk, FileName.listFiles(disk), FORMAT, new WalReader.Listener() {
            @Override
            public void onRecord(WalRecord record) {
                assertThat(record.getEncodedBytes()).isLessThan(3 * FILE_BYTES);
            }

            @Override
            public void onDamage(String description) {
                damage.add(description);
            }
        });
        assertThat(layout.isIntact())
                .isEqualTo(damage.isEmpty() && !layout.liveFiles().isEmpty());
        assertThat(layout.spareFiles()).noneMatch(layout.liveFiles()::containsValue);
        return layout;
    }

    private static ByteBuffer createPage(FuzzedDataProvider input, Disk disk, int position) {
        ByteBuffer page = disk.allocateBuffer(Disk.PAGE_BYTES);
        if (input.consumeBoolean()) {
            byte[] payload = input.consumeBytes(input.consumeInt(0, 200));
            page.put(FrameFormat.HEADER_BYTES, payload);
            int payloadBytes = input.consumeBoolean() ? input.consumeInt(0, 4000) : payload.length;
            FORMAT.encode(
                    new FrameFormat.Header(
                            input.consumeInt(0, 2),
                            position,
                            input.consumeInt(0, 4),
                            input.consumeInt(0, 4),
                            input.consumeBoolean() ? 0 : FileName.getFirstFileId(1) + input.consumeInt(1, 4),
                            FILE_BYTES,
                            payloadBytes,
                            input.consumeInt(-1, 254)),
                    page);
        }
        return page;
    }
}
