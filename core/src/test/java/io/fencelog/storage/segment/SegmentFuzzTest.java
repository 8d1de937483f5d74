package io.fencelog.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Blocks get valid checksums, so that the input reaches the code behind the checksum test. */
class SegmentFuzzTest {
    private static final FileHeader HEADER = FileHeader.of("fuzz");

    @FuzzTest(maxDuration = "30s")
    void acceptedChunkCanBeIndexedAndEncodedAgain(FuzzedDataProvider input) {
        byte[] body = input.consumeRemainingAsBytes();
        HistoryChunk chunk = new HistoryChunk(HEADER);
        chunk.addBlock(createBlock(body));
        try {
            List<AppliedEntry> entries = HistoryChunk.decode(HEADER, 0, chunk.encode());
            new SequenceTable().addBlock(entries);
            assertThat(EntryBlocks.encode(0, entries)).isEqualTo(createBlock(body));
        } catch (DamagedFileException e) {
            assertThat(e.getMessage()).isNotBlank();
        }
    }

    @FuzzTest(maxDuration = "30s")
    void segmentIsEitherVerifiedOrReportedAsDamaged(FuzzedDataProvider input) throws IOException {
        HistoryChunk blocks = new HistoryChunk(HEADER);
        boolean isSealed = input.consumeBoolean();
        for (int block = 0; block < 4; block++) {
            blocks.addBlock(createBlock(input.consumeBytes(Long.BYTES * input.consumeInt(0, 15))));
        }
        byte[] bytes = blocks.encode();
        ReplicaId replica = new ReplicaId(0, 1);
        FileName name = isSealed
                ? new Segment(2, new Extent(0, 0, 0, 0), bytes.length, 0, WalUsage.NONE, null).getFileName(replica)
                : replica.getFileName(FileName.Kind.OPEN, 2);
        MemoryDisk disk = new MemoryDisk();
        try (DiskFile file = disk.open(name.toString(), Disk.Mode.WRITE)) {
            file.write(ByteBuffer.wrap(bytes), 0);
        }
        SyncPoint syncPoint = new SyncPoint(0, new SyncPoint.FilePrefix(2, bytes.length), SyncPoint.FilePrefix.NONE);
        HistoryReport report = HistoryReport.inspectSegments(disk, HEADER, replica, List.of(name), syncPoint);
        assertThat(report.segmentCount() + report.damage().size()).isEqualTo(1);
    }

    private static ByteBuffer createBlock(byte[] body) {
        return Blocks.finishBlock(Blocks.allocateBlock(body.length).put(body));
    }
}
