package io.fencelog.ledger.client;

import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import io.fencelog.api.internal.Futures;
import io.fencelog.api.table.Hashing;
import io.fencelog.ledger.AcceptedLoss;
import io.fencelog.ledger.AuditRules.ShardPair;
import io.fencelog.ledger.CreditTotals;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.PairRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The pair numbers of the orphans of {@code pair}. They show the losses that leave the ledger's counters unchanged.
 *
 * @param applied the orphans that the target has applied or skipped
 * @param lost the orphans that the target has lost with its own history
 */
record OrphanRanges(ShardPair pair, List<MessageRange> applied, List<MessageRange> lost) {
    /** Reads {@code requiredPairs}, the pairs with an accepted loss and those of each source with settled orphans, one source at a time. */
    static CompletableFuture<List<OrphanRanges>> readRanges(
            LedgerCalls calls, List<CreditTotals> shards, Set<ShardPair> requiredPairs) {
        return Futures.collectShards(shards.size(), shard -> calls.describePair(shard, shard))
                .thenCompose(sources -> {
                    List<OrphanRanges> results = new ArrayList<>();
                    CompletableFuture<?> done = CompletableFuture.allOf();
                    for (int source = 0; source < shards.size(); source++) {
                        List<ShardPair> pairs = streamPairs(source, shards.size())
                                .filter(pair -> sources.get(pair.source()).hasSettledOrphans()
                                        || requiredPairs.contains(pair)
                                        || findAcceptedHash(shards, pair).isPresent())
                                .toList();
                        done = done.thenCompose(unused -> Futures.collectResults(pairs.stream()
                                        .map(pair -> readPair(calls, pair))
                                        .toList()))
                                .thenAccept(results::addAll);
                    }
                    return done.thenApply(unused -> results);
                });
    }

    /** See {@link AcceptedLoss#orphanHash}. The high 32 bits cover {@code lost}, and the low 32 bits {@code applied}. */
    long computeHash() {
        return (hashRanges(lost) << Integer.SIZE) | hashRanges(applied);
    }

    /** Returns an unsigned 32-bit hash. */
    private static long hashRanges(List<MessageRange> ranges) {
        return Integer.toUnsignedLong(Long.hashCode(ranges.stream()
                .flatMapToLong(range -> LongStream.of(range.generation(), range.firstNumber(), range.lastNumber()))
                .reduce(ranges.size(), Hashing::combine)));
    }

    /** Returns one sentence per difference from what an administrator has accepted. */
    List<String> findViolations(List<CreditTotals> shards) {
        Optional<Long> acceptedHash = findAcceptedHash(shards, pair);
        if (acceptedHash.equals(Optional.of(computeHash()))) {
            return List.of();
        }
        List<String> violations = new ArrayList<>();
        if (acceptedHash.isEmpty() || (acceptedHash.get() >>> Integer.SIZE) != hashRanges(lost)) {
            lost.forEach(range -> violations.add(describeLostRange(range)));
        }
        if (acceptedHash.isPresent() && !applied.isEmpty()) {
            violations.add(
                    "the orphaned credits from shard %d to shard %d differ from those that `fencelog ledger accept-losses` accepted"
                            .formatted(pair.source(), pair.target()));
        }
        return violations;
    }

    /** No record of {@code range} survives, so the source may have delivered the same transfers under other request IDs. */
    private String describeLostRange(MessageRange range) {
        MessageStream stream = new MessageStream(pair.source(), range.generation());
        RequestId firstId = stream.getRequestId(pair.target(), range.firstNumber());
        return ("shard %d has lost the credits %s to %s, which shard %d has lost too; their payees may already be paid. "
                        + "Repair a credit only if an earlier audit listed it as orphaned and your own records show its payee as unpaid, "
                        + "with a deposit under the key `repair:` plus its request ID, such as `repair:%s`. Then run `fencelog ledger accept-losses`")
                .formatted(
                        pair.target(),
                        firstId,
                        stream.getRequestId(pair.target(), range.lastNumber()),
                        pair.source(),
                        firstId);
    }

    static Stream<ShardPair> streamPairs(int source, int shardCount) {
        return IntStream.range(0, shardCount)
                .filter(target -> target != source)
                .mapToObj(target -> new ShardPair(source, target));
    }

    private static Optional<Long> findAcceptedHash(List<CreditTotals> shards, ShardPair pair) {
        return shards.get(pair.target()).acceptedLosses().stream()
                .filter(loss -> loss.otherShard() == pair.source())
                .map(AcceptedLoss::orphanHash)
                .findFirst();
    }

    private static CompletableFuture<OrphanRanges> readPair(LedgerCalls calls, ShardPair pair) {
        return calls.describePair(pair.target(), pair.source())
                .thenCompose(target -> calls.describePair(pair.source(), pair.target())
                        .thenApply(source -> compareRanges(pair, source, target)));
    }

    private static OrphanRanges compareRanges(ShardPair pair, PairRanges source, PairRanges target) {
        return new OrphanRanges(
                pair,
                Stream.concat(target.findOrphans(source).stream(), target.findSkippedOrphans(source).stream())
                        .toList(),
                target.findLostOrphans(source));
    }
}
