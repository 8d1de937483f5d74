package io.fencelog.node.health;

import io.fencelog.node.core.Interval;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.LinkTiming;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.TimeSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node is much slower than its peers, which no timeout reveals. It compares the delay of the node's
 * best link with that of their median ones, so neither a slow peer nor a distant zone makes it slow. The disk is not measured, because a
 * leader commits with the fsyncs of its followers. See journal/slow-nodes.md.
 */
public final class SlownessDetector {
    private static final Logger LOG = LoggerFactory.getLogger(SlownessDetector.class);

    private static final String PROBLEM_PREFIX = "the node is slower than its peers: ";
    private static final int HEARTBEATS_PER_PERIOD = 4;
    private static final long DELAY_MARGIN_MICROS = 5000;

    /** From this delay of the median link on, which every commit takes, neither a fast link nor the peers' warm-up excuses a node. */
    private static final long SEVERE_DELAY_MICROS = 250_000;

    /** One stall, however long, affects at most three periods. */
    private static final int MIN_DELAYED_PERIODS = 5;

    private static final int RECENT_PERIODS_MASK = 0b111111;
    private static final int MIN_LOSS_COUNT = 4;

    /** The stalls of slower peers cannot be told from retransmissions. */
    private static final long MAX_PEER_DELAY_FOR_LOSS_MICROS = 10_000;

    /** Once the median link drops this many of 64 heartbeats, neither the peers' stalls nor their warm-up excuses a node. */
    private static final int SEVERE_SKIPPED_COUNT = 32;

    /** Fewer delayed periods or losses keep a node slow than make it slow. */
    private static final int MIN_CONTINUING_COUNT = 2;

    private final TimeSource time;
    private final LoopMeter loop;
    private final IntFunction<PeerMessage.@Nullable Heartbeat> liveHeartbeats;
    private final Interval period;
    private final Int2ObjectHashMap<LinkMeter> links = new Int2ObjectHashMap<>();
    private int reportedDelayMicros;
    private int reportedLossCount;
    private long meanPeerDelayMicros;
    private int delayedPeriodBits;
    private @Nullable String problem;
    private long problemStartMillis;
    private boolean confirmed;

    /** {@code liveHeartbeats} returns the last heartbeat of a peer, or null unless the peer is alive. */
    public SlownessDetector(
            TimeSource time,
            LoopMeter loop,
            int heartbeatMillis,
            IntFunction<PeerMessage.@Nullable Heartbeat> liveHeartbeats) {
        this.time = time;
        this.loop = loop;
        this.liveHeartbeats = liveHeartbeats;
        period = new Interval(Math.max(100, HEARTBEATS_PER_PERIOD * heartbeatMillis));
    }

    /** Returns how this node is slower than its peers, or null if it is not. */
    @Nullable
    String getProblem() {
        return problem;
    }

    /** Returns whether the problem has outlasted the delay of the peers' reports, which may show that they are as slow. */
    boolean isConfirmed() {
        return confirmed;
    }

    /** Returns whether a long delay has yet to be confirmed. A needless transfer over such links would stall its shard for seconds. */
    boolean isAwaitingReports() {
        return problem != null && !confirmed && reportedDelayMicros >= SEVERE_DELAY_MICROS / 2;
    }

    LinkTiming createTiming(int peerId) {
        return getLink(peerId).createTiming(time.getMonotonicNanos() / 1000, reportedDelayMicros, reportedLossCount);
    }

    public void onTiming(int peerId, LinkTiming timing) {
        long nowMicros = time.getMonotonicNanos() / 1000;
        getLink(peerId).onTiming(timing, nowMicros, loop.getRecentDelayMicros(nowMicros));
    }

    public long getRoundTripMillis(int peerId) {
        return getLink(peerId).getRoundTripMicros() / 1000;
    }

    public void onPeerDisconnected(int peerId) {
        getLink(peerId).onDisconnected();
    }

    void tick(Collection<Integer> peerIds, Health ownHealth) {
        // The loop's clock skips stalls, so it would prolong the periods of the very node that stalls.
        long nowMillis = time.getMonotonicMillis();
        if (!period.tryRestart(nowMillis)) {
            return;
        }
        // A normal node yields only to a normal majority, so that a starved cluster does not move all leaders to one
        // node.
        // Any other is judged before its warm-up ends, and so before it gets a leader.
        String finding = comparePeriod(peerIds, ownHealth == Health.NORMAL ? Health.NORMAL : Health.WARMING_UP);
        loop.startPeriod();
        if (finding != null && problem == null) {
            problemStartMillis = nowMillis;
            LOG.warn("{}; moving its leaders and clients to other nodes", finding);
        } else if (finding == null && problem != null) {
            LOG.info("the node is no longer slower than its peers");
        }
        problem = finding;
        confirmed = problem != null
                && 1000 * (nowMillis - problemStartMillis) >= reportedDelayMicros
                && (reportedDelayMicros < SEVERE_DELAY_MICROS || (delayedPeriodBits & 1) != 0);
    }

