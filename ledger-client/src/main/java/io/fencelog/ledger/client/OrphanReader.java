package io.fencelog.ledger.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import io.fencelog.ledger.AuditRules;
import io.fencelog.ledger.CreditOrigin;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.ledger.MissingCredits;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.MessageReader;
import io.fencelog.protocol.PairRanges;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reads the orphaned credits for one audit, with one call in flight. */
final class OrphanReader {
    private final LedgerCalls calls;
    private final List<OrphanedCredit> orphans = new ArrayList<>();

    private final Map<AuditRules.ShardPair, AuditRules.Orphans> totalsByPair = new HashMap<>();

    /** The credits whose transfer the source may have debited in a trimmed record, under another request ID. */
    private final List<OrphanedCredit> undecidedCredits = new ArrayList<>();

    /** Every credit of a lost message, also if the source has its transfer under another pair number. */
    private final List<OrphanedCredit> readCredits = new ArrayList<>();

    private final Set<Integer> sourcesWithUnreadOrphans = new HashSet<>();
    private final Map<Integer, Long> lostGenerationsBySource = new HashMap<>();

    OrphanReader(LedgerCalls calls) {
        this.calls = calls;
    }

    /** Returns the totals of the pairs of which {@link #readOrphans} has found every orphan. */
    Map<AuditRules.ShardPair, AuditRules.Orphans> getTotals() {
        return totalsByPair;
    }

    List<OrphanedCredit> getReadCredits() {
        return readCredits;
    }

    /** Returns whether a destination of {@code source} has trimmed, skipped or lost an orphan. */
    boolean hasUnreadOrphans(int source) {
        return sourcesWithUnreadOrphans.contains(source);
    }

    /** Requires that {@link #readOrphans} has read a pair of {@code source}. */
    long getLostGeneration(int source) {
        return Objects.requireNonNull(lostGenerationsBySource.get(source));
    }

    /** Returns one violation for each credit that {@link #readOrphans} could neither list nor exclude. */
    List<String> describeUndecidedCredits() {
        return undecidedCredits.stream()
                .map(credit ->
                        ("the credit with requestId=%s debitAccount=%d creditAccount=%d amount=%d%s transferRequestId=%s may belong to a "
                                        + "disputed transfer that is trimmed; post its debit only if your own records show that the payer was not debited")
                                .formatted(
                                        credit.requestId(),
                                        credit.debitAccount(),
                                        credit.creditAccount(),
                                        credit.amount(),
                                        credit.currency() == null ? "" : " currency=" + credit.currency(),
                                        credit.transferRequestId()))
                .toList();
    }

    CompletableFuture<List<OrphanedCredit>> readOrphans(Set<AuditRules.ShardPair> pairs) {
        CompletableFuture<?> done = CompletableFuture.allOf();
        for (AuditRules.ShardPair pair : pairs) {
            done = done.thenCompose(unused -> calls.describePair(pair.target(), pair.source()))
                    .thenCompose(ranges -> calls.describePair(pair.source(), pair.target())
                            .thenCompose(sourceRanges -> readRanges(pair, sourceRanges, ranges)));
        }
        return done.thenApply(unused -> orphans.stream()
                .sorted(Comparator.comparingLong(OrphanedCredit::debitAccount)
                        .thenComparingLong(credit -> credit.requestId().epoch())
                        .thenComparingLong(OrphanedCredit::transferOffset))
                .toList());
    }

    private CompletableFuture<?> readRanges(
            AuditRules.ShardPair pair, PairRanges sourceRanges, PairRanges targetRanges) {
        MessageReader reader = new MessageReader(
                pair.target(), targetRanges.lostGeneration(), request -> calls.call(pair.target(), request));
        List<MessageRange> ranges = targetRanges.findOrphans(sourceRanges);
        List<OrphanedCredit> credits = new ArrayList<>();
        CompletableFuture<?> done = CompletableFuture.allOf();
        for (MessageRange range : ranges) {
            if (range.generation() >= sourceRanges.lostGeneration()) {
                continue; // A diverged leader has used these numbers, perhaps for transfers that are debited.
            }
            for (MessageRange part : MessageReader.splitRange(range)) {
                done = done.thenCompose(unused -> reader.readRecords(pair.source(), part))
                        .thenAccept(records -> records.stream()
                                .filter(record -> CreditOrigin.of(record).isPresent())
                                .forEach(record -> credits.add(OrphanedCredit.of(record))));
            }
        }
        return done.thenCompose(unused -> removeDebitedCredits(pair, sourceRanges, targetRanges, credits))
                .thenAccept(undebited -> {
                    orphans.addAll(undebited);
                    readCredits.addAll(credits);
                    lostGenerationsBySource.put(pair.source(), sourceRanges.lostGeneration());
                    boolean isComplete = credits.size()
                                    == ranges.stream()
                                            .mapToLong(MessageRange::getCount)
                                            .sum()
                            && targetRanges.findSkippedOrphans(sourceRanges).isEmpty();
                    if (!isComplete
                            || !targetRanges.findLostOrphans(sourceRanges).isEmpty()) {
                        sourcesWithUnreadOrphans.add(pair.source());
                    }
                    if (isComplete && Collections.disjoint(Set.copyOf(undecidedCredits), credits)) {
                        totalsByPair.put(
                                pair,
                                new AuditRules.Orphans(
                                        undebited.size(),
                                        undebited.stream()
                                                .mapToLong(OrphanedCredit::amount)
                                                .sum()));
                    }
                });
    }

