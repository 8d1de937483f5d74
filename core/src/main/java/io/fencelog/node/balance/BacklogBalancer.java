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
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands the shards of a backlogged node over to replicas with headroom, in steps. It compares only what appends
 * experience, so the cause may be a slow machine or busy shards. See journal/leaders-follow-backlog.md.
 */
final class BacklogBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(BacklogBalancer.class);

    /** For this long after a handover, the next needs no backlog, so that the node ends near its peers' delay. */
    private static final int CONTINUATION_PERIODS = 20;

    /** A delay that falls to this share between two handovers is a backlog that drains without another. */
    private static final double DRAINING_SHARE = 0.75;

    /** A backlogged node hands over this share of its rate in one step. Otherwise a step is one shard. */
    private static final double STEP_SHARE = 0.5;

    /** Bounds the work of one step on a node with hundreds of leaders. */
    private static final int MAX_TRIED_SHARDS = 16;

    /** A new leader first answers the calls that have waited for it. */
    private static final long SETTLING_MILLIS = 1500;

    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final LoopClock clock;
    private final PeerTable peers;
    private final LoopMeter loop;
    private final LeaderOrder order;
    private final LoadMeter meter;
    private final Headroom headroom;
    private final HandoverRule rule;
    private final SortedMap<Integer, LoadReport> peerReports = new TreeMap<>();
    private List<LoadReport.ShardRate> rates = List.of();
    private AppendDelay delay = AppendDelay.of(LoadReport.IDLE);
    private int periodsSinceHandover = CONTINUATION_PERIODS;

    /** The fresh delay at the last handover, or at the last time that it was draining. */
    private double handoverDelayMillis;

    BacklogBalancer(NodeContext context, CallScheduler scheduler, PeerTable peers, LoopMeter loop, LeaderOrder order) {
        metadataStore = context.metadataStore();
        replicas = context.replicas();
        clock = context.clock();
        this.peers = peers;
        this.loop = loop;
        this.order = order;
        meter = new LoadMeter(context, scheduler, peers);
        headroom = new Headroom(context, meter, order);
        rule = new HandoverRule(context, meter);
    }

    LoadReport getReport() {
        return new LoadReport(
                (int) (1000 * delay.queueMillis()),
                (int) (1000 * delay.serviceMillis()),
                (int) (1000 * delay.loopMillis()),
                headroom.getRequestedShard(),
                rates);
    }

    /** Called at each tick. */
    void tick(Health health, Collection<Integer> peerIds) {
        headroom.setHealth(health);
        if (!meter.recordTick(loop.getLastDelayMicros())) {
            return;
        }
        rates = meter.getRates();
        delay = meter.getDelay(LoadMeter.PERIOD_COUNT);
        peerReports.clear();
        peerIds.stream().filter(peers::isAlive).forEach(nodeId -> peerReports.put(nodeId, peers.getLoad(nodeId)));
        rule.update(
                getReport(),
                peerReports,
                peerReports.keySet().stream()
                        .collect(Collectors.toMap(
                                nodeId -> nodeId,
                                nodeId -> peers.getAnnouncedLeaders(nodeId).size())));
        headroom.update(peerReports, nodeId -> peers.getHealth(nodeId) == Health.NORMAL);
        if (metadataStore.getMetadata().getSetting(Setting.LEADER_BALANCING) == 0) {
            return;
        }
        periodsSinceHandover = Math.min(periodsSinceHandover + 1, CONTINUATION_PERIODS);
        if (periodsSinceHandover < CONTINUATION_PERIODS) {
            if (periodsSinceHandover <= LoadMeter.FRESH_PERIOD_COUNT) {
                return;
            }
            if (isDraining()) {
                awaitEffect();
            } else {
                handOverShards(true);
            }
        } else if (meter.hasLastingDelay() && clock.getNowMillis() - meter.getLastGainMillis() >= SETTLING_MILLIS) {
            handOverShards(false);
        }
    }

    private AppendDelay getFreshDelay() {
        return meter.getDelay(LoadMeter.FRESH_PERIOD_COUNT);
    }

    /** A node that a bare majority needs delays its peers' shards too, so the end of its own backlog is not enough. */
    private boolean isDraining() {
        return getFreshDelay().isNoticeable()
                && getFreshDelay().getTotalMillis() < DRAINING_SHARE * handoverDelayMillis
                && replicas.getAll().stream().noneMatch(replica -> replica.isLeading() && hasBareMajority(replica));
    }

    private boolean hasBareMajority(Replica leader) {
        Membership membership = leader.getMembership();
        return membership.voters().stream().filter(peers::isAlive).count() < membership.getMajority();
    }

    private void awaitEffect() {
        handoverDelayMillis = getFreshDelay().getTotalMillis();
        periodsSinceHandover = 0;
    }

    /** Tries the shards with the most waiting calls first. One with almost no load is not worth a transfer. */
    private void handOverShards(boolean isContinuing) {
        double maxMovedRate = getFreshDelay().isBacklogged() ? STEP_SHARE * meter.getTotalRate() : 0;
        double minRate = meter.getTotalRate() / meter.getShardLoads().size() / 10;
        List<LoadMeter.ShardLoad> loads = meter.getShardLoads().stream()
                .filter(load -> load.bytesPerSecond() > minRate)
                .sorted(Comparator.comparingDouble(LoadMeter.ShardLoad::waitingCalls)
                        .reversed())
                .limit(MAX_TRIED_SHARDS)
                .toList();
        for (LoadMeter.ShardLoad load : loads) {
            Replica replica = replicas.find(load.shard());
            Leadership leader = replica == null ? null : replica.findLeadership();
            if (replica == null || leader == null || hasVoterInCatchUp(leader)) {
                continue;
            }
            for (int targetId : findTargets(replica, load.bytesPerSecond(), isContinuing)) {
                if (leader.transferTo(targetId)) {
                    LOG.info(
                            "handing shard={} over to node={} because of a backlog: appends queue for {} ms and then take {} ms, against {} ms there",
                            load.shard(),
                            targetId,
                            Math.round(getFreshDelay().queueMillis()),
                            Math.round(getFreshDelay().serviceMillis()),
                            peers.getLoad(targetId).serviceDelayMicros() / 1000);
                    rule.recordHandover(targetId, load.bytesPerSecond());
                    headroom.recordHandover();
                    awaitEffect();
                    break;
                }
            }
            if (rule.getMovedRate() > maxMovedRate) {
                return;
            }
        }
    }

    /** That work would move with the shard, and a new leader starts it again with a snapshot. See journal/backlog-spikes.md. */
    private boolean hasVoterInCatchUp(Leadership leader) {
        return leader.findLaggingVoters().stream().anyMatch(peers::isAlive);
    }

    /** Returns the voters of {@code replica} that have headroom, the least loaded first. Those of the preferred zone exclude all others. */
    private List<Integer> findTargets(Replica replica, double shardRate, boolean isContinuing) {
        boolean isBareMajority = hasBareMajority(replica);
        List<Integer> targetIds = replica.getMembership().voters().stream()
                .filter(nodeId -> order.getNodeIds(replica.getShard()).contains(nodeId)
                        && peers.getEligibleMillis(nodeId) >= 0
                        && peers.getLoad(nodeId).acceptsShard(replica.getShard())
                        && rule.isWorthwhile(nodeId, shardRate, isBareMajority, isContinuing))
                .toList();
        boolean staysInZone = targetIds.stream().anyMatch(order::isInPreferredZone);
        return targetIds.stream()
                .filter(nodeId ->
                        (!staysInZone || order.isInPreferredZone(nodeId)) && !rule.hasFullStep(nodeId, shardRate))
                .sorted(Comparator.comparingDouble(nodeId -> rule.getPeerRate(nodeId) + getMeanMachineRate(nodeId)))
                .toList();
    }

    private double getMeanMachineRate(int nodeId) {
        return peerReports.entrySet().stream()
                .filter(peer -> order.getMachine(peer.getKey()).equals(order.getMachine(nodeId)))
                .collect(Collectors.averagingLong(peer -> peer.getValue().getTotalRate()));
    }
}
