package io.fencelog.ledger.client;

import io.fencelog.api.RequestId;
import io.fencelog.api.internal.MessageRepairs;
import io.fencelog.ledger.AuditRules.ShardPair;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Finds the other legs of the payments that have an orphaned credit. */
final class MissingLegReader {
    private MissingLegReader() {}

    /** Reads every pair of the payments' shards, because {@code orphans} omits the pairs whose losses are accepted. */
    static CompletableFuture<List<MissingLeg>> readMissingLegs(LedgerCalls calls, List<OrphanedCredit> orphans) {
        Map<RequestId, OrphanedCredit> orphansByPayment = new LinkedHashMap<>();
        for (OrphanedCredit orphan : orphans) {
            RequestId paymentId = orphan.transferRequestId();
            if (paymentId != null && orphan.legCount() > 1) {
                orphansByPayment.putIfAbsent(paymentId, orphan);
            }
        }
        Set<ShardPair> pairs = orphansByPayment.keySet().stream()
                .map(RequestId::shard)
                .distinct()
                .flatMap(source -> OrphanRanges.streamPairs(source, calls.getShardCount()))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        OrphanReader reader = new OrphanReader(calls);
        return reader.readOrphans(pairs).thenApply(unused -> listMissingLegs(orphansByPayment, reader));
    }

    private static List<MissingLeg> listMissingLegs(
            Map<RequestId, OrphanedCredit> orphansByPayment, OrphanReader reader) {
        Set<String> paidLegs = new HashSet<>();
        for (OrphanedCredit credit : reader.getReadCredits()) {
            paidLegs.add(formatLeg(credit.legIndex(), String.valueOf(credit.transferRequestId())));
        }
        List<MissingLeg> legs = new ArrayList<>();
        orphansByPayment.forEach((paymentId, orphan) -> {
            for (int legIndex = 0; legIndex < orphan.legCount(); legIndex++) {
                String leg = formatLeg(legIndex, paymentId.toString());
                if (legIndex != orphan.legIndex() && !paidLegs.contains(leg)) {
                    legs.add(new MissingLeg(
                            orphan.debitAccount(),
                            orphan.currency(),
                            paymentId,
                            orphan.idempotencyKey(),
                            legIndex,
                            reader.hasUnreadOrphans(paymentId.shard()),
                            MessageRepairs.KEY_PREFIX + reader.getLostGeneration(paymentId.shard()) + ":" + leg));
                }
            }
        });
        return legs;
    }

    private static String formatLeg(int legIndex, String paymentId) {
        return "leg:" + legIndex + ":" + paymentId;
    }
}
