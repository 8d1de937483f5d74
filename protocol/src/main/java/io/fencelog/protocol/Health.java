package io.fencelog.protocol;

import java.util.Locale;

/**
 * A node's assessment of itself, from worst to best. Leadership, client routing, the readiness probe and safe-to-stop all
 * follow this value.
 */
public enum Health {
    /** Has not yet loaded and recovered its replicas. */
    STARTING,
    /** Stops, is stalled, isolated or slower than its peers, or has no leader for most of its shards. */
    UNREADY,
    /** Can forward calls, but its disk is full or slow, or most voters of a shard have another state hash. */
    DEGRADED,
    /** Works, but still catches up, or has recently been in a worse state. */
    WARMING_UP,
    /** The only state in which a node attracts leaders and clients. */
    NORMAL;

    /** Returns whether a load balancer should send the node calls. */
    public boolean isReady() {
        return compareTo(DEGRADED) >= 0;
    }

    /** Returns whether the node keeps its leaders, and counts toward the majority that must remain when a peer stops. */
    public boolean isReliable() {
        return compareTo(WARMING_UP) >= 0;
    }

    /** Returns the spelling in JSON and in messages. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
