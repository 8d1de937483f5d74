package io.fencelog.replica.transfer;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.ChunkRequest.FetchKeys;
import io.fencelog.protocol.ChunkRequest.FetchResults;
import io.fencelog.protocol.ChunkRequest.FetchSnapshot;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyCursor;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.fork.PrefixDonor;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.DiskWork;
import io.fencelog.storage.snapshot.SnapshotInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads this replica's snapshot, history and keys for peers and backups. Only a snapshot needs a lease: compaction deletes
 * only records below the replicated trim offset, which no receiver needs, and merges only enlarge the runs of keys.
 */
public final class ChunkDonor {
    /** A backup's wait stays below the timeout of a forwarded call. A peer's probes renew its wait. */
    private static final long MAX_WAIT_MILLIS = 1000;

    static final long PEER_LEASE_MILLIS = 3000;
    private static final long BACKUP_LEASE_MILLIS = 15_000;
    private static final int BACKUP_RECEIVER_ID = NodeInfo.NO_NODE;

    private final ReplicaCore replica;
    private final PrefixDonor prefixDonor;
    private final ReplicaContext context;
    private final ShardStore store;
    private final SnapshotLeases leases;
    private final List<Read> reads = new ArrayList<>();

    /** The lease of the last chunk sent to each peer, whose probes cannot name it until a chunk has arrived. */
    private final Map<Integer, Long> leaseIdsByReceiver = new HashMap<>();

    private final class Read {
        final int receiverId;
        final ChunkRequest request;
        final int maxBytes;
        final Consumer<Chunk> callback;
        final Runnable timeoutCallback;
        long deadlineMillis = context.getNowMillis() + MAX_WAIT_MILLIS;
        long minSnapshotIndex;
        boolean isSnapshotRequested;
        boolean isStarted;

        Read(int receiverId, ChunkRequest request, int maxBytes, Consumer<Chunk> callback, Runnable timeoutCallback) {
            this.receiverId = receiverId;
            this.request = request;
            this.maxBytes = maxBytes;
            this.callback = callback;
            this.timeoutCallback = timeoutCallback;
        }

        void finish(Chunk chunk) {
            if (reads.remove(this)) {
                callback.accept(chunk);
            }
        }
    }

    ChunkDonor(ReplicaCore replica, PrefixDonor prefixDonor, ReplicaContext context, ShardStore store) {
        this.prefixDonor = prefixDonor;
        this.replica = replica;
        this.context = context;
        this.store = store;
        leases = new SnapshotLeases(replica, context);
    }

    /** Streams chunks to a peer, which paces its fetches. It has one read per kind, so that repeated fetches cannot queue behind a hung disk. */
    void onFetch(int receiverId, CatchUpMessage.ChunkFetch fetch) {
        Long leaseId = leaseIdsByReceiver.get(receiverId);
        if (leaseId != null && fetch.maxBytes() == 0 && fetch.request() instanceof FetchSnapshot) {
            leases.renewLease(leaseId, PEER_LEASE_MILLIS);
        }
        Read previous = reads.stream()
                .filter(read -> read.receiverId == receiverId
                        && read.request.getClass() == fetch.request().getClass())
                .findAny()
                .orElse(null);
        if (fetch.maxBytes() != 0) {
            if (previous == null || !previous.isStarted) {
                replaceRead(previous, receiverId, fetch);
            }
        } else if (previous == null) {
            sendReply(receiverId, fetch, false, Chunk.UNAVAILABLE);
        } else {
            previous.deadlineMillis = context.getNowMillis() + MAX_WAIT_MILLIS;
            if (fetch.request() instanceof FetchSnapshot) {
                // With another nonce, this reply shows only that the connection works.
                sendReply(
                        receiverId,
                        new CatchUpMessage.ChunkFetch(
                                fetch.shard(), fetch.nonce() ^ Long.MIN_VALUE, 0, fetch.request()),
                        false,
                        Chunk.UNAVAILABLE);
            }
        }
    }

    private void replaceRead(@Nullable Read previous, int receiverId, CatchUpMessage.ChunkFetch fetch) {
        reads.remove(previous);
        Read read = new Read(
                receiverId,
                fetch.request(),
                context.tuning().chunkBytes(),
                chunk -> sendChunk(receiverId, fetch, chunk),
                () -> {});
        // The log's base may advance faster than snapshots are written.
        read.minSnapshotIndex =
                previous == null ? replica.getRaft().getLog().getBaseIndex() : previous.minSnapshotIndex;
        reads.add(read);
        tryStartRead(read);
    }

    /** Reads one chunk when the disk scheduler allows it. */
    public void readForBackup(ChunkRequest request, Consumer<Chunk> callback, Runnable timeoutCallback) {
        int chunkBytes = context.tuning().chunkBytes();
        Read read = new Read(
                BACKUP_RECEIVER_ID,
                request,
                request instanceof FetchSnapshot ? (int) Disk.alignToPage(chunkBytes) : chunkBytes,
                chunk -> {
                    context.scheduler()
                            .chargeBytes(DiskWork.BACKUP, Math.max(0, chunk.bytes().length - getMinBackupReadBytes()));
                    callback.accept(chunk);
                },
                timeoutCallback);
        read.minSnapshotIndex = request instanceof FetchSnapshot fetch ? fetch.minIndex() : 0;
        reads.add(read);
        tryStartRead(read);
    }

