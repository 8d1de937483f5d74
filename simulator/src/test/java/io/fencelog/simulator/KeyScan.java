package io.fencelog.simulator;

import io.fencelog.api.RequestId;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.SessionId;
import io.fencelog.storage.keys.KeyLookup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Looks up every settled key in one replica's index. A lookup that finds damage is repeated after the repair. */
final class KeyScan {
    private static final int RETRY_MILLIS = 50;

    private final Simulation simulation;
    private final SimulatedCluster expected;
    private final SimulatedNode node;
    private final int shard;
    private int pendingCount;

    private KeyScan(Simulation simulation, SimulatedCluster expected, SimulatedNode node, int shard) {
        this.simulation = simulation;
        this.expected = expected;
        this.node = node;
        this.shard = shard;
    }

    static void checkAllReplicas(Simulation simulation) {
        checkAllReplicas(
                simulation,
                simulation.cluster,
                shard -> simulation.cluster.getHistory(shard).findKeyedIds().stream()
                        .filter(id -> !simulation.abandonedKeyIds.contains(id))
                        .toList());
    }

    /** Compares the verdicts of {@code idsByShard} with those in the history of {@code expected}. */
    static void checkAllReplicas(
            Simulation simulation, SimulatedCluster expected, IntFunction<List<RequestId>> idsByShard) {
        SimulatedCluster cluster = simulation.cluster;
        List<KeyScan> scans = new ArrayList<>();
        for (int shard = 0; shard < cluster.getMetadata().shardCount(); shard++) {
            List<RequestId> ids = idsByShard.apply(shard);
            for (int nodeId : cluster.getMetadata().getPlacement(shard)) {
                KeyScan scan = new KeyScan(simulation, expected, cluster.getNode(nodeId), shard);
                scans.add(scan);
                scan.pendingCount = ids.size();
                ids.forEach(scan::lookUpKey);
            }
        }
        simulation.pollUntil("keys-on-every-replica", () -> scans.stream().allMatch(scan -> scan.pendingCount == 0));
    }

    private void lookUpKey(RequestId id) {
        KeyId keyId = KeyId.of(SessionId.of(id), id.sequence());
        NodeProcess process = node.getProcess();
        process.submit(unused -> process.getStorage()
                .getShards()
                .get(shard)
                .getKeyIndex()
                .lookUpKey(keyId, lookup -> checkLookup(id, keyId, lookup)));
    }

    /** A restored cluster continues to expire keys, so its horizon passes that of the original. */
    private long findHorizonMillis() {
        return expected == simulation.cluster
                ? expected.getLog(shard).getState().getKeys().getHorizonMillis()
                : simulation.cluster.getNodes().stream()
                        .flatMap(member -> member.findReplica(shard).stream())
                        .mapToLong(replica -> replica.getState().getKeys().getHorizonMillis())
                        .max()
                        .orElse(0);
    }

    private void checkLookup(RequestId id, KeyId keyId, KeyLookup lookup) {
        CommittedLog log = expected.getLog(shard);
        boolean isExpired = log.getKeyExpiries().isExpired(keyId, findHorizonMillis());
        if (lookup == KeyLookup.Missing.UNKNOWN || (lookup == KeyLookup.Missing.EXPIRED_OR_UNKNOWN && !isExpired)) {
            simulation.context.events().scheduleMillis(RETRY_MILLIS, () -> lookUpKey(id));
            return;
        }
        pendingCount--;
        if (!(lookup instanceof KeyLookup.Settled settled)) {
            if (!isExpired) {
                throw new Violation(
                        "keys-on-every-replica", "node=" + node.id + " answered " + lookup + " for requestId=" + id);
            }
        } else if (settled.isFence()) {
            log.getHistory().checkNever(id);
        } else {
            log.getHistory().checkCommitted(id, settled.offset(), settled.result());
        }
    }
}