    private @Nullable String comparePeriod(Collection<Integer> peerIds, Health minPeerHealth) {
        List<LinkMeter> liveLinks = new ArrayList<>();
        List<PeerMessage.Heartbeat> heartbeats = new ArrayList<>();
        for (int peerId : peerIds) {
            PeerMessage.Heartbeat heartbeat = liveHeartbeats.apply(peerId);
            if (heartbeat != null && heartbeat.timing().sequence() > 0) {
                liveLinks.add(getLink(peerId));
                heartbeats.add(heartbeat);
            }
        }
        delayedPeriodBits = delayedPeriodBits << 1 & RECENT_PERIODS_MASK;
        if (liveLinks.isEmpty()) {
            return null;
        }
        long[] linkDelays = sortValues(liveLinks, LinkMeter::takeMaxDelayMicros);
        long[] lossCounts = sortValues(liveLinks, LinkMeter::getLossCount);
        int medianIndex = (liveLinks.size() - 1) / 2;
        reportedDelayMicros =
                (int) Math.min(Integer.MAX_VALUE, Math.max(loop.getMaxDelayMicros(), linkDelays[medianIndex]));
        reportedLossCount = (int) lossCounts[medianIndex];
        boolean isSevere = linkDelays[medianIndex] >= SEVERE_DELAY_MICROS;
        boolean hasSevereLoss = sortValues(liveLinks, LinkMeter::getSkippedCount)[medianIndex] >= SEVERE_SKIPPED_COUNT;
        Health minHealth = isSevere || hasSevereLoss ? Health.WARMING_UP : minPeerHealth;
        List<LinkTiming> healthyPeers = heartbeats.stream()
                .filter(heartbeat -> heartbeat.health().compareTo(minHealth) >= 0)
                .map(PeerMessage.Heartbeat::timing)
                .toList();
        // Unless the healthy peers are a majority, commits wait for this node whoever leads.
        return 2 * healthyPeers.size() > peerIds.size() + 1
                ? compareWithPeers(
                        linkDelays[isSevere ? medianIndex : 0], reportedLossCount, hasSevereLoss, healthyPeers)
                : null;
    }

    private @Nullable String compareWithPeers(
            long linkDelayMicros, long lossCount, boolean hasSevereLoss, List<LinkTiming> peers) {
        long peerDelayMicros = sortValues(peers, LinkTiming::delayMicros)[peers.size() / 2];
        long peerLossCount = sortValues(peers, LinkTiming::lossCount)[peers.size() / 2];
        meanPeerDelayMicros += (peerDelayMicros - meanPeerDelayMicros) / 8;
        // The work that keeps a loop busy would follow its leaders and clients to another node.
        long limitMicros = 2 * Math.max(peerDelayMicros, meanPeerDelayMicros)
                + 3 * loop.getBusyDelayMicros()
                + DELAY_MARGIN_MICROS;
        // A stall also delays the heartbeats that are read in the next period, and must not count twice.
        long networkDelayMicros = linkDelayMicros - loop.getRecentDelayMicros(time.getMonotonicNanos() / 1000);
        delayedPeriodBits |= Math.max(networkDelayMicros, loop.getMaxDelayMicros()) > limitMicros ? 1 : 0;
        if (Integer.bitCount(delayedPeriodBits) >= (problem == null ? MIN_DELAYED_PERIODS : MIN_CONTINUING_COUNT)) {
            // The message keeps the figures of the last delayed period.
            return problem != null && (delayedPeriodBits & 1) == 0
                    ? problem
                    : PROBLEM_PREFIX + "its event loop is delayed by " + loop.getMaxDelayMicros() / 1000
                            + " ms and its links by " + linkDelayMicros / 1000 + " ms, theirs by "
                            + peerDelayMicros / 1000
                            + " ms";
        }
        return (hasSevereLoss || Math.max(peerDelayMicros, meanPeerDelayMicros) < MAX_PEER_DELAY_FOR_LOSS_MICROS)
                        && lossCount >= 4 * peerLossCount + (problem == null ? MIN_LOSS_COUNT : MIN_CONTINUING_COUNT)
                ? PROBLEM_PREFIX + "its median link had " + lossCount + " losses in 64 heartbeats"
                : null;
    }

    private LinkMeter getLink(int peerId) {
        return links.computeIfAbsent(peerId, unused -> new LinkMeter());
    }

    private static <T> long[] sortValues(List<T> elements, ToLongFunction<T> getter) {
        long[] values = new long[elements.size()];
        Arrays.setAll(values, index -> getter.applyAsLong(elements.get(index)));
        Arrays.sort(values);
        return values;
    }
}
