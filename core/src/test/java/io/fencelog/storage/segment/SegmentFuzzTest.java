package io.fencelog.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.TestEntries;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Blocks get valid checksums, so that the input reaches the code behind the checksum test. */
class SegmentFuzzTest {
    private static final FileHeader HEADER = FileHeader.of("fuzz");

    static Stream<byte[]> listValidBodies() {
        return Stream.of(1, 4, 9).map(count -> {
            ByteBuffer block = EntryBlocks.encode(0, createEntries(count));
            byte[] body = new byte[block.limit() - Blocks.OVERHEAD_BYTES];
            block.get(Blocks.HEADER_BYTES, body);
            return body;
        });
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps a whole array.
    static List<byte[]> listValidSegments() throws IOException {
        List<byte[]> files = new ArrayList<>();
        for (boolean isSealed : List.of(false, true)) {
            try (DiskFile file = new MemoryDisk().open("segment", Disk.Mode.WRITE)) {
                SegmentWriter writer = new SegmentWriter(2, file);
                MemoryBlock block = MemoryBlock.of(0, createEntries(4));
                writer.appendBlock(HEADER, block, Blocks.allocateBlock(block.getBodyBytes()));
                if (isSealed) {
                    writer.seal();
                } else {
                    writer.sync();
                }
                byte[] bytes =
                        FileBytes.readExactly(file, 0, (int) file.getSize()).array();
                assertThat(inspectSegment(bytes, isSealed).damage()).isEmpty();
                files.add(bytes);
            }
        }
        return files;
    }

    @MethodSource("listValidBodies")
    @FuzzTest(maxDuration = "30s")
    void acceptedChunkCanBeIndexedAndEncodedAgain(byte @NotNull [] body) {
        HistoryChunk chunk = new HistoryChunk(HEADER);
        chunk.addBlock(createBlock(body), 0);
        try {
            List<AppliedEntry> entries = HistoryChunk.decode(HEADER, 0, chunk.encode());
            new SequenceTable().addMergedRows(MemoryBlock.of(0, entries).sequenceRows());
            assertThat(EntryBlocks.encode(0, entries)).isEqualTo(createBlock(body));
        } catch (DamagedFileException e) {
            assertThat(e.getMessage()).isNotBlank();
        }
    }

    @FuzzTest(maxDuration = "30s")
    @MethodSource("listValidSegments")
    void segmentIsEitherVerifiedOrReportedAsDamaged(byte @NotNull [] input) throws IOException {
        byte[] bytes = input.clone();
        for (int start = FileHeader.BYTES; start + Blocks.OVERHEAD_BYTES <= bytes.length; ) {
            int length = Math.max(
                    Blocks.OVERHEAD_BYTES,
                    Math.min(bytes.length - start, LittleEndian.wrap(bytes).getInt(start + Integer.BYTES)));
            Blocks.finishBlock(ByteBuffer.wrap(bytes)
                    .slice(start, length)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .position(length - Integer.BYTES));
            start += length;
        }
        for (boolean isSealed : List.of(false, true)) {
            HistoryReport report = inspectSegment(bytes, isSealed);
            assertThat(report.segmentCount() + report.damage().size()).isEqualTo(1);
        }
    }

    private static List<AppliedEntry> createEntries(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(index -> TestEntries.createApplied(index, 1, 8))
                .toList();
    }

    private static HistoryReport inspectSegment(byte[] bytes, boolean isSealed) throws IOException {
        ReplicaId replica = new ReplicaId(0, 1);
        FileName name = isSealed
                ? new Segment(2, new Extent(1, 4, 0, 6), bytes.length, 0, WalUsage.NONE, null).getFileName(replica)
                : replica.getFileName(FileName.Kind.OPEN, 2);
        MemoryDisk disk = new MemoryDisk();
        try (DiskFile file = disk.open(name.toString(), Disk.Mode.WRITE)) {
            file.write(ByteBuffer.wrap(bytes), 0);
        }
        SyncPoint syncPoint = new SyncPoint(0, new SyncPoint.FilePrefix(2, bytes.length), SyncPoint.FilePrefix.NONE);
        return HistoryReport.inspectSegments(
                disk, HEADER, replica, List.of(name), syncPoint, Long.MAX_VALUE, entry -> {});
    }

    private static ByteBuffer createBlock(byte[] body) {
        return Blocks.finishBlock(Blocks.allocateBlock(body.length).put(body));
    }
}
