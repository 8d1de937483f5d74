package io.fencelog.server;

import io.fencelog.node.NodeStatus;
import io.fencelog.node.delivery.DeliveryStatus;
import io.fencelog.node.membership.NodeCapacity;
import io.fencelog.node.membership.NodeObservation;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.TimeSource;
import io.fencelog.server.service.ServerStatus;
import io.fencelog.server.service.ServerStatus.Phase;
import java.util.List;

/**
 * Hands the node's status to other threads. The event loop writes; any thread reads. A reader derives the current stall
 * from the time at which the next tick is due, so a stuck loop cannot hide behind its last good status.
 */
final class StatusPublisher {
    /** How long a stall that has ended stays in the status, at least. */
    private static final long LAG_WINDOW_MILLIS = 2500;

    private final TimeSource time;

    private volatile ServerStatus published;
    private volatile long tickDueMillis;
    private long windowStartMillis;
    private long windowLagMillis;
    private long previousWindowLagMillis;

    StatusPublisher(int nodeId, ClusterMetadata seedMetadata, TimeSource time) {
        this.time = time;
        NodeStatus recovering = new NodeStatus(
                nodeId,
                Health.STARTING,
                seedMetadata,
                DeliveryStatus.IDLE,
                List.of(),
                0,
                0,
                0,
                0,
                List.of(),
                List.of("recovering the data directory"),
                List.of(),
                false,
                NodeCapacity.UNKNOWN);
        published = new ServerStatus(recovering, recovering.health(), Phase.STARTING, 0, 0);
    }

    /** Called after each tick, and once before the first {@link #publishStatus}. */
    void recordTick(int nextDelayMillis) {
        long nowMillis = time.getMonotonicMillis();
        if (nowMillis - windowStartMillis >= LAG_WINDOW_MILLIS) {
            windowStartMillis = nowMillis;
            previousWindowLagMillis = windowLagMillis;
            windowLagMillis = 0;
        }
        windowLagMillis = Math.max(windowLagMillis, getStallMillis(published));
        tickDueMillis = nowMillis + nextDelayMillis;
    }

    void publishStatus(NodeStatus node, Phase phase, int clientConnections) {
        published = new ServerStatus(
                node, node.health(), phase, Math.max(windowLagMillis, previousWindowLagMillis), clientConnections);
    }

    ServerStatus getStatus() {
        ServerStatus status = published;
        long stallMillis = getStallMillis(status);
        Health health = stallMillis > NodeObservation.MAX_STALL_MILLIS ? Health.UNREADY : status.health();
        return new ServerStatus(
                status.node(),
                health,
                status.phase(),
                Math.max(status.loopLagMillis(), stallMillis),
                status.clientConnections());
    }

    private long getStallMillis(ServerStatus status) {
        return status.phase() == Phase.STARTING ? 0 : time.getMonotonicMillis() - tickDueMillis;
    }
}
