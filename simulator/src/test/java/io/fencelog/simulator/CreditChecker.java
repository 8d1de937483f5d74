package io.fencelog.simulator;

import io.fencelog.ledger.LedgerOperation;
import io.fencelog.replica.messages.Outbox;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks across shards that every posted transfer is credited once, in order, to its payee and with its amount. */
final class CreditChecker {
    private final Simulation simulation;
    private final SimulatedCluster cluster;

    CreditChecker(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.cluster;
    }

    /** Requires a cluster without faults or load. A pair with a shard of the previous release still needs a relay. */
    void checkCredits() {
        int[] shards = IntStream.range(0, cluster.getMetadata().shardCount())
                .filter(shard -> cluster.getLog(shard).getState().hasMessages())
                .toArray();
        for (int source : shards) {
            for (int destination : shards) {
                checkPair(source, destination);
            }
        }
    }

    private void checkPair(int source, int destination) {
        CommittedLog log = cluster.getLog(source);
        Outbox outbox = log.getState().getMessages().getOutbox();
        simulation.pollUntil(
                "messages-acknowledged",
                () -> outbox.getPair(destination).getAcknowledgedCount()
                                == outbox.getPair(destination).getSentCount()
                        && outbox.getPair(destination).getDroppedCount()
                                == outbox.getPair(destination).getSentCount());
        List<LedgerOperation.Credit> paid =
                cluster.getHistory(destination).getLedger().getPaidCredits(source);
        Set<LedgerOperation.Credit> paidSet = new HashSet<>(paid);
        List<LedgerOperation.Credit> expected = log.getHistory().getLedger().getOwedCredits(destination).stream()
                .filter(owed -> owed.transferOffset() >= log.getFirstOwedOffset() || paidSet.contains(owed.credit()))
                .map(LedgerModel.OwedCredit::credit)
                .toList();
        int index = Arrays.mismatch(paid.toArray(), expected.toArray());
        if (index >= 0) {
            throw new Violation(
                    "credit-once",
                    "shard=%d paid %s; expected %s"
                            .formatted(
                                    destination,
                                    paid.stream().skip(index).limit(1).toList(),
                                    expected.stream().skip(index).limit(1).toList()));
        }
    }
}
