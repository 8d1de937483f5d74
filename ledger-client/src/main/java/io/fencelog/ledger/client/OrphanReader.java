package io.fencelog.ledger.client;

import io.fencelog.client.LogOperations;
import io.fencelog.ledger.CreditTotals;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.MessageReader;
import io.fencelog.protocol.PairRanges;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the orphaned credits for one audit, with one call in flight. */
final class OrphanReader {
    private final LogOperations log;
    private final List<OrphanedCredit> orphans = new ArrayList<>();

    OrphanReader(LogOperations log) {
        this.log = log;
    }

    /** Examines only the pairs whose totals show orphans. */
    CompletableFuture<List<OrphanedCredit>> readOrphans(List<CreditTotals> shards) {
        CompletableFuture<?> done = CompletableFuture.allOf();
        for (int pairIndex = 0; pairIndex < shards.size() * shards.size(); pairIndex++) {
            int source = pairIndex / shards.size();
            int target = pairIndex % shards.size();
            if (shards.get(target).pairs().get(source).orphanedCount() > 0
                    || shards.get(target).ledger().pairs().get(source).creditedCount()
                            > shards.get(source).ledger().pairs().get(target).sentCount()) {
                done = done.thenCompose(unused -> describePair(target, source))
                        .thenCompose(ranges -> describePair(source, target)
                                .thenCompose(sourceRanges -> readRanges(source, target, sourceRanges, ranges)));
            }
        }
        return done.thenApply(unused -> orphans.stream()
                .sorted(Comparator.comparingLong(OrphanedCredit::debitAccount)
                        .thenComparingLong(credit -> credit.requestId().epoch())
                        .thenComparingLong(OrphanedCredit::transferOffset))
                .toList());
    }

    private CompletableFuture<?> readRanges(int source, int target, PairRanges sourceRanges, PairRanges targetRanges) {
        MessageReader reader =
                new MessageReader(target, targetRanges.lostGeneration(), request -> log.call(target, request));
        CompletableFuture<?> done = CompletableFuture.allOf();
        for (MessageRange range : targetRanges.findOrphans(sourceRanges).stream()
                .flatMap(all -> MessageReader.splitRange(all).stream())
                .toList()) {
            if (range.generation() >= sourceRanges.lostGeneration()) {
                continue; // A diverged leader has used these numbers, perhaps for transfers that are debited.
            }
            done = done.thenCompose(unused -> reader.readRecords(source, range))
                    .thenAccept(records -> records.forEach(record -> orphans.add(OrphanedCredit.of(record))));
        }
        return done;
    }

    private CompletableFuture<PairRanges> describePair(int shard, int otherShard) {
        return log.call(shard, new Request.DescribePair(otherShard)).thenApply(PairRanges::decode);
    }
}
