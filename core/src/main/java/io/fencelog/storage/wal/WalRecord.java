package io.fencelog.storage.wal;

import io.fencelog.api.Limits;
import io.fencelog.protocol.LogEntry;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.EntryKinds;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * One write. It refers to its data without copying it.
 *
 * <pre>
 * int32 dataLength, int8 type, int8 entryKind, int32 key, int64 index, int64 term, data          (little-endian)
 * </pre>
 *
 * @param key the shard, or the key of a node value
 * @param body an entry, or the numbers and data of another type
 */
public record WalRecord(Type type, int key, LogEntry body) {
    static final int HEADER_BYTES = 26;
    static final int MAX_DATA_BYTES = 32 << 20;

    private static final int SHARD_BIT_OFFSET = 2;
    private static final List<Type> TYPES = List.of(Type.values());

    /** Files store the position of each constant, so constants are only appended. */
    public enum Type {
        /** Has no effect. Its frame proves that the previous frame was fsynced. */
        MARKER,
        /** A log entry that discards the entries at and after its index. */
        ENTRY,
        /** A copy of a log entry from an older file. It discards nothing, so a partial rewrite loses nothing. */
        REWRITTEN_ENTRY,
        /** The manifest of a replica. */
        MANIFEST,
        /** A manifest that also discards all of the replica's earlier entries in this log. */
        RESET,
        DELETE_SHARD,
        NODE_VALUE,
        /** Before directory format 3: {@code index} is the fingerprint of the identity file {@code key}. */
        BOOT,
        /** Frees the files whose sequence is below {@code index}. */
        RELEASE,
        /** The marker file has the file ID {@code index} and the inode ID {@code term} in the boot {@code key}. */
        MARKER_FILE
    }

    public WalRecord {
        Limits.checkRange("WAL record length", body.length(), 0, MAX_DATA_BYTES);
    }

    public static WalRecord ofBytes(Type type, int key, byte[] data) {
        return of(type, key, 0, 0, data);
    }

    public static WalRecord ofNumber(Type type, int key, long number) {
        return of(type, key, number, 0, new byte[0]);
    }

    /** The data is a bit set. Bit 0 tells it from the empty data of earlier releases, and the metadata shard has bit 1. */
    public static WalRecord ofMarkerFile(int generation, long fileId, long inodeId, Set<Integer> storedShards) {
        BitSet bits = new BitSet();
        bits.set(0);
        storedShards.forEach(shard -> bits.set(shard + SHARD_BIT_OFFSET));
        return of(Type.MARKER_FILE, generation, fileId, inodeId, bits.toByteArray());
    }

    /** Returns whether this {@link Type#MARKER_FILE} record proves that the node had no replica outside {@code shards}. */
    public boolean listsOnlyShards(Set<Integer> shards) {
        BitSet bits = BitSet.valueOf(data());
        return bits.get(0) && bits.stream().skip(1).allMatch(bit -> shards.contains(bit - SHARD_BIT_OFFSET));
    }

    private static WalRecord of(Type type, int key, long index, long term, byte[] data) {
        return new WalRecord(type, key, new LogEntry(index, term, LogEntry.Kind.BARRIER, data));
    }

    public long index() {
        return body.index();
    }

    public long term() {
        return body.term();
    }

    public byte[] data() {
        return body.data();
    }

    public int getEncodedBytes() {
        return HEADER_BYTES + body.length();
    }

    void encodeHeader(ByteBuffer output) {
        output.putInt(body.length()).put((byte) TYPES.indexOf(type)).put(EntryKinds.encode(body.kind()));
        output.putInt(key).putLong(index()).putLong(term());
    }

    /** Returns a record whose {@code data} the caller has yet to fill. */
    static WalRecord decodeHeader(ByteBuffer input) throws DamagedFileException {
        if (input.remaining() < HEADER_BYTES) {
            throw new DamagedFileException("a record header has only " + input.remaining() + " bytes");
        }
        int dataLength = input.getInt();
        int type = input.get();
        if (dataLength < 0 || dataLength > MAX_DATA_BYTES || type < 0 || type >= TYPES.size()) {
            throw new DamagedFileException("invalid record: type=" + type + ", dataLength=" + dataLength);
        }
        LogEntry.Kind entryKind = EntryKinds.decode(input.get());
        return new WalRecord(
                TYPES.get(type),
                input.getInt(),
                new LogEntry(input.getLong(), input.getLong(), entryKind, new byte[dataLength]));
    }
}
