package io.fencelog.storage;

import io.fencelog.protocol.LogEntry;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.wal.WalProgress;
import io.fencelog.storage.wal.WalReader;
import io.fencelog.storage.wal.WalRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds manifests, log tails and node values from WAL records.
 *
 * <p>Replay may start at any record. An entry that is replayed and not later discarded is in the log, because every
 * write that could discard it follows it.
 */
final class WalReplay implements WalReader.Listener {
    final SortedMap<Integer, Manifest> manifests = new TreeMap<>();
    final SortedMap<Integer, byte[]> nodeValues = new TreeMap<>();
    final List<String> damage = new ArrayList<>();
    final Set<FileName> damagedFiles = new LinkedHashSet<>();

    /** Where the invalid frame after the last valid one starts, if there is one. */
    @Nullable
    String discardedFrame;

    /** The last record that tells the directory from its copies. */
    @Nullable
    WalRecord originRecord;

    /** The last record of the marker file, unless records are missing after it. */
    @Nullable
    WalRecord markerAfterDamage;

    private long writeId;

    private Map<Integer, ReplayedEntries> entriesByShard = new HashMap<>();

    /** The logs just before the first damage. They are never mixed with later entries: a truncation may be missing. */
    private Map<Integer, ReplayedEntries> entriesBeforeDamage = new HashMap<>();

    /** The entries before each damage, until a later record resets or deletes their replica. */
    private final SortedMap<Integer, List<ReplayedEntries>> earlierPartsByShard = new TreeMap<>();

    @Override
    public void onRecordStart(long sequence) {
        writeId = WalProgress.getReplayedWriteId(sequence);
    }

    @Override
    public void onRecord(WalRecord record) throws DamagedFileException {
        int key = record.key();
        switch (record.type()) {
            case ENTRY -> getEntries(key).appendEntry(new ReplayedEntry(record.body(), writeId));
            case REWRITTEN_ENTRY -> getEntries(key).addRewrittenEntry(new ReplayedEntry(record.body(), writeId));
            case MANIFEST -> putManifest(key, Manifest.decode(record.data()));
            case RESET -> {
                removeShard(key);
                putManifest(key, Manifest.decode(record.data()));
            }
            case DELETE_SHARD -> removeShard(key);
            case NODE_VALUE -> nodeValues.put(key, record.data());
            case BOOT -> originRecord = record;
            case MARKER_FILE -> {
                originRecord = record;
                markerAfterDamage = record;
            }
            case MARKER, RELEASE -> {}
        }
    }

    @Override
    public void onDamage(String description) {
        markerAfterDamage = null;
        if (damage.isEmpty()) {
            entriesBeforeDamage = entriesByShard;
        }
        entriesByShard.forEach((shard, entries) -> earlierPartsByShard
                .computeIfAbsent(shard, key -> new ArrayList<>())
                .add(entries));
        entriesByShard = new HashMap<>();
        damage.add(description);
    }

    @Override
    public void onDamagedFile(FileName name) {
        damagedFiles.add(name);
    }

    @Override
    public void onDiscardedFrame(FileName name, int position) {
        discardedFrame = name + " at position=" + position;
    }

    @Override
    public void onReadError(String description) {
        markerAfterDamage = null;
        damage.add(description);
    }

    /** Returns the consecutive entries of {@code shard} after {@code syncedIndex}. */
    List<ReplayedEntry> getTail(int shard, long syncedIndex) {
        List<ReplayedEntry> tail = getEntries(shard).getConsecutiveAfter(syncedIndex);
        ReplayedEntries beforeDamage = entriesBeforeDamage.get(shard);
        return tail.isEmpty() && beforeDamage != null ? beforeDamage.getConsecutiveAfter(syncedIndex) : tail;
    }

    /** Returns, as ranges of consecutive indexes, the entries that follow a shard's sync point and are no part of its tail. */
    SortedMap<Integer, List<List<LogEntry>>> findDetachedEntries() {
        SortedMap<Integer, List<List<LogEntry>>> rangesByShard = new TreeMap<>();
        Stream.concat(earlierPartsByShard.keySet().stream(), List.copyOf(entriesByShard.keySet()).stream())
                .forEach(shard -> rangesByShard.computeIfAbsent(shard, this::findDetachedRanges));
        return rangesByShard;
    }

    private List<List<LogEntry>> findDetachedRanges(int shard) {
        Manifest manifest = manifests.get(shard);
        long syncedIndex = manifest == null ? 0 : manifest.syncPoint().index();
        List<ReplayedEntry> tail = manifest == null ? List.of() : getTail(shard, syncedIndex);
        List<ReplayedEntries> parts = new ArrayList<>(earlierPartsByShard.getOrDefault(shard, List.of()));
        parts.add(getEntries(shard));
        List<List<LogEntry>> ranges = new ArrayList<>();
        for (ReplayedEntries part : parts) {
            long nextIndex = 0;
            for (ReplayedEntry replayed : part.getAll()) {
                LogEntry entry = replayed.entry();
                long position = entry.index() - syncedIndex - 1;
                if (position >= tail.size()
                        || (position >= 0 && tail.get((int) position).entry().term() != entry.term())) {
                    if (entry.index() != nextIndex) {
                        ranges.add(new ArrayList<>());
                    }
                    ranges.get(ranges.size() - 1).add(entry);
                    nextIndex = entry.index() + 1;
                }
            }
        }
        return ranges;
    }

    /** Returns the entries after the sync point of the shard's latest manifest. */
    ReplayedEntries getEntries(int shard) {
        return entriesByShard.computeIfAbsent(shard, key -> new ReplayedEntries());
    }

    private void putManifest(int shard, Manifest manifest) {
        Manifest previous = manifests.put(shard, manifest);
        long syncedIndex = manifest.syncPoint().index();
        getEntries(shard).removeThrough(syncedIndex);
        if (previous == null
                || previous.incarnation() != manifest.incarnation()
                || previous.syncPoint().index() != syncedIndex) {
            entriesBeforeDamage.remove(shard);
        }
    }

    private void removeShard(int shard) {
        manifests.remove(shard);
        entriesByShard.remove(shard);
        earlierPartsByShard.remove(shard);
        entriesBeforeDamage.remove(shard);
    }
}