    /** A read is charged this at its start, and its other bytes at its end. Most of a follower's chunks are far from full. */
    private int getMinBackupReadBytes() {
        return context.tuning().chunkBytes() / 4;
    }

    public long countBackupReads() {
        return reads.stream()
                .filter(read -> read.receiverId == BACKUP_RECEIVER_ID)
                .count();
    }

    long getPinnedIndex() {
        return leases.getPinnedIndex();
    }

    boolean isIdle() {
        return reads.isEmpty() && leases.isEmpty();
    }

    void tick() {
        if (isIdle()) {
            return;
        }
        for (Read read : List.copyOf(reads)) {
            if (context.getNowMillis() < read.deadlineMillis) {
                tryStartRead(read);
            } else if ((read.receiverId == BACKUP_RECEIVER_ID || !read.isStarted) && reads.remove(read)) {
                read.timeoutCallback.run();
            }
        }
        leases.closeExpiredLeases(context.getNowMillis());
    }

    void stop() {
        List.copyOf(reads).forEach(read -> read.finish(Chunk.UNAVAILABLE));
        leases.closeExpiredLeases(Long.MAX_VALUE);
    }

    private void sendChunk(int receiverId, CatchUpMessage.ChunkFetch fetch, Chunk chunk) {
        if (chunk.findNextRequest() instanceof FetchSnapshot continuation) {
            leaseIdsByReceiver.put(receiverId, continuation.leaseId());
        }
        int remainingBytes = fetch.maxBytes() - chunk.bytes().length;
        ChunkRequest next = remainingBytes <= 0
                        || context.network().isCongested(receiverId, RaftMessage.LogFetch.getAnswerClass(fetch.nonce()))
                ? null
                : chunk.findNextRequest();
        sendReply(receiverId, fetch, next == null, chunk);
        if (next != null) {
            onFetch(receiverId, new CatchUpMessage.ChunkFetch(fetch.shard(), fetch.nonce(), remainingBytes, next));
        }
    }

    private void sendReply(int receiverId, CatchUpMessage.ChunkFetch fetch, boolean isLast, Chunk chunk) {
        context.network()
                .send(
                        receiverId,
                        RaftMessage.LogFetch.getAnswerClass(fetch.nonce()),
                        new CatchUpMessage.ChunkReply(fetch.shard(), fetch.nonce(), isLast, fetch.request(), chunk));
    }

    private void tryStartRead(Read read) {
        if (read.isStarted
                || (read.request instanceof FetchSnapshot fetch
                        && fetch.position() == 0
                        && !tryPrepareSnapshot(read))) {
            return;
        }
        read.isStarted = true;
        if (read.receiverId != BACKUP_RECEIVER_ID) {
            readChunk(read);
            return;
        }
        context.scheduler().submitStep(DiskWork.BACKUP, completion -> {
            boolean isWaiting = reads.contains(read);
            if (isWaiting) {
                readChunk(read);
            }
            completion.accept(isWaiting ? getMinBackupReadBytes() : 0);
        });
    }

    private boolean tryPrepareSnapshot(Read read) {
        SnapshotInfo latest = store.getSnapshot();
        if (latest == null || latest.index() < read.minSnapshotIndex) {
            // A snapshot that failed for lack of space is attempted again only by the next request.
            if (replica.getSnapshots().isSaving()) {
                store.expediteSnapshot();
            } else if (!read.isSnapshotRequested) {
                read.isSnapshotRequested = true;
                replica.saveSnapshot();
            }
            return false;
        }
        // A peer waits for the hashes of a check that covers the snapshot.
        if (read.receiverId != BACKUP_RECEIVER_ID
                && replica.isServing()
                && replica.getState().getHashCheck().getIndex() < latest.index()) {
            replica.propose(Command.CheckHash.WITHOUT_HASH);
        }
        return true;
    }

