package io.fencelog.ledger;

import io.fencelog.api.Committed;
import io.fencelog.api.Verdict;
import java.util.concurrent.CompletableFuture;

/** The calls about credits, for any transport that implements the three abstract methods. */
public interface CreditCalls {
    CompletableFuture<byte[]> query(int shard, byte[] query);

    /** Completes once the target shard has applied or skipped a message. */
    CompletableFuture<Verdict> awaitDelivery(int sourceShard, int targetShard, long pairNumber);

    /** Commits a change for {@link LedgerStateMachine#applyChange}, and completes with its result. */
    CompletableFuture<byte[]> commitChange(int shard, byte[] change);

    /** Waits for the delivery of a credit, and completes with its status as {@link LedgerQuery#encodeCreditStatus} defines it. */
    default CompletableFuture<LedgerStatus> awaitCredit(int sourceShard, int targetShard, long pairNumber) {
        return awaitResult(sourceShard, targetShard, pairNumber)
                .thenCompose(result -> isPosted(result)
                        ? CompletableFuture.completedFuture(LedgerStatus.ALREADY_CREDITED)
                        : queryStatus(sourceShard, targetShard, pairNumber));
    }

    /** Pays a missing credit. Completes with {@link LedgerStatus#OK} if this call paid it, and otherwise with its status. */
    default CompletableFuture<LedgerStatus> postMissingCredit(LedgerOperation.Credit credit, int shardCount) {
        int shard = Accounts.getShard(credit.account(), shardCount);
        return commitChange(shard, credit.encode())
                .thenCompose(result -> isPosted(result)
                        ? awaitResult(shard, shard, LedgerResult.decode(result).pairNumber())
                        : CompletableFuture.completedFuture(result))
                .thenCompose(result -> isPosted(result)
                        ? CompletableFuture.completedFuture(LedgerStatus.OK)
                        : queryStatus(credit.sourceShard(), shard, credit.pairNumber()));
    }

    /** The result is empty if the message was skipped or its record is trimmed. */
    private CompletableFuture<byte[]> awaitResult(int sourceShard, int targetShard, long pairNumber) {
        return awaitDelivery(sourceShard, targetShard, pairNumber)
                .thenApply(verdict -> verdict instanceof Committed committed ? committed.result() : new byte[0]);
    }

    private CompletableFuture<LedgerStatus> queryStatus(int sourceShard, int targetShard, long pairNumber) {
        return query(targetShard, LedgerQuery.encodeCreditStatus(sourceShard, pairNumber))
                .thenApply(answer -> LedgerResult.decode(answer).status());
    }

    private static boolean isPosted(byte[] result) {
        return result.length > 0 && LedgerResult.decode(result).isPosted();
    }
}
