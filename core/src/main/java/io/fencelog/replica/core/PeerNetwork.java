package io.fencelog.replica.core;

import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.TrafficClass;

/** Sends messages to other nodes, connecting on demand. Called on the event loop; it never blocks or calls back. */
public interface PeerNetwork {
    /** Queues a message for the end of this loop iteration. Drops it if the peer is unreachable or far behind. */
    void send(int nodeId, TrafficClass trafficClass, PeerMessage message);

    /** Returns whether the connection's outbound buffer is above its high-water mark. */
    boolean isCongested(int nodeId, TrafficClass trafficClass);

    /** Returns whether part of a message from {@code nodeId} has arrived, so that its later messages wait for bandwidth. */
    boolean isReceiving(int nodeId, TrafficClass trafficClass);

    /** Returns whether {@code nodeId} has just rejected a connection because it is reading its WAL. False where that read takes no time. */
    default boolean isReadingWal(int nodeId) {
        return false;
    }

    /** Reports the shortest recent round trip to {@code nodeId}. Messages to a distant peer may wait for a small part of it, to share packets. */
    default void setBaseRoundTripMillis(int nodeId, double roundTripMillis) {}

    /** Returns whether this node's threads have processors of their own and poll, so that a further packet wakes nobody. */
    default boolean isPolling() {
        return false;
    }

    /** Returns whether the nodes use TLS, and so authenticate every caller. */
    default boolean usesTls() {
        return false;
    }
}
