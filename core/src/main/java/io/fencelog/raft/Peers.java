package io.fencelog.raft;

import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.TrafficClass;

/** The other nodes, as the replicas of one node see them. */
public interface Peers {
    void send(int nodeId, RaftMessage message);

    /** Returns whether replication to {@code nodeId} should wait for its connection to drain. */
    boolean isCongested(int nodeId);

    /** Like {@link #isCongested}, for the connection that carries a {@link RaftMessage.LogChunk}. */
    boolean isConnectionCongested(int nodeId, TrafficClass trafficClass);

    /** Returns whether part of a message has arrived on that connection, so that later ones wait for bandwidth. */
    boolean isConnectionReceiving(int nodeId, TrafficClass trafficClass);

    /** Returns the time since the last message of any shard from {@code nodeId}. */
    long getSilenceMillis(int nodeId);

    /** Returns the silence after which {@code nodeId} counts as failed. */
    long getFailureTimeoutMillis(int nodeId);

    /**
     * Returns the latest round trip of heartbeats with {@code nodeId}, or 0 before the first. Once the sample is older than both its own
     * value and the quorum timeout, returns at most half that timeout, so that one delay does not hide a later failure.
     */
    long getRoundTripMillis(int nodeId);

    /** Returns the shortest recent round trip with {@code nodeId}, which is mostly distance. */
    double getMinRoundTripMillis(int nodeId);

    /** As {@link #getMinRoundTripMillis}, over about a minute, so that congestion does not raise it. */
    double getBaseRoundTripMillis(int nodeId);

    /** Returns the highest disk position that {@code nodeId} ever reported. */
    long getObservedDiskPosition(int nodeId);

    /** Returns whether {@code nodeId} sent a message within its failure timeout, and has not disconnected since. */
    boolean isAlive(int nodeId);

    /** Returns whether the disk of {@code nodeId} fell to the space that it needs to apply a trim, and has not recovered. */
    boolean isOutOfSpace(int nodeId);

    /** Returns whether {@code nodeId} runs, but can send no message until it has read its WAL. */
    boolean isReadingWal(int nodeId);
}
