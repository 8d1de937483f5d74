package io.fencelog.storage;

import io.fencelog.api.RequestId;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.SessionId;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.keys.RunContents;
import io.fencelog.storage.segment.BlockContents;
import io.fencelog.storage.wal.WalContents;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the records and keys in the fsynced bytes of data files. Damaged bytes, drafts and free WAL files hold none. */
public final class FileContents {
    private static final Pattern DATA_FILE_NAME = Pattern.compile(
            "(?:leftover_|damaged_|preserved_)?((wal-reserve|keys|open|segment|lost-history)_(-?\\d+)[^.]*).*");

    private final FileHeader header;
    private final BiPredicate<Integer, LogEntry> walEntryFilter;

    /** By the identity of the array, which a disk replaces whenever the file changes. */
    private final Map<byte[], Set<Item>> cachedItems = new WeakHashMap<>();

    /** A record or a key. */
    public sealed interface Item {}

    /** A record in a log entry. */
    public record StoredRecord(RequestId id) implements Item {}

    /** A key in a run, or in the log entry that settled it. */
    public record StoredKey(int shard, KeyId id) implements Item {}

    /** Ignores the entries of WAL files for whose shard and entry {@code walEntryFilter} returns false. */
    public FileContents(String clusterId, BiPredicate<Integer, LogEntry> walEntryFilter) {
        this.walEntryFilter = walEntryFilter;
        header = FileHeader.of(clusterId);
    }

    /** Ignores injected read errors, which may pass. The caller must not modify the result. */
    public Set<Item> readItems(MemoryDisk disk, String name) throws IOException {
        Matcher fields = DATA_FILE_NAME.matcher(name);
        if (!fields.matches()) {
            return Set.of();
        }
        byte[] bytes = disk.getDurableBytes(name);
        if (fields.group(2).equals("wal-reserve")) {
            return readWalItems(disk, Long.parseLong(fields.group(3)), bytes);
        }
        if (!cachedItems.containsKey(bytes)) {
            Set<Item> items = new HashSet<>();
            int shard = Integer.parseInt(fields.group(3));
            if (fields.group(2).equals("keys")) {
                RunContents.visitKeys(
                        header, FileName.parse(fields.group(1)), bytes, id -> items.add(new StoredKey(shard, id)));
            } else {
                BlockContents.visitEntries(shard, bytes, entry -> addItems(shard, entry, items));
            }
            cachedItems.put(bytes, items);
        }
        return cachedItems.get(bytes);
    }

    /** Not cached, because the last entry depends on the next file. */
    private Set<Item> readWalItems(MemoryDisk disk, long fileId, byte[] bytes) throws IOException {
        Set<Item> items = new HashSet<>();
        Optional<Identity> identity = Identity.readLatest(disk);
        if (identity.isPresent()) {
            new WalContents(identity.get().getFrameFormat(), (entry, shard) -> {
                        if (walEntryFilter.test(shard, entry)) {
                            addItems(shard, entry, items);
                        }
                    })
                    .visitEntries(
                            fileId,
                            bytes,
                            nextId -> disk.listFiles().stream()
                                    .filter(name -> name.contains("wal-reserve_" + nextId))
                                    .findFirst()
                                    .map(disk::getDurableBytes)
                                    .orElse(new byte[0]));
        }
        return items;
    }

    private static void addItems(int shard, LogEntry entry, Set<Item> items) {
        for (CommandCursor commands = new CommandCursor(entry); commands.next(); ) {
            if (commands.getType() == CommandCursor.BATCH_TYPE) {
                RecordBatch batch = new RecordBatch().wrap(commands.getData(), commands.getBodyIndex());
                SessionId session = batch.decodeSession();
                if (session.isKeyed()) {
                    items.add(new StoredKey(shard, KeyId.of(batch)));
                }
                while (batch.next()) {
                    items.add(new StoredRecord(
                            new RequestId(session.clientId(), shard, session.epoch(), batch.getSequence())));
                }
            } else if (commands.getType() == CommandType.RESOLVE.getId()
                    && CommandType.RESOLVE.decodeBody(
                                    commands.getData(), commands.getBodyIndex(), commands.getBodyLength())
                            instanceof Command.Resolve resolve
                    && resolve.session().isKeyed()) {
                items.add(new StoredKey(shard, KeyId.of(resolve.session(), resolve.firstSequence())));
            } else if (commands.getType() == CommandType.FENCE_KEY.getId()
                    && CommandType.FENCE_KEY.decodeBody(
                                    commands.getData(), commands.getBodyIndex(), commands.getBodyLength())
                            instanceof Command.FenceKey fence) {
                items.add(new StoredKey(shard, fence.id()));
            }
        }
    }
}
