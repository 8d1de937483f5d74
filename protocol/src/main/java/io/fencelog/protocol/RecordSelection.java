package io.fencelog.protocol;

import io.fencelog.api.RecordLink;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Collects the records of a {@link Request.ReadRecords}: from a leader's history, and at the caller from replies and from the archive. */
public final class RecordSelection {
    private static final int MAX_PAGE_BYTES = 1 << 20;

    private final int shard;
    private final Request.ReadRecords read;
    private final Queue<Long> offsets = new ArrayDeque<>();
    private final List<LinkedRecord> records = new ArrayList<>();
    private int remainingCount;

    /** The reply to a {@link Request.ReadRecords}. It ends early at a limit of bytes, and before a record that the leader lacks. */
    public record Page(long generation, long trimOffset, List<LinkedRecord> records) {
        public static Page decode(int shard, Reply reply) {
            DataInputStream input = new DataInputStream(new ByteArrayInputStream(((Reply.Value) reply).bytes()));
            try {
                Page page = new Page(input.readLong(), input.readLong(), new ArrayList<>());
                while (input.available() > 0) {
                    page.records.add(LinkedRecord.readFrom(shard, input));
                }
                return page;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        public Reply encode() {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            try (DataOutputStream output = new DataOutputStream(bytes)) {
                output.writeLong(generation);
                output.writeLong(trimOffset);
                for (int index = 0; index < records.size() && output.size() < MAX_PAGE_BYTES; index++) {
                    records.get(index).writeTo(output);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return new Reply.Value(bytes.toByteArray());
        }
    }

    public RecordSelection(int shard, Request.ReadRecords read) {
        this.shard = shard;
        this.read = read;
        remainingCount = read.maxRecords();
        for (ByteBuffer input = LittleEndian.wrap(read.offsets()); input.hasRemaining(); ) {
            offsets.add(input.getLong());
        }
    }

    /** Returns the offset of the next record to add, or a negative number if the selection is complete. */
    public long getNextOffset() {
        return remainingCount == 0 || offsets.isEmpty() ? -1 : offsets.element();
    }

    public List<LinkedRecord> getRecords() {
        return Collections.unmodifiableList(records);
    }

    /** Returns the request for the records that are still missing. */
    public Request.ReadRecords createRemainder() {
        return Request.ReadRecords.of(offsets, read.chainId(), remainingCount, read.maxPayloadBytes());
    }

    /** Adds the next records, while {@code entries} has them at or above {@code minOffset}. Returns whether it had any. */
    public boolean addEntries(List<AppliedEntry> entries, long minOffset) {
        int previousCount = records.size();
        List<LinkedRecord> decoded = List.of();
        long firstOffset = 0;
        AppliedEntry decodedEntry = null;
        while (getNextOffset() >= minOffset) {
            long offset = getNextOffset();
            if (offset < firstOffset || offset >= firstOffset + decoded.size()) {
                AppliedEntry entry = findEntry(entries, offset);
                if (entry == null) {
                    break;
                }
                // Most entries have one selected record. Any other is decoded twice at most.
                boolean isRepeated = decodedEntry != null && decodedEntry.firstOffset() == entry.firstOffset();
                firstOffset = isRepeated ? entry.firstOffset() : offset;
                decoded = LinkedRecord.decodeRange(
                        shard, entry, firstOffset, isRepeated ? entry.getEndOffset() : offset + 1);
                decodedEntry = entry;
            }
            addRecord(decoded.get((int) (offset - firstOffset)));
        }
        return records.size() > previousCount;
    }

    /** Adds the record at {@link #getNextOffset}. */
    public void addRecord(LinkedRecord record) {
        long offset = offsets.remove();
        if (offset != record.record().offset()) {
            throw new IllegalStateException("expected the record at offset=" + offset + ", found "
                    + record.record().offset());
        }
        records.add(record.truncatePayload(read.maxPayloadBytes()));
        remainingCount--;
        List<RecordLink> links = offsets.isEmpty() ? record.findLinks(read.chainId()) : List.of();
        if (!links.isEmpty() && links.get(0).previousOffset() < offset) {
            offsets.add(links.get(0).previousOffset());
        }
    }

    /** Omits the next records while they are below {@code endOffset}. That ends a chain. */
    public void skipRecords(long endOffset) {
        while (getNextOffset() >= 0 && getNextOffset() < endOffset) {
            offsets.remove();
            remainingCount--;
        }
    }

    private static @Nullable AppliedEntry findEntry(List<AppliedEntry> entries, long offset) {
        for (AppliedEntry entry : entries) {
            if (entry.firstOffset() <= offset && offset < entry.getEndOffset()) {
                return entry;
            }
        }
        return null;
    }
}
