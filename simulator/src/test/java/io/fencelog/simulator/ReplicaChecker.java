package io.fencelog.simulator;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.Raft;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.AppliedState;
import io.fencelog.replica.core.Applier;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.LostHistoryFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;

/** Compares the replicas of a node with the {@link CommittedLog} after each iteration of its event loop. */
final class ReplicaChecker {
    private final IntFunction<CommittedLog> logs;
    private final Coverage coverage;
    private final RemovalChecker removals;
    private final BitSet damagedNodeIds = new BitSet();
    private final BitSet corruptedNodeIds = new BitSet();
    private final Set<Map.Entry<Integer, LostHistoryFile>> checkedFiles = new HashSet<>();
    private final BitSet gapPermittedNodeIds = new BitSet();
    private final Int2ObjectHashMap<BitSet> outvotedShardsByNode = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Int2ObjectHashMap<Progress>> progressByNode = new Int2ObjectHashMap<>();

    private boolean disabled;

    /** What has been checked of one replica. */
    private static final class Progress {
        /** The committed entries that no replica had applied at the last check. One iteration may apply and evict them. */
        final List<LogEntry> unrecordedEntries = new ArrayList<>();

        final Replica replica;
        final RetentionChecker retention;
        long appliedIndex;

        /** The committed prefix that storage has reported as fsynced. */
        long durableIndex;

        /** The highest term in any message that this replica has sent. */
        long sentTerm;

        /** Whether the replica was trusted when it was loaded, on a disk that no fault has ever damaged. */
        boolean expectsTrust;

        DiskTrust trust = DiskTrust.INTACT;

        Progress(Replica replica, RetentionChecker retention) {
            this.replica = replica;
            this.retention = retention;
        }
    }

    ReplicaChecker(IntFunction<CommittedLog> logs, Coverage coverage) {
        this.logs = logs;
        this.coverage = coverage;
        removals = new RemovalChecker(logs);
    }

    void disable() {
        disabled = true;
        progressByNode.clear();
    }

    void checkNode(SimulatedNode node) {
        if (disabled) {
            return;
        }
        List<LostHistoryFile> savedFiles = node.isRunning()
                ? node.getProcess().getStorage().getLostHistory().getFiles()
                : List.of();
        for (LostHistoryFile file : savedFiles) {
            if (checkedFiles.add(Map.entry(node.id, file)) && !isUndecidedTail(node, file)) {
                throw new Violation("no-false-report-of-loss", "node=" + node.id + " saved " + file);
            }
        }
        Int2ObjectHashMap<Progress> progressByShard = getProgressByShard(node.id);
        for (Replica replica : node.getReplicas()) {
            Progress progress = progressByShard.get(replica.getShard());
            if (progress == null || progress.replica != replica) {
                boolean isRestarted = progress != null && progress.replica.getHaltReason() == null;
                progress = new Progress(
                        replica, isRestarted ? progress.retention : new RetentionChecker(node.id, replica.getShard()));
                progress.expectsTrust =
                        !damagedNodeIds.get(node.id) && replica.getRaft().getDiskTrust() == DiskTrust.INTACT;
                progressByShard.put(replica.getShard(), progress);
            }
            checkReplica(node.id, progress);
            if (replica.getHaltReason() == null && !gapPermittedNodeIds.get(node.id)) {
                progress.retention.checkReplica(
                        replica,
                        node.getProcess().getStorage().getShards().get(replica.getShard()),
                        logs.apply(replica.getShard()),
                        savedFiles);
            }
        }
        removals.checkNode(node);
    }

