package io.fencelog.ledger.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.client.LogOperations;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.ledger.LedgerStatus;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One wait for a credit. Shards of release 0.3.0 report no deliveries, because a relay posts their credits, so a wait that
 * takes long also polls the payee's shard.
 */
final class CreditWait {
    private static final long FIRST_POLL_MILLIS = 100;
    private static final long MAX_POLL_INTERVAL_MILLIS = 1000;
    /** How long polling lasts at least, since a call to a node of that release fails at once. */
    private static final long MIN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final LogOperations log;
    private final LedgerOperation.Credit credit;
    private final int targetShard;
    private final CompletableFuture<LedgerStatus> status = new CompletableFuture<>();

    CreditWait(LogOperations log, LedgerOperation.Credit credit) {
        this.log = log;
        this.credit = credit;
        targetShard = Accounts.getShard(credit.account(), log.getShardCount());
    }

    /** Completes as {@link ClientCreditCalls#awaitCredit} does, for a transfer of {@code generation}. */
    CompletableFuture<LedgerStatus> awaitStatus(long generation) {
        long earliestEndNanos = System.nanoTime() + MIN_WAIT_NANOS;
        new ClientCreditCalls(log, generation)
                .awaitCredit(credit.sourceShard(), targetShard, credit.pairNumber())
                .whenComplete((result, failure) -> {
                    long remainingNanos = earliestEndNanos - System.nanoTime();
                    if (failure == null) {
                        status.complete(result);
                    } else if (remainingNanos > 0 && LedgerRecords.hasCode(failure, ErrorCode.UNAVAILABLE)) {
                        CompletableFuture.delayedExecutor(remainingNanos, TimeUnit.NANOSECONDS)
                                .execute(() -> status.completeExceptionally(failure));
                    } else {
                        status.completeExceptionally(failure);
                    }
                });
        if (generation == 0) {
            // After a loss of history, the target's counter can include a lost transfer with the same pair number.
            schedulePoll(FIRST_POLL_MILLIS);
        }
        return status;
    }

    private void schedulePoll(long delayMillis) {
        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> {
                    if (!status.isDone()) {
                        queryPaid().thenAccept(paid -> {
                            if (paid) {
                                status.complete(LedgerStatus.ALREADY_CREDITED);
                            } else {
                                schedulePoll(Math.min(2 * delayMillis, MAX_POLL_INTERVAL_MILLIS));
                            }
                        });
                    }
                });
    }

    /** The credit's own status is asked last, so only a shard that still has no held or missing credits can refuse that query. */
    private CompletableFuture<Boolean> queryPaid() {
        return LedgerAudit.queryTotals(log, targetShard)
                .thenCompose(totals -> totals.pairs().get(credit.sourceShard()).creditedCount() < credit.pairNumber()
                        ? CompletableFuture.completedFuture(false)
                        : log.query(
                                        targetShard,
                                        LedgerQuery.encodeCreditStatus(credit.sourceShard(), credit.pairNumber()))
                                .handle((answer, failure) -> failure == null
                                        ? LedgerResult.decode(answer).status() == LedgerStatus.ALREADY_CREDITED
                                        : LedgerRecords.hasCode(failure, ErrorCode.INVALID_REQUEST)));
    }
}
