package io.fencelog.checker;

import io.fencelog.checker.history.Answer;
import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks one generator's events as they occur, without a history or the logs, and sums its transfers for the {@link SumCheck}. Every
 * transfer must have one payee, and a payer who can afford it. Thread-safe.
 */
public final class SampleChecker {
    /** The fingerprint of a transfer whose only answers so far had no offset and result. */
    private static final char DETAILS_TRIMMED = 1;

    private final List<Shard> shards;
    private final Long2LongHashMap balanceChanges = new Long2LongHashMap(Long.MIN_VALUE);
    private final TransferFingerprints fingerprints = new TransferFingerprints();
    private final List<Event.NodeFault> faults = new ArrayList<>();
    private final List<Event.StatusProbe> probes = new ArrayList<>();
    private final List<Event.ShardStart> starts = new ArrayList<>();
    private final List<Event.SubscriptionEnd> subscriptionEnds = new ArrayList<>();
    private final Violations violations = new Violations();
    private long operationCount;

    private static final class Shard {
        final WriteStalls stalls = new WriteStalls();
        long transferCount;
        long creditCount;
        long netTransferAmount;
        long pairHash;
        long trimmedCount;
        long minOffset = Long.MAX_VALUE;
        long maxOffset = Answer.NO_OFFSET;

        SampleEvidence.ShardSums getSums() {
            return new SampleEvidence.ShardSums(
                    transferCount + creditCount,
                    creditCount,
                    netTransferAmount,
                    pairHash,
                    trimmedCount,
                    minOffset,
                    maxOffset);
        }
    }

    public SampleChecker(int shardCount, long[] sampledAccounts) {
        shards = Stream.generate(Shard::new).limit(shardCount).toList();
        LongStream.of(sampledAccounts).forEach(account -> balanceChanges.put(account, 0));
    }

    /** A Resolve that settles a transfer must be added as another write of it. Reads are not checked. */
    public synchronized void addEvent(Event event) {
        if (event instanceof Event.Write write) {
            addWrite(write);
        } else if (event instanceof Event.Delivery delivery) {
            operationCount++;
            if (delivery.offset() != delivery.expectedOffset()) {
                violations.add(Promise.SUBSCRIPTION, "a subscriber received a record out of order", delivery);
            }
        } else if (event instanceof Event.SubscriptionEnd end) {
            subscriptionEnds.add(end);
        } else if (event instanceof Event.StatusProbe probe) {
            probes.add(probe);
        } else if (event instanceof Event.NodeFault fault) {
            faults.add(fault);
        } else if (event instanceof Event.ShardStart start) {
            starts.add(start);
        } else if (event instanceof Event.AuditViolation audit) {
            violations.add(Promise.LEDGER, "the audit found that " + audit.message());
        }
    }

    /** Adds a Resolve or a lookup that was sent after its request had the verdict {@code settled}. */
    public synchronized void addRepeatedResolve(Answer settled, Event.Resolve resolve) {
        operationCount++;
        Answer answer = resolve.answer();
        boolean hasDetails = settled.offset() != Answer.NO_OFFSET && answer.offset() != Answer.NO_OFFSET;
        if (answer.state() != settled.state() || (hasDetails && !answer.equals(settled))) {
            violations.add(Promise.FINAL_VERDICT, "the verdict of a request changed from " + settled, resolve);
        }
    }

    /** Returns the findings that need no other generator. Called once, after the last event. */
    public synchronized CheckReport finishCheck() {
        FaultTimeline timeline = new FaultTimeline(faults);
        int maxStallMillis = starts.stream()
                .mapToInt(start -> shards.get(start.shard()).stalls.checkStalls(start, timeline, violations))
                .max()
                .orElse(0);
        long maxStatusMicros = new StatusCheck(timeline, violations).checkProbes(probes);
        subscriptionEnds.stream()
                .filter(end -> end.nextOffset() <= shards.get(end.shard()).maxOffset)
                .forEach(end ->
                        violations.add(Promise.SUBSCRIPTION, "a subscriber did not reach an acknowledged record", end));
        return new CheckReport(
                operationCount,
                0,
                0,
                0,
                balanceChanges.size(),
                0,
                maxStatusMicros / 1e3,
                maxStallMillis,
                violations.countAll(),
                violations.getCounts(),
                violations.getExamples());
    }

    public synchronized SampleEvidence createEvidence(
            LedgerReading initialReading, @Nullable LedgerReading finalReading, boolean isSettled) {
        Map<Long, Long> changes = new HashMap<>();
        balanceChanges.forEachLong((account, change) -> changes.put(account, change));
        return new SampleEvidence(
                initialReading,
                finalReading,
                shards.stream().map(Shard::getSums).toList(),
                changes,
                isSettled);
    }

    private void addWrite(Event.Write write) {
        operationCount++;
        Shard source = shards.get(write.shard());
        source.stalls.addWrite(write);
        Answer answer = write.answer();
        if (answer.state() == Answer.State.NEVER && write.request().hasIdempotencyKey()) {
            violations.add(Promise.FINAL_VERDICT, "a key that nobody resolved was answered never", write);
        }
        if (answer.state() != Answer.State.COMMITTED) {
            return;
        }
        char previous = fingerprints.get(write.transferId());
        int targetShard = LedgerModel.getShard(write.operation().counterparty(), shards.size());
        if (previous == TransferFingerprints.NONE) {
            addTransfer(write.operation(), source, shards.get(targetShard));
            fingerprints.set(write.transferId(), DETAILS_TRIMMED);
            source.trimmedCount++;
        }
        if (answer.offset() == Answer.NO_OFFSET) {
            return;
        }
        char fingerprint = computeFingerprint(write);
        if (previous <= DETAILS_TRIMMED) {
            fingerprints.set(write.transferId(), fingerprint);
            source.trimmedCount--;
            addDetails(write, source, targetShard);
        } else if (previous != fingerprint) {
            violations.add(Promise.AT_MOST_ONCE, "a transfer committed again, or its offset or result changed", write);
        }
    }

    private void addTransfer(Operation transfer, Shard source, Shard target) {
        source.transferCount++;
        target.creditCount += source == target ? 0 : 1;
        source.netTransferAmount -= transfer.amount();
        target.netTransferAmount += transfer.amount();
        addBalanceChange(transfer.account(), -transfer.amount());
        addBalanceChange(transfer.counterparty(), transfer.amount());
    }

    private void addDetails(Event.Write write, Shard source, int targetShard) {
        Answer answer = write.answer();
        boolean needsCredit = targetShard != write.shard();
        if (answer.result() != Answer.Result.OK || needsCredit != (answer.pairNumber() > 0)) {
            violations.add(
                    Promise.LEDGER, "expected result=OK, with a pair number only for a payee on another shard", write);
        }
        source.pairHash += needsCredit ? LedgerReading.hashPairNumber(targetShard, answer.pairNumber()) : 0;
        source.minOffset = Math.min(source.minOffset, answer.offset());
        source.maxOffset = Math.max(source.maxOffset, answer.offset());
    }

    private void addBalanceChange(long account, long amount) {
        long change = balanceChanges.get(account);
        if (change != balanceChanges.missingValue()) {
            balanceChanges.put(account, change + amount);
        }
    }

    /** Two different answers have the same fingerprint with a probability of 1 in 65,534. */
    private static char computeFingerprint(Event.Write write) {
        int hash =
                Hashing.hash(31L * write.request().hashCode() + write.answer().hashCode());
        return (char) (DETAILS_TRIMMED + 1 + Math.floorMod(hash, Character.MAX_VALUE - DETAILS_TRIMMED));
    }
}