    /** Unapplied entries from before format 3 are saved if the donor of a snapshot cannot tell whether they committed. */
    private boolean isUndecidedTail(SimulatedNode node, LostHistoryFile file) {
        List<AppliedEntry> entries = new ArrayList<>();
        try {
            file.readEntries(node.disk.getFiles().copy(false), entries::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        // Only applied entries are saved with offsets.
        return file.toIndex() < logs.apply(file.shard()).getFirstFormat3Index()
                && entries.stream().allMatch(entry -> entry.getEndOffset() == 0);
    }

    /** A crash alone must not lose what storage had reported as fsynced. */
    void checkRestartedNode(SimulatedNode node) {
        for (Replica replica : node.getReplicas()) {
            Progress previous = getProgressByShard(node.id).get(replica.getShard());
            boolean deleted = previous == null || previous.replica.getHaltReason() != null;
            boolean reportedLoss = corruptedNodeIds.get(node.id)
                    && !replica.getRaft().getDiskTrust().isTrusted();
            if (!deleted && !reportedLoss) {
                checkRestartedReplica(node.id, replica, previous);
            }
        }
        checkNode(node);
    }

    /** Stops expecting the earlier writes of {@code nodeId} on its disk. */
    void forgetDisk(int nodeId) {
        progressByNode.remove(nodeId);
        damagedNodeIds.set(nodeId);
    }

    /** Lets the replicas of {@code nodeId} lose fsynced state at any later restart, if they then start as untrusted. */
    void allowReportedLoss(int nodeId) {
        damagedNodeIds.set(nodeId);
        corruptedNodeIds.set(nodeId);
        allowGaps(nodeId);
    }

    boolean isCorrupted(int nodeId) {
        return corruptedNodeIds.get(nodeId);
    }

    /** Declares damage to the segments or key runs of {@code nodeId}, which opens gaps and leaves its replicas trusted. */
    void allowGaps(int nodeId) {
        gapPermittedNodeIds.set(nodeId);
    }

    void recordSentTerm(int nodeId, RaftMessage message) {
        Progress progress = getProgressByShard(nodeId).get(message.shard());
        if (progress != null) {
            progress.sentTerm = Math.max(progress.sentTerm, message.term());
        }
    }

    private static void checkRestartedReplica(int nodeId, Replica replica, Progress previous) {
        Raft raft = replica.getRaft();
        if (raft.getLog().getLastIndex() < previous.durableIndex || raft.getTerm() < previous.sentTerm) {
            throw new Violation(
                    "fsynced-state-survives",
                    "node=%d restarted shard=%d with lastIndex=%d and term=%d; expected at least %d and %d"
                            .formatted(
                                    nodeId,
                                    replica.getShard(),
                                    raft.getLog().getLastIndex(),
                                    raft.getTerm(),
                                    previous.durableIndex,
                                    previous.sentTerm));
        }
        checkTrust(nodeId, replica, previous);
    }

    private static void checkTrust(int nodeId, Replica replica, Progress progress) {
        if (progress.expectsTrust && replica.getRaft().getDiskTrust() != DiskTrust.INTACT) {
            throw new Violation(
                    "no-false-evidence-of-loss",
                    "node=%d has trust=%s in shard=%d"
                            .formatted(nodeId, replica.getRaft().getDiskTrust(), replica.getShard()));
        }
    }

    private Int2ObjectHashMap<Progress> getProgressByShard(int nodeId) {
        return progressByNode.computeIfAbsent(nodeId, key -> new Int2ObjectHashMap<>());
    }

    /** Accepts a halt for wrong stored results also from a later process of {@code nodeId}. */
    void recordDivergence(int nodeId, int shard) {
        outvotedShardsByNode.computeIfAbsent(nodeId, unused -> new BitSet()).set(shard);
    }

    private void checkReplica(int nodeId, Progress progress) {
        Replica replica = progress.replica;
        if (replica.getHaltReason() != null && DivergentMachine.hasDiverged(replica)) {
            recordDivergence(nodeId, replica.getShard());
            return;
        }
        if (replica.getHaltReason() != null
                && replica.getHaltReason().contains("stored results")
                && outvotedShardsByNode.getOrDefault(nodeId, new BitSet()).get(replica.getShard())) {
            return;
        }
        if (replica.getHaltReason() != null) {
            throw new Violation("no-halted-replica", "node=" + nodeId + ": " + replica.getHaltReason());
        }
        CommittedLog committed = logs.apply(replica.getShard());
        RaftLog log = replica.getRaft().getLog();
        if (replica.isLeading()) {
            committed.recordLeader(replica.getRaft().getTerm(), nodeId);
            committed.recordLeaderCommit(log.getCommitIndex());
        }
        long index = log.getDurableIndex();
        while (index > Math.max(committed.getLastIndex(), log.getBaseIndex())
                && committed.recordDurableEntry(nodeId, log.getEntry(index))) {
            index--;
        }
        if (replica.getAppliedIndex() != progress.appliedIndex) {
            checkAppliedEntries(nodeId, progress, committed);
        }
        progress.unrecordedEntries.clear();
        long firstUnrecordedIndex = Math.max(committed.getLastIndex(), log.getBaseIndex()) + 1;
        for (long entryIndex = firstUnrecordedIndex; entryIndex <= log.getCommitIndex(); entryIndex++) {
            progress.unrecordedEntries.add(log.getEntry(entryIndex));
        }
        // The base of an installed snapshot is known to be on disk only once a later entry is.
        if (log.getDurableIndex() > log.getBaseIndex()) {
            progress.durableIndex = Math.min(log.getDurableIndex(), log.getCommitIndex());
        }
        checkTrust(nodeId, replica, progress);
        countRecovery(progress, replica.getRaft().getDiskTrust());
    }

    private static void checkAppliedEntries(int nodeId, Progress progress, CommittedLog committed) {
        Replica replica = progress.replica;
        RaftLog log = replica.getRaft().getLog();
        for (LogEntry entry : progress.unrecordedEntries) {
            if (entry.index() == committed.getLastIndex() + 1 && entry.index() <= log.getBaseIndex()) {
                committed.recordCommittedEntry(nodeId, entry, log.getMembership());
            }
        }
        for (long index = Math.max(progress.appliedIndex, log.getBaseIndex()) + 1;
                index <= replica.getAppliedIndex();
                index++) {
            committed.recordCommittedEntry(nodeId, log.getEntry(index), log.getMembership());
        }
        progress.appliedIndex = replica.getAppliedIndex();
        if (readState(replica, ShardState::getStateHash) != committed.getStateHash(progress.appliedIndex)
                && !DivergentMachine.hasDiverged(replica)) {
            throw new Violation(
                    "state-agreement",
                    "node=%d has a wrong state hash in shard=%d at index=%d"
                            .formatted(nodeId, replica.getShard(), progress.appliedIndex));
        }
    }

    /** {@link Replica#getState} would recall a state that this loop iteration has lent. Its worker has not started yet. */
    static <T> T readState(Replica replica, Function<ShardState, T> getter) {
        Object applier = readField(ReplicaCore.class, replica, "applier");
        ShardState state = ((AppliedState) readField(Applier.class, applier, "applied")).state;
        state.setLent(false);
        T value = getter.apply(state);
        state.setLent(replica.isStateLent());
        return value;
    }

    private static Object readField(Class<?> type, Object owner, String name) {
        try {
            Field field = type.getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError(type + " has no field " + name, exception);
        }
    }

    private void countRecovery(Progress progress, DiskTrust trust) {
        if (trust == DiskTrust.INTACT && progress.trust != DiskTrust.INTACT) {
            coverage.count(
                    progress.trust == DiskTrust.COPIED
                            ? RareState.COPIED_DIRECTORY_RECOVERED
                            : RareState.LOST_DISK_RECOVERED);
        }
        progress.trust = trust;
    }
}
