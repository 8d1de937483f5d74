package io.fencelog.storage;

import io.fencelog.protocol.Generation;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.TimeSource;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.raft.RaftLog;
import io.fencelog.raft.Survivor;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.StorageOptions;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.MutableBoolean;

/** The data directory of a stopped node, opened to start a generation on replicas that may lack acknowledged entries. */
public final class UnsafeRecovery implements AutoCloseable {
    private final int nodeId;
    private final DiskStorage storage;
    private final Map<Integer, SalvagedLog> logsByShard = new HashMap<>();

    private UnsafeRecovery(int nodeId, DiskStorage storage) {
        this.nodeId = nodeId;
        this.storage = storage;
    }

    /** Locks the directory, and leaves it unchanged unless {@link #startGeneration} or a caller of {@link #getStorage} writes. Changes are durable when {@link #close} returns. */
    public static UnsafeRecovery open(Disk disk) throws IOException {
        return open(disk, StorageOptions.forHeap(0), TimeSource.SYSTEM);
    }

    /** Like {@link #open(Disk)}, with the simulator's sizes and clock. */
    public static UnsafeRecovery open(Disk disk, StorageOptions options, TimeSource time) throws IOException {
        Identity identity = Identity.readRequired(disk);
        return new UnsafeRecovery(
                identity.nodeId(),
                DiskStorage.openOffline(disk, identity.clusterId(), identity.nodeId(), options, time, false));
    }

    /** Makes the next start treat the directory of a stopped node as a copy. Durable on return. */
    public static void markAsCopied(Disk disk) throws IOException {
        Identity.readRequired(disk);
        try (Closeable unused = disk.lock()) {
            MarkerFile.markAsCopied(disk);
        }
    }

    public int getNodeId() {
        return nodeId;
    }

    public Storage getStorage() {
        return storage;
    }

    /** Returns each replica with the log that verified segments and the WAL yield. */
    public List<Survivor> surveyReplicas() throws IOException {
        List<Survivor> survivors = new ArrayList<>();
        for (Map.Entry<Integer, DiskShardStore> shard : storage.shards.entrySet()) {
            SalvagedLog log = loadLog(shard.getKey(), shard.getValue());
            survivors.add(new Survivor(
                    nodeId,
                    shard.getKey(),
                    Math.max(log.stored.term(), log.entries.getLastTerm()),
                    log.entries.getCommitIndex(),
                    log.entries.getStatus(log.stored),
                    log.entries.getMembership().voters(),
                    log.isOpening(nodeId),
                    false));
        }
        return survivors;
    }

    /**
     * Makes this node's replica the sole voter if it is {@code chosen}, and otherwise untrusted.
     *
     * @param keptIndex the chosen replica moves its entries after this index to a {@link LostHistoryFile}
     * @param wholeCopy whether the shard serves only once its other replicas vote again
     */
    public void startGeneration(long generation, Survivor chosen, long keptIndex, boolean wholeCopy)
            throws IOException {
        DiskShardStore store = storage.shards.get(chosen.shard());
        if (store == null) {
            return;
        }

        SalvagedLog log = loadLog(chosen.shard(), store);
        if (chosen.nodeId() == nodeId
                && log.entries.getLastIndex() != chosen.log().lastIndex()) {
            throw new IOException(
                    "the log of shard=%d on node=%d ends at lastIndex=%d, but the plan expected %d; check the disk for read errors, and run the command again"
                            .formatted(
                                    chosen.shard(),
                                    nodeId,
                                    log.entries.getLastIndex(),
                                    chosen.log().lastIndex()));
        }
        storage.startWriting();
        long term = Generation.getBase(generation);
        HardState state = log.stored.withVote(term, NodeInfo.NO_NODE);
        store.saveHardState(state.withTrust(DiskTrust.LOST));
        if (chosen.nodeId() == nodeId) {

            saveLostEntries(chosen.shard(), log.entries.getEntriesAfter(keptIndex));
            store.lifecycle.adoptSalvagedEntries(log.tailMatches);
            Membership previous = log.entries.getMembership();
            Membership membership = Membership.ofSoleVoter(
                    previous.metadataVersion(), nodeId, wholeCopy ? previous.voters() : List.of());
            store.appendEntry(new LogEntry(keptIndex + 1, term, LogEntry.Kind.MEMBERSHIP, membership.encode()));
            store.saveHardState(state.withTrust(DiskTrust.INTACT));
            storage.finishOfflineWork();
        }
    }

    @Override
    public void close() throws IOException {
        try (storage) {
            if (storage.getWalBacklogBytes() > 0) {
                storage.startWriting();
            }
        }
    }

    private void saveLostEntries(int shard, List<LogEntry> entries) throws IOException {
        MutableBoolean isSaved = new MutableBoolean();
        storage.getLostHistory().saveUnappliedEntries(shard, entries, isSaved::set);
        storage.finishOfflineWork();
        if (!isSaved.get()) {
            throw new IOException("node=%d has no space for a lost-history file of shard=%d".formatted(nodeId, shard));
        }
    }

    private SalvagedLog loadLog(int shard, DiskShardStore store) throws IOException {
        SalvagedLog log = logsByShard.get(shard);
        if (log == null) {
            log = new SalvagedLog(store);
            for (CommitMark mark : CommitMark.readMarks(storage)) {
                if (mark.shard() == shard) {
                    log.entries.restoreCommitIndex(mark.index(), mark.term());
                }
            }
            logsByShard.put(shard, log);
        }
        return log;
    }

    private static final class SalvagedLog {
        final HardState stored;
        final RaftLog entries;

        /** Whether the WAL's tail continues the entries from segments (Raft's log matching property). */
        private final boolean tailMatches;

        SalvagedLog(DiskShardStore store) throws IOException {
            entries = new RaftLog(store);
            stored = store.recover((base, state) -> entries.reset(base), applied -> restoreApplied(applied.entry()))
                    .hardState();

            store.history.salvageEntries(this::restoreApplied);
            long salvagedIndex = entries.getLastIndex();
            List<LogEntry> tail = store.log.getTail();
            tailMatches = salvagedIndex == store.log.getManifest().syncPoint().index()
                    || tail.stream()
                            .anyMatch(entry -> entry.index() == salvagedIndex && entry.term() == entries.getLastTerm());
            if (tailMatches) {
                tail.stream()
                        .filter(entry -> entry.index() > salvagedIndex)
                        .forEach(entry -> entries.restore(entry, false));
            }
        }

        /** Only the start of a whole copy has that many learners in a membership from before its generation. */
        boolean isOpening(int nodeId) {
            Membership membership = entries.getMembership();
            return membership.voters().contains(nodeId)
                    && membership.learners().size() >= membership.voters().size()
                    && Generation.of(membership.metadataVersion()) < Generation.of(entries.getLastTerm());
        }

        private void restoreApplied(LogEntry entry) {
            entries.restore(entry, true);
            entries.evict(Long.MAX_VALUE, entry.index());
        }
    }
}