    /** The source's history may have the transfer of a lost message under another pair number, which is then disputed. */
    private CompletableFuture<List<OrphanedCredit>> removeDebitedCredits(
            AuditRules.ShardPair pair, PairRanges sourceRanges, PairRanges targetRanges, List<OrphanedCredit> credits) {
        List<MissingCredits> ranges = targetRanges.skipped().stream()
                .filter(range -> range.getCount() > 0)
                .map(range -> new MissingCredits(pair.source(), pair.target(), range.firstNumber(), range.lastNumber()))
                .toList();
        if (credits.isEmpty() || ranges.isEmpty()) {
            return CompletableFuture.completedFuture(credits);
        }
        return calls.matchCredits(ranges, calls.getShardCount()).thenCompose(match -> {
            List<OrphanedCredit> undebited = new ArrayList<>();
            CompletableFuture<?> done = CompletableFuture.allOf();
            for (OrphanedCredit credit : credits) {
                if (!match.paidCreditIds().contains(credit.requestId())) {
                    done = done.thenCompose(unused ->
                                    match.isComplete() ? CompletableFuture.completedFuture(false) : lookUpDebit(credit))
                            .thenAccept(isDebited -> {
                                if (!isDebited
                                        && !match.isComplete()
                                        && mayHaveOtherRequestId(credit, sourceRanges, targetRanges)) {
                                    undecidedCredits.add(credit);
                                } else if (!isDebited) {
                                    undebited.add(credit);
                                }
                            });
                }
            }
            return done.thenApply(unused -> undebited);
        });
    }

    /** A session's transfer and its replay have different request IDs, and only a record at the source connects them. */
    private static boolean mayHaveOtherRequestId(OrphanedCredit credit, PairRanges source, PairRanges target) {
        RequestId id = credit.transferRequestId();
        long generation = MessageStream.ofEpoch(credit.requestId().epoch()).generation();
        if (id == null || !KeyId.isKeyEpoch(id.epoch())) {
            // A replay is in a later stream.
            return target.skipped().stream().anyMatch(range -> range.getCount() > 0 && range.generation() > generation);
        }
        // The source can have the original only if it has discarded the generation of the replay.
        return !KeyId.of(SessionId.of(id), id.sequence()).hasTime()
                && source.sent().stream().noneMatch(stream -> stream.generation() == generation);
    }

    /** Completes with whether the key of the credit's transfer is posted. That verdict outlasts a trim. */
    private CompletableFuture<Boolean> lookUpDebit(OrphanedCredit credit) {
        RequestId id = credit.transferRequestId();
        if (id == null || !KeyId.isKeyEpoch(id.epoch())) {
            return CompletableFuture.completedFuture(false);
        }
        return calls.call(id.shard(), new Request.LookUpKey(SessionId.of(id), id.sequence(), null))
                .thenApply(reply -> reply instanceof Reply.Verdicts verdicts
                        && needsCredit(verdicts.verdicts().get(0)))
                .exceptionallyCompose(failure ->
                        calls.hasCode(failure, ErrorCode.HISTORY_LOST) || calls.hasCode(failure, ErrorCode.KEY_EXPIRED)
                                ? CompletableFuture.completedFuture(false)
                                : CompletableFuture.failedFuture(failure));
    }

    private static boolean needsCredit(RecordVerdict verdict) {
        return verdict.status() == RecordVerdict.Status.DUPLICATE
                && LedgerResult.decode(verdict.result()).needsCredit();
    }
}
