package io.fencelog.simulator;

import io.fencelog.ledger.LedgerQuery;
import io.fencelog.ledger.LedgerTotals;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.replica.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Checks that a cluster without faults or load reaches one state on all replicas. */
final class ConvergenceChecker {
    private static final long MAX_TIMESTAMP_ERROR_MILLIS = 2000;

    private final Simulation simulation;
    private final SimulatedCluster cluster;

    ConvergenceChecker(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.cluster;
    }

    void checkConvergence() {
        simulation.pollUntil("call-answered", simulation.operator::isIdle);
        new CreditChecker(simulation).checkCredits();
        simulation.pollUntil("replicas-converge", this::haveAllShardsConverged);
        List<RecordScan> scans = new ArrayList<>();
        for (int shard = 0; shard < cluster.getMetadata().shardCount(); shard++) {
            checkTimestamp(shard);
            for (int nodeId : cluster.getMetadata().getPlacement(shard)) {
                SimulatedNode node = cluster.getNode(nodeId);
                ShardState state = node.findReplica(shard).orElseThrow().getState();
                LedgerModel ledger = cluster.getHistory(shard).getLedger();
                ledger.checkTotals(LedgerTotals.decode(state.query(LedgerQuery.encodeTotals())));
                ledger.checkAccounts(state);
                scans.add(new RecordScan(node.getProcess(), shard));
            }
        }
        scans.forEach(RecordScan::readNextRecords);
        simulation.pollUntil(
                "retained-records-on-every-replica", () -> scans.stream().allMatch(scan -> scan.finished));
        KeyScan.checkAllReplicas(simulation);
    }

    /** One wrong clock must not have moved a shard's time, which never decreases, into the future. */
    private void checkTimestamp(int shard) {
        long errorMillis = cluster.getLog(shard).getState().getTimestampMillis()
                - SimulatedClock.getTrueWallMillis(simulation.context.events());
        if (errorMillis > MAX_TIMESTAMP_ERROR_MILLIS
                && cluster.countShiftedClocks()
                        <= Math.min(1, simulation.context.profile().getToleratedFailures())) {
            throw new Violation("timestamp-true", "the time of shard=" + shard + " is " + errorMillis + " ms ahead");
        }
    }

    private boolean haveAllShardsConverged() {
        return cluster.getMetadata().placement().keySet().stream().allMatch(this::hasConverged);
    }

    /** The voters are the placed nodes, each has applied the whole log, and no other node keeps a replica. */
    private boolean hasConverged(int shard) {
        CommittedLog log = cluster.getLog(shard);
        Set<Integer> placedIds = Set.copyOf(cluster.getMetadata().getPlacement(shard));
        if (!placedIds.equals(Set.copyOf(log.getMembership().voters()))
                || !log.getMembership().learners().isEmpty()) {
            return false;
        }
        return cluster.getNodes().stream()
                .allMatch(node -> placedIds.contains(node.id)
                        ? node.findReplica(shard)
                                        .filter(replica -> replica.getAppliedIndex() == log.getLastIndex())
                                        .isPresent()
                                && cluster.isCaughtUp(node)
                        : node.findReplica(shard).isEmpty());
    }

    /** Reads every retained record from one replica's storage. A read that finds damage is repeated after the repair. */
    private final class RecordScan {
        private static final int RETRY_MILLIS = 50;

        private final NodeProcess process;
        private final int shard;
        private long nextOffset;
        private boolean finished;

        RecordScan(NodeProcess process, int shard) {
            this.process = process;
            this.shard = shard;
        }

        void readNextRecords() {
            process.submit(node -> {
                nextOffset =
                        Math.max(nextOffset, cluster.getLog(shard).getState().getTrimOffset());
                finished = nextOffset >= cluster.getHistory(shard).getEndOffset();
                if (!finished) {
                    process.getStorage()
                            .getShards()
                            .get(shard)
                            .readByOffset(nextOffset, 1000, 1 << 20, this::checkRecords);
                }
            });
        }

        private void checkRecords(List<AppliedEntry> entries) {
            nextOffset = cluster.getHistory(shard).checkEntries(nextOffset, entries);
            simulation.context.events().scheduleMillis(entries.isEmpty() ? RETRY_MILLIS : 0, this::readNextRecords);
        }
    }
}
