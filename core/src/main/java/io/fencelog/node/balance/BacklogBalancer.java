package io.fencelog.node.balance;

import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.flow.CallScheduler;
import io.fencelog.node.health.LoopMeter;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.LoadReport;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.Setting;
import io.fencelog.raft.Leadership;
import io.fencelog.replica.Replica;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands the shards of a backlogged node over to replicas with headroom, one at a time. It compares only what appends
 * experience, so the cause may be a slow machine or busy shards. See journal/leaders-follow-backlog.md.
 */
public final class BacklogBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(BacklogBalancer.class);

    /** After the period of a handover, these show its effect. */
    private static final int FRESH_PERIOD_COUNT = 2;

    /** For this long after a handover, the next needs no backlog, so that the node ends near its peers' delay. */
    private static final int CONTINUATION_PERIODS = 20;

    /** A new leader first answers the calls that have waited for it. */
    private static final long SETTLING_MILLIS = 1500;

    /** Nodes recover from a burst or a cold start at different times, and the last one is not slow for that. */
    private static final long SHARED_BACKLOG_MILLIS = 3000;

    /** Halves {@link #provenRate} in about a minute. */
    private static final double PROVEN_RATE_DECAY_PER_PERIOD = 0.999;

    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final LoopClock clock;
    private final PeerTable peers;
    private final LoopMeter loop;
    private final LoadMeter meter;
    private final Headroom headroom;
    private final Map<Integer, Long> backlogMillisByPeer = new HashMap<>();
    private List<LoadReport.ShardRate> rates = List.of();
    private AppendDelay delay = AppendDelay.of(LoadReport.IDLE);
    private int periodsSinceHandover = CONTINUATION_PERIODS;

    /** The highest recent rate that this node or a peer has led without a backlog. */
    private double provenRate;

    public BacklogBalancer(NodeContext context, CallScheduler scheduler, PeerTable peers, LoopMeter loop) {
        this.loop = loop;
        metadataStore = context.metadataStore();
        replicas = context.replicas();
        clock = context.clock();
        this.peers = peers;
        meter = new LoadMeter(context, scheduler, peers);
        headroom = new Headroom(context, meter);
    }

    public LoadReport getReport() {
        return new LoadReport(
                (int) (1000 * delay.queueMillis()),
                (int) (1000 * delay.serviceMillis()),
                (int) (1000 * delay.loopMillis()),
                headroom.getRequestedShard(),
                rates);
    }

    /** Called at each tick. */
    public void tick(Health health, Collection<Integer> peerIds) {
        headroom.setHealth(health);
        if (!meter.recordTick(loop.getLastDelayMicros())) {
            return;
        }
        rates = meter.getRates();
        delay = meter.getDelay(LoadMeter.PERIOD_COUNT);
        List<LoadReport> peerReports =
                peerIds.stream().filter(peers::isAlive).map(peers::getLoad).toList();
        provenRate *= PROVEN_RATE_DECAY_PER_PERIOD;
        peerReports.forEach(this::raiseProvenRate);
        raiseProvenRate(getReport());
        peerIds.stream()
                .filter(nodeId -> AppendDelay.of(peers.getLoad(nodeId)).isBacklogged())
                .forEach(nodeId -> backlogMillisByPeer.put(nodeId, clock.getNowMillis()));
        headroom.update(peerReports);
        if (metadataStore.getMetadata().getSetting(Setting.LEADER_BALANCING) == 0) {
            return;
        }
        periodsSinceHandover = Math.min(periodsSinceHandover + 1, CONTINUATION_PERIODS);
        if (periodsSinceHandover < CONTINUATION_PERIODS) {
            if (periodsSinceHandover > FRESH_PERIOD_COUNT) {
                handOverShard(true);
            }
        } else if (meter.hasLastingDelay() && clock.getNowMillis() - meter.getLastGainMillis() >= SETTLING_MILLIS) {
            handOverShard(false);
        }
    }

    private void raiseProvenRate(LoadReport report) {
        if (!AppendDelay.of(report).isBacklogged()) {
            provenRate = Math.max(provenRate, (double) report.getTotalRate());
        }
    }

    /** Tries the shards with the most waiting calls first. */
    private void handOverShard(boolean isContinuing) {
        AppendDelay freshDelay = meter.getDelay(FRESH_PERIOD_COUNT);
        List<LoadMeter.ShardLoad> loads = meter.getShardLoads().stream()
                .filter(load -> isMovable(load.bytesPerSecond()))
                .sorted(Comparator.comparingDouble(LoadMeter.ShardLoad::waitingCalls)
                        .reversed())
                .toList();
        for (LoadMeter.ShardLoad load : loads) {
            Replica replica = replicas.find(load.shard());
            Leadership leader = replica == null ? null : replica.findLeadership();
            if (replica == null || leader == null || hasVoterInCatchUp(leader)) {
                continue;
            }
            for (int targetId : findTargets(replica, freshDelay, isContinuing)) {
                if (leader.transferTo(targetId)) {
                    LOG.info(
                            "handing shard={} over to node={} because of a backlog: appends queue for {} ms and then take {} ms, against {} ms there",
                            load.shard(),
                            targetId,
                            Math.round(freshDelay.queueMillis()),
                            Math.round(freshDelay.serviceMillis()),
                            peers.getLoad(targetId).serviceDelayMicros() / 1000);
                    headroom.recordHandover();
                    periodsSinceHandover = 0;
                    return;
                }
            }
        }
    }

    /** That work would move with the shard, and a new leader starts it again with a snapshot. See journal/backlog-spikes.md. */
    private boolean hasVoterInCatchUp(Leadership leader) {
        return leader.findLaggingVoters().stream().anyMatch(peers::isAlive);
    }

    /**
     * A shard with most of the load would take the backlog from node to node, unless a node is known to lead more. One
     * with almost none is not worth a transfer.
     */
    private boolean isMovable(double rate) {
        double totalRate = meter.getTotalRate();
        return 10 * rate * meter.getShardLoads().size() > totalRate
                && (2 * rate <= totalRate || 1.25 * rate < provenRate);
    }

    /** Returns the voters of {@code replica} that have headroom, the least loaded first. */
    private List<Integer> findTargets(Replica replica, AppendDelay ownDelay, boolean isContinuing) {
        Membership membership = replica.getMembership();
        List<Integer> peerIds =
                membership.voters().stream().filter(peers::isAlive).toList();
        boolean isBareMajority = peerIds.size() < membership.getMajority();
        List<Integer> placement = metadataStore.getMetadata().getPlacement(replica.getShard());
        return peerIds.stream()
                .filter(nodeId -> placement.contains(nodeId)
                        && peers.getEligibleMillis(nodeId) >= 0
                        && peers.getLoad(nodeId).acceptsShard(replica.getShard()))
                .filter(nodeId -> hasHeadroom(nodeId, ownDelay, isBareMajority, isContinuing))
                .sorted(Comparator.comparingLong(nodeId -> peers.getLoad(nodeId).getTotalRate()))
                .toList();
    }

    /** A report covers all periods, so the first handover needs {@link #delay} too: a delay of all nodes shows later in it. */
    private boolean hasHeadroom(int nodeId, AppendDelay freshDelay, boolean isBareMajority, boolean isContinuing) {
        AppendDelay peerDelay = AppendDelay.of(peers.getLoad(nodeId));
        if (isBareMajority) {
            return freshDelay.hasMuchSlowerLoopThan(peerDelay, isContinuing)
                    && (isContinuing || delay.hasMuchSlowerLoopThan(peerDelay, false));
        }
        return freshDelay.isMuchSlowerThan(peerDelay, isContinuing)
                && (isContinuing || (delay.isMuchSlowerThan(peerDelay, false) && !hasHadRecentBacklog(nodeId)));
    }

    private boolean hasHadRecentBacklog(int nodeId) {
        return clock.getNowMillis() - backlogMillisByPeer.getOrDefault(nodeId, -SHARED_BACKLOG_MILLIS)
                < SHARED_BACKLOG_MILLIS;
    }
}
