package io.fencelog.replica.transfer;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ChunkRequest.CompareKeys;
import io.fencelog.protocol.ChunkRequest.FetchResults;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.keys.KeyLookup;
import io.fencelog.storage.segment.ExportedHistory;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Compares the unchecked results of the keyed records that the donor of a snapshot has trimmed with the donor's key index.
 * The receiver trims those records too, but its own index keeps their results.
 */
final class KeyComparison extends ComparisonReceiver {
    private static final int ROW_BYTES = 4 * Long.BYTES + Integer.BYTES;
    private static final int MAX_ROWS_PER_REQUEST = 1024;

    private final FetchResults range;
    private final long endOffset;
    private final Queue<Row> uncomparedRows = new ArrayDeque<>();
    private ResultComparison.Outcome outcome = ResultComparison.Outcome.PENDING;
    private long nextIndex;
    private boolean isReading;

    private record Row(KeyId id, long offset, int resultChecksum) {
        static Row decode(ByteBuffer input) {
            return new Row(
                    new KeyId(input.getLong(), input.getLong(), input.getLong()), input.getLong(), input.getInt());
        }

        void encode(ByteBuffer output) {
            output.putLong(id.timeMillis()).putLong(id.highBits()).putLong(id.lowBits());
            output.putLong(offset).putInt(resultChecksum);
        }

        boolean differsFrom(KeyLookup lookup) {
            return lookup instanceof KeyLookup.Settled settled
                    && settled.offset() == offset
                    && computeChecksum(settled.result()) != resultChecksum;
        }
    }

    /** Covers the records below {@code endOffset} in the entries of {@code range}. */
    KeyComparison(
            ReplicaCore replica,
            CatchUp catchUp,
            ReplicaContext context,
            int donorId,
            FetchResults range,
            long endOffset,
            long timeoutMillis) {
        super(replica, catchUp, context, donorId, timeoutMillis);
        this.range = range;
        this.endOffset = endOffset;
        nextIndex = range.fromIndex();
    }

    /** Runs on the donor. {@code callback} receives one byte, which is 1 if {@code keys} has another result for any row. */
    static void answerRequest(CompareKeys request, KeyIndex keys, Consumer<byte[]> callback) {
        int rowCount = Math.min(MAX_ROWS_PER_REQUEST, request.rows().length / ROW_BYTES);
        if (rowCount == 0) {
            callback.accept(new byte[1]);
        }
        ByteBuffer input = LittleEndian.wrap(request.rows());
        List<Boolean> differences = new ArrayList<>();
        for (int index = 0; index < rowCount; index++) {
            Row row = Row.decode(input);
            keys.lookUpKey(row.id(), lookup -> {
                differences.add(row.differsFrom(lookup));
                if (differences.size() == rowCount) {
                    callback.accept(new byte[] {(byte) (differences.contains(true) ? 1 : 0)});
                }
            });
        }
    }

    /** Starts the next read or request, if one is due. */
    ResultComparison.Outcome advanceComparison() {
        if (outcome == ResultComparison.Outcome.PENDING && uncomparedRows.isEmpty() && !isReading) {
            if (nextIndex > range.toIndex()) {
                outcome = ResultComparison.Outcome.EQUAL;
            } else {
                isReading = true;
                replica.getStore()
                        .exportHistory(
                                nextIndex, range.toIndex(), 0, context.tuning().chunkBytes(), this::onExported);
            }
        }
        advanceTransfer();
        return outcome;
    }

    @Override
    boolean isDataMissing() {
        return outcome == ResultComparison.Outcome.PENDING && !uncomparedRows.isEmpty();
    }

    @Override
    ChunkRequest createRequest(int round) {
        int maxRowCount = Math.min(MAX_ROWS_PER_REQUEST, 1 + context.tuning().chunkBytes() / ROW_BYTES);
        int rowCount = Math.min(maxRowCount, uncomparedRows.size());
        byte[] rows = new byte[rowCount * ROW_BYTES];
        ByteBuffer output = LittleEndian.wrap(rows);
        uncomparedRows.stream().limit(rowCount).forEach(row -> row.encode(output));
        return new CompareKeys(range.generation(), rows);
    }

    @Override
    void storeChunk(int senderId, ChunkRequest request, Chunk chunk, Consumer<Boolean> callback) {
        if (chunk.isEmpty()) {
            outcome = ResultComparison.Outcome.DONOR_FAILED;
        } else if (chunk.bytes()[0] != 0) {
            outcome = ResultComparison.Outcome.DIFFERENT;
        }
        for (int remaining = ((CompareKeys) request).rows().length / ROW_BYTES; remaining > 0; remaining--) {
            uncomparedRows.remove();
        }
        callback.accept(true);
    }

    private void onExported(ExportedHistory exported) {
        byte[] chunk = exported.chunk();
        long fromIndex = nextIndex;
        isReading = false;
        nextIndex = chunk.length == 0 ? Long.MAX_VALUE : exported.nextIndex();
        try {
            decodeEntries(chunk).stream()
                    .filter(applied -> applied.entry().index() >= fromIndex)
                    .forEach(this::addRows);
        } catch (DamagedFileException e) {
            outcome = ResultComparison.Outcome.DONOR_FAILED;
        }
        advanceComparison();
    }

    private void addRows(AppliedEntry applied) {
        if (applied.firstOffset() >= endOffset) {
            nextIndex = Long.MAX_VALUE;
            return;
        }
        for (AppliedRecordCursor records = new AppliedRecordCursor(applied); records.next(); ) {
            if (KeyId.isKeyEpoch(records.getBatch().getEpoch())) {
                uncomparedRows.add(new Row(
                        KeyId.of(records.getBatch()), records.getOffset(), computeChecksum(records.copyResult())));
            }
        }
    }

    private static int computeChecksum(byte[] result) {
        return FileBytes.computeChecksum(ByteBuffer.wrap(result), 0, result.length);
    }
}