    /** The receiver cannot compare records or keys with its own, so neither a lost history nor a replica that may have diverged offers any. */
    private void readChunk(Read read) {
        boolean isCurrent = replica.getRaft().hasCurrentHistory();
        if (replica.getHaltReason() != null) {
            read.finish(Chunk.UNAVAILABLE);
        } else if (read.request instanceof FetchSnapshot fetch) {
            leases.readChunk(
                    fetch,
                    read.maxBytes,
                    read.receiverId == BACKUP_RECEIVER_ID ? BACKUP_LEASE_MILLIS : PEER_LEASE_MILLIS,
                    read::finish);
        } else if (replica.hasDisputedResults()
                && (read.request instanceof FetchHistory || read.request instanceof FetchKeys)) {
            read.finish(Chunk.UNAVAILABLE);
        } else if (read.request instanceof FetchHistory fetch
                && isCurrent
                && fetch.generation() == replica.getState().getLostGeneration()) {
            readHistory(
                    fetch,
                    read,
                    nextIndex -> new FetchHistory(fetch.generation(), nextIndex, fetch.toIndex(), fetch.fromOffset()));
        } else if (read.request instanceof FetchResults fetch && read.receiverId != BACKUP_RECEIVER_ID) {
            readHistory(
                    new FetchHistory(fetch.generation(), fetch.fromIndex(), fetch.toIndex(), fetch.fromOffset()),
                    read,
                    nextIndex -> new FetchResults(fetch.generation(), nextIndex, fetch.toIndex(), fetch.fromOffset()));
        } else if (read.request instanceof ChunkRequest.CompareKeys comparison
                && read.receiverId != BACKUP_RECEIVER_ID) {
            KeyComparison.answerRequest(
                    comparison,
                    store.getKeyIndex(),
                    answer -> read.finish(Chunk.of(replica.getTerm(), replica.getAppliedIndex(), null, answer)));
        } else if (read.request instanceof FetchKeys fetch
                && isCurrent
                && fetch.generation() == getKeyGeneration(read)) {
            readKeys(fetch, read);
        } else if (read.request instanceof FetchKeys fetch
                && fetch.generation() == Generation.UNSPECIFIED
                && read.receiverId != BACKUP_RECEIVER_ID
                && !replica.isAwaitingGeneration()) {
            readTailKeys(fetch, read);
        } else if (read.request instanceof FetchKeys fetch && read.receiverId != BACKUP_RECEIVER_ID) {
            readSharedKeys(fetch, read);
        } else if (read.request instanceof ChunkRequest.FetchTerms && read.receiverId != BACKUP_RECEIVER_ID) {
            read.finish(prefixDonor.describeTerms(read.receiverId));
        } else if (read.request instanceof ChunkRequest.CountKeys request && read.receiverId != BACKUP_RECEIVER_ID) {
            prefixDonor.countKeys(request, read::finish);
        } else {
            read.finish(Chunk.UNAVAILABLE);
        }
    }

    /** A peer names the generation of its term. A backup names that of the state, which a restore raises without the term. */
    private long getKeyGeneration(Read read) {
        return read.receiverId == BACKUP_RECEIVER_ID
                ? replica.getState().getLostGeneration()
                : Generation.of(replica.getTerm());
    }

    private void readHistory(FetchHistory fetch, Read read, LongFunction<ChunkRequest> nextRequestFactory) {
        long appliedIndex = replica.getAppliedIndex();
        store.exportHistory(fetch.fromIndex(), fetch.toIndex(), fetch.fromOffset(), read.maxBytes, exported -> {
            ChunkRequest next =
                    exported.nextIndex() > fetch.toIndex() ? null : nextRequestFactory.apply(exported.nextIndex());
            read.finish(Chunk.of(replica.getTerm(), appliedIndex, next, exported.chunk()));
        });
    }

    /** A replica with lost history donates the keys that precede it, and denies having the others. */
    private void readSharedKeys(FetchKeys fetch, Read read) {
        long sharedCount = prefixDonor.getSharedKeyCount(fetch.generation());
        KeyCursor cursor = fetch.cursor();
        if (sharedCount <= 0) {
            read.finish(Chunk.UNAVAILABLE);
        } else if (cursor.endOrdinal() <= sharedCount) {
            readKeys(fetch, read);
        } else if (cursor.fromOrdinal() < sharedCount) {
            readKeys(
                    new FetchKeys(fetch.generation(), new KeyCursor(cursor.fromOrdinal(), sharedCount, KeyId.MIN)),
                    read);
        } else {
            read.finish(Chunk.of(replica.getTerm(), replica.getAppliedIndex(), null, new byte[0]));
        }
    }

    /** Answers a {@link TailKeyReceiver}. A replica that has applied its committed entries also denies having any later key. */
    private void readTailKeys(FetchKeys fetch, Read read) {
        List<KeyCursor> missingRanges = new ArrayList<>(store.getKeyIndex().getGaps());
        if (replica.getAppliedIndex() == replica.getRaft().getLog().getCommitIndex()) {
            missingRanges.add(new KeyCursor(store.getKeyIndex().findEndOrdinal(), Long.MAX_VALUE, KeyId.MIN));
        }
        readKeys(fetch, read, missingRanges);
    }

    private void readKeys(FetchKeys fetch, Read read) {
        readKeys(fetch, read, store.getKeyIndex().getGaps());
    }

    private void readKeys(FetchKeys fetch, Read read, List<KeyCursor> missingRanges) {
        long appliedIndex = replica.getAppliedIndex();
        // An empty chunk denies having the keys, but an export is also empty while they are in memory or not applied.
        boolean lacksKeys = fetch.cursor().isCoveredBy(missingRanges);
        store.getKeyIndex()
                .getTransfer()
                .exportChunk(
                        fetch.cursor(),
                        (bytes, next) -> read.finish(
                                bytes.length == 0 && !lacksKeys
                                        ? Chunk.UNAVAILABLE
                                        : Chunk.of(
                                                replica.getTerm(),
                                                appliedIndex,
                                                next == null ? null : new FetchKeys(fetch.generation(), next),
                                                bytes)));
    }
}
