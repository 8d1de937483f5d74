package io.fencelog.raft;

import io.fencelog.protocol.Generation;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RaftMessage;
import java.util.List;

/**
 * What the roles and the recovery of one replica share.
 *
 * @param bootId random per instance, not per process: a replica can be deleted and created again without a restart
 */
record ShardContext(
        int shard,
        long bootId,
        RaftContext node,
        RaftOwner owner,
        RaftLog log,
        DurableState state,
        LogConflicts conflicts) {
    int getNodeId() {
        return node.nodeId();
    }

    long getNowMillis() {
        return node.getNowMillis();
    }

    /** Returns the round trip within which a majority of the voters answers, or 0 unless a majority is alive. */
    long getMajorityRoundTripMillis() {
        return log.getMembership().voters().stream()
                .filter(voterId -> voterId == getNodeId() || getPeers().isAlive(voterId))
                .mapToLong(voterId -> voterId == getNodeId() ? 0 : getPeers().getRoundTripMillis(voterId))
                .sorted()
                .skip(log.getMembership().getMajority() - 1L)
                .findFirst()
                .orElse(0);
    }

    Peers getPeers() {
        return node.peers();
    }

    long getTerm() {
        return state.getTerm();
    }

    /**
     * Stores a peer's {@code entries}, as {@link RaftLog#merge} describes. Returns false, and stores none, while the entries
     * that they would replace are of a lost history and not yet saved.
     *
     * @param peerLastTerm the term of the last entry in the peer's log
     */
    boolean tryMergeEntries(List<LogEntry> entries, long peerLastTerm) {
        long conflictIndex = log.findConflictIndex(entries);
        if (conflictIndex <= log.getLastIndex()
                && isForkedAt(conflictIndex, entries, peerLastTerm)
                && !owner.trySaveForkedEntries(conflictIndex)) {
            return false;
        }
        for (LogEntry entry : entries) {
            state.markIfLate(entry, log);
        }
        long truncatedCount = log.merge(entries);
        if (truncatedCount > 0) {
            owner.onTruncated(truncatedCount);
        }
        return true;
    }

    /**
     * Two logs that both hold entries of a term are equal through the first of those (Raft section 5.3). So a term that occurs
     * in both after a conflict had two leaders, and this log's entries may have committed under one of them. A generation starts
     * without a majority, so the entries that it replaces may have committed too, unless an elected leader had replaced them before.
     */
    private boolean isForkedAt(long conflictIndex, List<LogEntry> entries, long peerLastTerm) {
        return isReplacedByGeneration(conflictIndex, entries, peerLastTerm)
                || log.hasTermFrom(conflictIndex, peerLastTerm)
                || entries.stream()
                        .anyMatch(entry ->
                                entry.index() >= conflictIndex && log.hasTermFrom(conflictIndex, entry.term()));
    }

    private boolean isReplacedByGeneration(long conflictIndex, List<LogEntry> entries, long peerLastTerm) {
        long generation = Generation.of(log.getEntry(conflictIndex).term());
        return generation < Generation.of(peerLastTerm)
                && entries.stream()
                        .noneMatch(
                                entry -> entry.term() > log.getLastTerm() && Generation.of(entry.term()) == generation);
    }

    /**
     * Returns whether peers should treat this replica as failed, because its disk completes no write. A replica that the majority needs
     * waits longer: its silence would only add an election. It gives up in the end, because its own links may hide that majority.
     */
    boolean isDiskStalled() {
        long stallMillis = owner.getDiskStallMillis();
        return stallMillis > 2L * node.quorumTimeoutMillis()
                && (stallMillis > 5L * node.quorumTimeoutMillis()
                        || log.getMembership()
                                .isQuorum(voterId ->
                                        voterId != getNodeId() && getPeers().isAlive(voterId)));
    }

    /**
     * Drops {@code message} while the disk is stalled: replies would satisfy the CheckQuorum of a leader that cannot
     * commit, or offer a donor that cannot read.
     */
    void send(int nodeId, RaftMessage message) {
        if (!isDiskStalled()) {
            state.sendWhenDurable(nodeId, message);
        }
    }
}
