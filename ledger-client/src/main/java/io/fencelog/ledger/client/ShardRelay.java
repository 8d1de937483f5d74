package io.fencelog.ledger.client;

import io.fencelog.api.RecordPage;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.protocol.TimeSource;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Relays the transfers of one source shard, a page per step; steps run one after another. A target shard that does not
 * accept a credit is repaired in the background, so that it does not hold back the credits for other shards.
 */
final class ShardRelay {
    private static final int RETRY_DELAY_MILLIS = 1000;
    private static final int CHECKPOINT_INTERVAL_MILLIS = 1000;
    private static final Executor RETRY_EXECUTOR =
            CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);

    private final FencelogClient client;
    private final CreditPoster poster;
    private final int shard;
    private final CompletableFuture<@Nullable Void> completion;

    /** By target shard: the highest pair number that is known to be credited. */
    private final AtomicLongArray creditedNumbers;

    private final AtomicLong creditedCount = new AtomicLong();
    private final Map<Integer, Backlog> backlogsByTarget = new HashMap<>();
    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
    private long nextOffset = -1;
    private long nextCheckpointMillis;
    private volatile long checkpointOffset = -1;

    /** Invariant: every transfer below this offset is credited. A checkpoint beyond it would let a trim lose money. */
    private volatile long creditedOffset = -1;

    ShardRelay(FencelogClient client, int shard, CompletableFuture<@Nullable Void> completion) {
        this.client = client;
        this.shard = shard;
        this.completion = completion;
        poster = new CreditPoster(client);
        creditedNumbers = new AtomicLongArray(client.getShardCount());
        completion.whenComplete((unused, failure) -> completeWaiters());
    }

    long getCreditedCount() {
        return creditedCount.get();
    }

    /** Sets a target's progress before the first step. */
    void setCreditedNumber(int targetShard, long pairNumber) {
        creditedNumbers.set(targetShard, pairNumber);
    }

    CompletableFuture<@Nullable Void> awaitOffset(long offset) {
        Waiter waiter = new Waiter(offset, new CompletableFuture<>());
        waiters.add(waiter);
        completeWaiters();
        return waiter.future();
    }

    CompletableFuture<@Nullable Void> storeCheckpoint() {
        long offset = creditedOffset;
        return offset == checkpointOffset
                ? CompletableFuture.completedFuture(null)
                : client.setCheckpoint(Credit.RELAY_CONSUMER, shard, offset).thenRun(() -> checkpointOffset = offset);
    }

    /** Starts one step, whose end starts the next. */
    void runStep() {
        if (completion.isDone()) {
            return;
        }
        CompletableFuture<@Nullable Void> step = nextOffset < 0
                ? client.describe(shard).thenAccept(source -> nextOffset = LedgerRecords.getRelayOffset(source))
                : client.poll(shard, nextOffset, CreditPoster.PAGE_RECORDS).thenCompose(this::relayPage);
        step.thenRun(this::publishProgress).whenComplete((unused, failure) -> {
            if (failure == null) {
                runStep();
            } else {
                stopUnlessRetriable(failure);
                RETRY_EXECUTOR.execute(this::runStep);
            }
        });
    }

    private CompletableFuture<@Nullable Void> relayPage(RecordPage page) {
        if (completion.isDone()) {
            return CompletableFuture.completedFuture(null);
        }
        List<OwedCredit> owedCredits = LedgerRecords.findOwedCredits(page, creditedNumbers.length());
        CompletableFuture<?>[] postings = owedCredits.stream()
                .filter(owed -> !isCredited(owed) && !backlogsByTarget.containsKey(owed.targetShard()))
                .map(owed -> poster.postCredit(owed).thenRun(() -> recordCredited(owed)))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(postings).handle((unused, failure) -> {
            for (OwedCredit owed : owedCredits) {
                if (!isCredited(owed)) {
                    backlogsByTarget.computeIfAbsent(owed.targetShard(), target -> new Backlog(owed)).last = owed;
                }
            }
            nextOffset = page.nextOffset();
            return null;
        });
    }

    private void publishProgress() {
        backlogsByTarget.values().removeIf(backlog -> isCredited(backlog.last));
        long offset = nextOffset;
        for (Backlog backlog : backlogsByTarget.values()) {
            offset = Math.min(offset, backlog.firstOffset);
            backlog.repairIfIdle();
        }
        creditedOffset = offset;
        completeWaiters();
        long nowMillis = TimeSource.SYSTEM.getMonotonicMillis();
        if (nowMillis >= nextCheckpointMillis) {
            nextCheckpointMillis = nowMillis + CHECKPOINT_INTERVAL_MILLIS;
            storeCheckpoint().whenComplete((unused, failure) -> stopUnlessRetriable(failure));
        }
    }

    private boolean isCredited(OwedCredit owed) {
        return owed.getPairNumber() <= creditedNumbers.get(owed.targetShard());
    }

    private void recordCredited(OwedCredit owed) {
        long previous = creditedNumbers.getAndAccumulate(owed.targetShard(), owed.getPairNumber(), Math::max);
        creditedCount.addAndGet(Math.max(0, owed.getPairNumber() - previous));
    }

    private void completeWaiters() {
        for (Waiter waiter : waiters) {
            if (waiter.offset() <= creditedOffset) {
                waiter.future().complete(null);
            } else if (completion.isDone()) {
                Throwable cause =
                        completion.handle((unused, failure) -> failure).join();
                waiter.future().completeExceptionally(new IllegalStateException("the relay has stopped", cause));
            }
        }
        waiters.removeIf(waiter -> waiter.future().isDone());
    }

    private void stopUnlessRetriable(@Nullable Throwable failure) {
        if (failure == null || completion.isDone()) {
            return;
        }
        Throwable cause = Futures.unwrapFailure(failure);
        if (Futures.isRetriable(cause)) {
            System.getLogger(ShardRelay.class.getName())
                    .log(Level.WARNING, "relaying from shard=" + shard + " is delayed: " + cause.getMessage());
        } else {
            completion.completeExceptionally(cause);
        }
    }

    private record Waiter(long offset, CompletableFuture<@Nullable Void> future) {}

    /** The uncredited transfers to one shard. They are read from the log again, so a backlog takes constant memory. */
    private final class Backlog {
        volatile long firstOffset;
        OwedCredit last;
        CompletableFuture<?> repair = CompletableFuture.completedFuture(null);

        Backlog(OwedCredit first) {
            firstOffset = first.transferOffset();
            last = first;
        }

        void repairIfIdle() {
            if (!repair.isDone() || completion.isDone()) {
                return;
            }
            OwedCredit target = last;
            repair = poster.postThrough(target)
                    .thenRun(() -> {
                        recordCredited(target);
                        firstOffset = target.transferOffset() + 1;
                    })
                    .exceptionallyCompose(failure -> {
                        stopUnlessRetriable(failure);
                        return CompletableFuture.runAsync(() -> {}, RETRY_EXECUTOR);
                    });
        }
    }
}
