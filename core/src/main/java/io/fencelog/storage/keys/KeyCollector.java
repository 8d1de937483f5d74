package io.fencelog.storage.keys;

import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.KeyCursor;
import io.fencelog.protocol.KeyId;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Assembles a short range of ordinals in memory, from the {@link KeyChunk}s of several peers. */
public final class KeyCollector {
    private final long fromOrdinal;
    private final boolean keepsEntries;

    // These are indexed by the distance from fromOrdinal.
    private final long[] lowBits;
    private final BitSet hasId = new BitSet();
    private final BitSet isAnswered = new BitSet();
    private final BitSet isDenied = new BitSet();
    private final SortedMap<Integer, byte[]> entries = new TreeMap<>();

    private long horizonMillis;
    private boolean hasAbandonedKeys;

    /** Unless {@code keepsEntries} is true, it keeps only what {@link #extendIdHash} needs: 8 bytes for each key. */
    public KeyCollector(long fromOrdinal, int ordinalCount, boolean keepsEntries) {
        this.fromOrdinal = fromOrdinal;
        this.keepsEntries = keepsEntries;
        lowBits = new long[ordinalCount];
    }

    public long getEndOrdinal() {
        return fromOrdinal + lowBits.length;
    }

    /** Returns the first range that was neither received whole nor denied, or null. */
    public @Nullable KeyCursor findOpenRange() {
        int from = isAnswered.nextClearBit(0);
        int end = isAnswered.nextSetBit(from);
        return from == lowBits.length
                ? null
                : new KeyCursor(fromOrdinal + from, end < 0 ? getEndOrdinal() : fromOrdinal + end, KeyId.MIN);
    }

    /** Adds a chunk of a part of {@link #findOpenRange}. The chunks of one range must arrive in order, from its first. */
    public void addChunk(KeyChunk chunk) {
        byte[] bytes = chunk.entries();
        for (int position = 0; position < bytes.length; position += KeyEntries.getLength(bytes, position)) {
            addEntry(Arrays.copyOfRange(bytes, position, position + KeyEntries.getLength(bytes, position)));
        }
        horizonMillis = Math.max(horizonMillis, chunk.horizonMillis());
        hasAbandonedKeys |= chunk.hasAbandonedKeys();
        if (chunk.isLast()) {
            setRange(isAnswered, chunk.start());
        }
    }

    /** Notes that no peer has any key of {@code range}. */
    public void denyRange(KeyCursor range) {
        setRange(isAnswered, range);
        setRange(isDenied, range);
    }

    public boolean hasDeniedRange() {
        return !isDenied.isEmpty();
    }

    /** Gives each denied ordinal the verdict {@link KeyLookup.Settled#LOST}, and the ID at its position in {@code ids}. */
    public void markDeniedKeysAsLost(List<KeyId> ids) {
        isDenied.stream().filter(index -> !hasId.get(index)).forEach(index -> {
            byte[] entry = KeyEntries.encodeEntry(ids.get(index), KeyLookup.Settled.LOST);
            KeyEntries.putOrdinal(entry, 0, fromOrdinal + index);
            addEntry(entry);
        });
    }

    /** Continues a shard's hash of the IDs before this range, or returns nothing if an ID is missing, as an expired one is. */
    public OptionalLong extendIdHash(long idHash) {
        return hasId.cardinality() == lowBits.length
                ? OptionalLong.of(Arrays.stream(lowBits).reduce(idHash, Hashing::combine))
                : OptionalLong.empty();
    }

    /** Returns the kept entries as the only chunk of the whole range. */
    public KeyChunk toChunk() {
        ByteArrayOutputStream sorted = new ByteArrayOutputStream();
        entries.values().stream()
                .sorted((left, right) -> KeyEntries.compareIds(left, 0, right, 0))
                .forEach(sorted::writeBytes);
        KeyCursor range = new KeyCursor(fromOrdinal, getEndOrdinal(), KeyId.MIN);
        return new KeyChunk(range, KeyId.MIN, true, horizonMillis, sorted.toByteArray(), hasAbandonedKeys);
    }

    private void addEntry(byte[] entry) {
        int index = Math.toIntExact(KeyEntries.getOrdinal(entry, 0) - fromOrdinal);
        lowBits[index] = KeyEntries.decodeId(entry, 0).lowBits();
        hasId.set(index);
        if (keepsEntries) {
            entries.put(index, entry);
        }
    }

    private void setRange(BitSet bits, KeyCursor range) {
        bits.set(Math.toIntExact(range.fromOrdinal() - fromOrdinal), Math.toIntExact(range.endOrdinal() - fromOrdinal));
    }
}
