package io.fencelog.checker;

import io.fencelog.checker.history.HistoryFileReader;
import io.fencelog.checker.history.Operation;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Checks that each posted cross-shard transfer is credited once, to its payee, with its amount and currency. It keeps four bytes per
 * transfer and per retained credit. Shards may be added concurrently.
 */
final class CreditCheck {
    private final List<ShardCredits> shards;
    private final Violations violations;
    private final BalanceKeys keys = new BalanceKeys();
    /** The shards for which the history holds every transfer from its start until the end of all shards' logs. */
    private final Set<Integer> completeShards = ConcurrentHashMap.newKeySet();

    CreditCheck(HistoryFileReader history, int shardCount, Violations violations) {
        this.violations = violations;
        shards = IntStream.range(0, shardCount)
                .mapToObj(shard -> new ShardCredits(history, shard, shardCount))
                .toList();
    }

    int getShardCount() {
        return shards.size();
    }

    BalanceKeys getKeys() {
        return keys;
    }

    ShardCredits getShard(int shard) {
        return shards.get(shard);
    }

    /** Adds the credits of a shard's final log, and returns the number of those that were trimmed. */
    long addCredits(ObservedLog log) {
        int shard = log.getStart().shard();
        ShardCredits target = shards.get(shard);
        if (log.getUnobservedCount() == 0 && log.getEnd().fromOffset() == log.getEndOffset()) {
            completeShards.add(shard);
        }
        for (long offset = log.getEnd().retainedOffset(); offset < log.getEndOffset(); offset++) {
            RequestState request = log.findRequest(offset);
            if (request != null && request.isCredit()) {
                Operation credit = request.getOperation();
                long payeeKey = keys.getKey(credit.account(), credit.details().currency());
                if (target.getPair((int) credit.counterparty()).addCredit(credit, payeeKey)) {
                    target.addOwedAmount(payeeKey, -credit.amount());
                }
            }
        }
        long unobservedCount = target.countUnobservedCredits();
        long availableCount = Math.max(0, log.countUnexplainedOffsets());
        if (unobservedCount > availableCount) {
            violations.add(
                    Promise.LEDGER,
                    "%d credits are counted, but missing from the log".formatted(unobservedCount - availableCount),
                    log.getEnd());
        }
        return Math.max(0, Math.min(unobservedCount, availableCount));
    }

    void addTransfer(RequestState request, long payeeKey, long amount, int targetShard, long pairNumber) {
        ShardCredits target = shards.get(targetShard);
        PairCredits pair = target.getPair(request.session.shard());
        if (pair.addTransfer(pairNumber, payeeKey, amount)) {
            target.addOwedAmount(payeeKey, amount);
        } else if (request.written && pair.isRecorded()) {
            violations.add(
                    Promise.LEDGER,
                    pair.isUncredited(pairNumber)
                            ? "a posted transfer was never credited"
                            : "a transfer took a pair number that was credited before",
                    request);
        }
    }

    void addTransferWithoutResult(int sourceShard, int targetShard, long payeeKey) {
        shards.get(targetShard).getPair(sourceShard).addTransferWithoutResult();
        shards.get(targetShard).addUncertainPayee(payeeKey);
    }

    long countCredits() {
        return shards.stream().mapToLong(ShardCredits::countCredits).sum();
    }

    /** Runs after every shard was replayed, and returns the number of balances that depended on trimmed credits. */
    long checkCredits() {
        return shards.parallelStream()
                .mapToLong(target -> {
                    for (int source = 0; source < shards.size(); source++) {
                        target.getPair(source).checkObservedCredits(completeShards.contains(source), violations);
                    }
                    return target.checkOwedAmounts(keys, violations);
                })
                .sum();
    }
}
