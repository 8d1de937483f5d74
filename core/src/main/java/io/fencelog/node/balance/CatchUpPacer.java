package io.fencelog.node.balance;

import io.fencelog.node.core.Interval;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.protocol.Setting;
import java.util.Collection;

/**
 * Sets the rate at which this node fetches snapshots, records and keys. A donor sends them from the event loop that also
 * commits, so a returning zone slows down while its peers' appends queue. See journal/region-loss-and-return.md.
 */
public final class CatchUpPacer {
    /** Even under a lasting overload, a replica must become whole. */
    private static final int MAX_DIVISOR = 8;

    private static final long STEP_MILLIS = 200;

    /** A report covers 600 ms, and a donor's backlog takes a while to build up. */
    private static final long RECOVERY_MILLIS = 2000;

    private final NodeContext context;
    private final PeerTable peers;
    private final Interval stepInterval = new Interval(STEP_MILLIS);
    private int divisor = 1;
    private long recoveryMillis;

    public CatchUpPacer(NodeContext context, PeerTable peers) {
        this.context = context;
        this.peers = peers;
    }

    public void tick(Collection<Integer> peerIds) {
        long nowMillis = context.clock().getNowMillis();
        if (stepInterval.tryRestart(nowMillis)) {
            if (context.replicas().countFetchingReplicas() == 0) {
                // The limit also applies to backups, which must keep up with the log.
                divisor = 1;
            } else if (peerIds.stream().anyMatch(this::isSaturated)) {
                divisor = Math.min(2 * divisor, MAX_DIVISOR);
                recoveryMillis = nowMillis + RECOVERY_MILLIS;
            } else if (nowMillis >= recoveryMillis) {
                divisor = Math.max(divisor / 2, 1);
                recoveryMillis = nowMillis + RECOVERY_MILLIS;
            }
        }
        long bytesPerSecond = context.metadataStore().getMetadata().getSetting(Setting.CATCH_UP_BYTES_PER_SECOND);
        context.storage().getScheduler().setTransferLimit(bytesPerSecond / divisor);
    }

    private boolean isSaturated(int peerId) {
        return peers.isAlive(peerId) && AppendDelay.of(peers.getLoad(peerId)).isSaturated();
    }
}
