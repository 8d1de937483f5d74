package io.fencelog.node.peer;

import io.fencelog.protocol.Membership;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.TimeSource;
import io.fencelog.replica.core.TimestampSource;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.LongSupplier;
import org.agrona.collections.Long2LongHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this node's wall clock with those in its peers' heartbeats.
 *
 * <p>A shard's timestamps never decrease, so one that is too high lasts and one that is too low does not. Every estimate
 * therefore errs low: a peer's clock is extrapolated with the {@code LoopClock}, which skips pauses, the heartbeat's
 * delay is not added, and an even number of clocks yields the lower median.
 */
public final class ClusterClock implements TimestampSource {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);

    /** Exceeds the delay of heartbeats between nodes that can form a majority. */
    private static final long TOLERANCE_MILLIS = 1000;

    /** After a pause, this node's clock seems ahead until it has read the heartbeats in its sockets. */
    private static final long MIN_REPORTED_DURATION_MILLIS = 500;

    private static final long NO_HEARTBEAT = Long.MIN_VALUE;

    private final int ownId;
    private final TimeSource time;
    private final LongSupplier loopClock;

    /** By node ID: the peer's wall clock minus {@link #loopClock}. */
    private final Long2LongHashMap offsetsByPeer = new Long2LongHashMap(NO_HEARTBEAT);

    private long lastAgreementMillis;
    private long reportedErrorMillis;

    public ClusterClock(int ownId, TimeSource time, LongSupplier loopClock) {
        this.ownId = ownId;
        this.time = time;
        this.loopClock = loopClock;
    }

    public void onHeartbeat(int senderId, PeerMessage.Heartbeat heartbeat) {
        offsetsByPeer.put(senderId, heartbeat.wallMillis() - loopClock.getAsLong());
    }

    @Override
    public long findTimestampMillis(Membership membership) {
        long ownMillis = time.getWallMillis();
        long ownOffset = ownMillis - loopClock.getAsLong();
        int heardCount = 0;
        int agreeingCount = 0;
        for (int voterId : membership.voters()) {
            long offset = voterId == ownId ? ownOffset : offsetsByPeer.get(voterId);
            heardCount += offset == NO_HEARTBEAT ? 0 : 1;
            agreeingCount += offset != NO_HEARTBEAT && Math.abs(offset - ownOffset) <= TOLERANCE_MILLIS ? 1 : 0;
        }
        if (agreeingCount >= membership.getMajority()) {
            return ownMillis;
        }
        return heardCount < membership.getMajority() ? UNKNOWN : computeMedianMillis(ownMillis, membership.voters());
    }

    /** Updates {@link #findProblems} from the clocks of {@code livePeerIds}. */
    public void compareWithPeers(Collection<Integer> livePeerIds) {
        long ownMillis = time.getWallMillis();
        long[] clocks = sortClocks(ownMillis, livePeerIds);
        // Of two medians, the nearer one counts, so that a correct clock is not blamed for one wrong peer.
        long errorMillis =
                ownMillis - Math.max(clocks[(clocks.length - 1) / 2], Math.min(clocks[clocks.length / 2], ownMillis));
        if (Math.abs(errorMillis) <= TOLERANCE_MILLIS) {
            lastAgreementMillis = loopClock.getAsLong();
            reportedErrorMillis = 0;
        } else if (loopClock.getAsLong() - lastAgreementMillis >= MIN_REPORTED_DURATION_MILLIS) {
            if (reportedErrorMillis == 0) {
                LOG.warn("{}", describeError(errorMillis));
            }
            reportedErrorMillis = errorMillis;
        }
    }

    public List<String> findProblems() {
        return reportedErrorMillis == 0 ? List.of() : List.of(describeError(reportedErrorMillis));
    }

    private String describeError(long errorMillis) {
        return "the clock of node=%d is %d s %s the median of its peers' clocks; check its time synchronization"
                .formatted(ownId, Math.round(Math.abs(errorMillis) / 1000.0), errorMillis > 0 ? "ahead of" : "behind");
    }

    private long computeMedianMillis(long ownMillis, Collection<Integer> nodeIds) {
        long[] clocks = sortClocks(ownMillis, nodeIds);
        return clocks[(clocks.length - 1) / 2];
    }

    /** Returns {@code ownMillis} and the known clocks of the peers among {@code nodeIds}, in ascending order. */
    private long[] sortClocks(long ownMillis, Collection<Integer> nodeIds) {
        long[] clocks = new long[nodeIds.size() + 1];
        int clockCount = 0;
        clocks[clockCount++] = ownMillis;
        for (int nodeId : nodeIds) {
            long offset = offsetsByPeer.get(nodeId);
            if (offset != NO_HEARTBEAT) {
                clocks[clockCount++] = loopClock.getAsLong() + offset;
            }
        }
        Arrays.sort(clocks, 0, clockCount);
        return Arrays.copyOf(clocks, clockCount);
    }
}
