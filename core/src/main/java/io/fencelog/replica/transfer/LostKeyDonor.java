package io.fencelog.replica.transfer;

import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.BackupLayouts;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.history.LoggedKeys;
import io.fencelog.storage.LostHistory;
import io.fencelog.storage.LostHistoryFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads the idempotency keys of one shard's {@code lost-history} files on this node, for a {@code LostKeyImport}. */
public final class LostKeyDonor {
    private static final int KEY_BYTES = 5 * Long.BYTES;

    private final int shard;
    private final @Nullable ReplicaCore replica;
    private final ReplicaContext context;
    private boolean isReading;

    /** A key, and the entry that holds it. */
    public record SavedKey(long index, long term, KeyId id) {}

    /** {@code replica} is null if this node has none, since the files outlast it. */
    public LostKeyDonor(int shard, @Nullable ReplicaCore replica, ReplicaContext context) {
        this.shard = shard;
        this.replica = replica;
        this.context = context;
    }

    /** Returns the keys in a chunk from {@link #readKeys}. */
    public static List<SavedKey> decodeKeys(Chunk chunk) {
        List<SavedKey> keys = new ArrayList<>();
        for (ByteBuffer input = LittleEndian.wrap(chunk.bytes()); input.remaining() >= KEY_BYTES; ) {
            keys.add(new SavedKey(
                    input.getLong(), input.getLong(), new KeyId(input.getLong(), input.getLong(), input.getLong())));
        }
        return keys;
    }

    public void onFetch(int receiverId, long nonce, ChunkRequest.FetchLostKeys request) {
        readKeys(
                request,
                chunk -> context.network()
                        .send(
                                receiverId,
                                TrafficClass.BULK,
                                new CatchUpMessage.ChunkReply(shard, nonce, true, request, chunk)));
    }

    /** The chunk's next request equals {@code request} after the last file, and is null if this node cannot answer yet. */
    public void readKeys(ChunkRequest.FetchLostKeys request, Consumer<Chunk> callback) {
        if (isReading || holdsUnsavedHistory(request.generation())) {
            callback.accept(Chunk.UNAVAILABLE);
            return;
        }
        LostHistory lostHistory = context.host().getLostHistory();
        List<LostHistoryFile> files = lostHistory.getFiles().stream()
                .filter(file -> file.shard() == shard)
                .sorted(Comparator.comparing(LostHistoryFile::getName))
                .toList();
        long listingHash = files.stream()
                .flatMapToLong(file -> LongStream.of(file.fromIndex(), file.toIndex(), file.savedMillis()))
                .reduce(0, Hashing::combine);
        if (request.listingHash() != listingHash) {
            callback.accept(
                    createChunk(new ChunkRequest.FetchLostKeys(request.generation(), listingHash, 0, 0), List.of()));
        } else if (request.fileIndex() >= files.size()) {
            callback.accept(createChunk(request, List.of()));
        } else {
            isReading = true;
            lostHistory.readChunk(files.get(request.fileIndex()), request.position(), result -> {
                isReading = false;
                callback.accept(result.map(chunk -> createChunk(
                                new ChunkRequest.FetchLostKeys(
                                        request.generation(),
                                        listingHash,
                                        request.fileIndex() + (chunk.isLast() ? 1 : 0),
                                        chunk.nextPosition()),
                                chunk.entries()))
                        .orElse(Chunk.UNAVAILABLE));
            });
        }
    }

    /** A replica saves the entries of a lost history before it applies the generation that replaces them. */
    private boolean holdsUnsavedHistory(long generation) {
        return replica != null
                && replica.getHaltReason() == null
                && !replica.isLogEmpty()
                && replica.getState().getLostGeneration() < generation;
    }

    private static Chunk createChunk(ChunkRequest.FetchLostKeys next, List<AppliedEntry> entries) {
        List<SavedKey> keys = new ArrayList<>();
        entries.stream()
                .map(AppliedEntry::entry)
                .filter(entry -> Generation.of(entry.term()) < next.generation())
                .forEach(entry ->
                        LoggedKeys.visitIds(entry, id -> keys.add(new SavedKey(entry.index(), entry.term(), id))));
        byte[] bytes = new byte[keys.size() * KEY_BYTES];
        ByteBuffer output = LittleEndian.wrap(bytes);
        keys.forEach(key -> output.putLong(key.index)
                .putLong(key.term)
                .putLong(key.id.timeMillis())
                .putLong(key.id.highBits())
                .putLong(key.id.lowBits()));
        return new Chunk(0, 0, BackupLayouts.encode(next), bytes);
    }
}
