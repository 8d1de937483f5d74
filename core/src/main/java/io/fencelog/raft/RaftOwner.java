package io.fencelog.raft;

import io.fencelog.protocol.LogEntry;
import java.util.List;
import java.util.function.Consumer;

/** The replica around one {@link Raft} instance. */
public interface RaftOwner {
    /** Asks for a snapshot from {@code donorId}, to be passed to {@link Raft#installSnapshot}. Called repeatedly. An {@code urgent} one is not paced. */
    void fetchSnapshot(int donorId, boolean urgent);

    boolean isReceivingSnapshot();

    /** Returns an applied index that covers the latest trim of records or expiry of keys, or 0 without either. */
    long getTrimIndex();

    /** Returns whether the latest snapshot covers the applied {@code index}, and otherwise starts one. Called until it does. */
    boolean prepareSnapshot(long index);

    /**
     * Reads the applied entry at {@code previousIndex} and about {@code maxBytes} of its successors, up to the first that is
     * not stored. {@code callback} runs in a later task, and is followed by a {@link Raft#flush}.
     */
    void readAppliedEntries(long previousIndex, int maxBytes, Consumer<List<LogEntry>> callback);

    /** Returns whether a peer whose log ends at {@code previousIndex} gets the evicted entries sooner than a snapshot. */
    boolean isLogCheaperThanSnapshot(long previousIndex);

    /** Returns whether a peer whose log ends at {@code previousIndex} gets the evicted entries, because a snapshot of them has just failed. */
    boolean isLogReplacingSnapshot(long previousIndex);

    long getAppliedIndex();

    /** Returns an index after which every applied entry has a higher term than {@code term}. */
    long findTermEndIndex(long term);

    /** Returns whether the log of {@code donorId} is known to continue the committed entries. Called until it is. */
    boolean verifyDonor(int donorId);

    /** Returns whether the uncommitted entries from {@code fromIndex} on are saved as lost history. Called until they are. */
    boolean trySaveForkedEntries(long fromIndex);

    /** Returns whether a peer has reported another state hash than this replica's, and no majority has decided. */
    boolean isStateDisputed();

    /** Returns whether the replica holds every retained record. */
    boolean isHistoryComplete();

    /** Returns for how long writes have waited without any of them becoming durable, or 0. */
    long getDiskStallMillis();

    /** Returns how long to leave an election to preferred replicas. Distinct delays prevent split votes. */
    long getElectionDelayMillis();

    /** Returns the nodes that should hold this shard, which an outdated log may not name. */
    List<Integer> getPlacement();

    void onTruncated(long entryCount);

    /** Reports the end of recovery, through a Rejoin or from peers. */
    void onRecovered(boolean rejoined);
}
