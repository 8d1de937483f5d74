package io.fencelog.node.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.TimeSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CallSchedulerTest {
    private static final int SHARD_COUNT = 40;
    private static final int MAX_WAITING_CALLS = 100_000;
    private static final CallLimits.Reads READ_LIMITS = new CallLimits.Reads(200, 2 << 20);
    private static final Request SMALL_APPEND = createAppend(512);
    private static final Request BATCH = createAppend(Budget.BASE_BYTES / 32);
    private static final Request LARGE_APPEND = new Command.Append(new byte[1 << 20]);
    private static final Request LARGE_RESOLVE = new Command.Resolve(new SessionId("engine", 1), 1, 4096);
    private static final Request LARGE_READ = new Request.Read(0, 10_000, 1 << 20, 0, 0);

    private long nowNanos;
    private long nanosPerCall;
    private double memoryUsage;
    private long walBacklogBytes;
    private final TimeSource time = new TimeSource() {
        @Override
        public long getMonotonicNanos() {
            return nowNanos;
        }

        @Override
        public long getWallMillis() {
            return 0;
        }
    };
    private final CallScheduler scheduler = new CallScheduler(
            time,
            time::getMonotonicMillis,
            new CallLimits(8 << 20, 32 << 20, MAX_WAITING_CALLS, READ_LIMITS),
            SHARD_COUNT,
            () -> memoryUsage,
            () -> walBacklogBytes);
    private final Sender greedy = new Sender(false);
    private final Sender light = new Sender(false);

    @Test
    void smallAppendStartsWhileAnotherSenderHoldsTheBudgetAndItsShard() {
        greedy.addCalls(0, LARGE_APPEND, 5);
        greedy.addCalls(1, LARGE_APPEND, 5);
        startAllCalls();
        light.addCalls(0, SMALL_APPEND, 3);

        scheduler.startCalls();

        assertThat(greedy.started).hasSize(1);
        assertThat(light.started).hasSize(3);
    }

    @Test
    void shardHasASlotWhileAStalledShardHoldsTheBudget() {
        greedy.addCalls(0, BATCH, 100);
        startAllCalls();
        assertThat(greedy.started).hasSize(32);

        greedy.addCalls(1, BATCH, 100);
        startAllCalls();

        assertThat(greedy.started).hasSize(33);
    }

    @Test
    void shardThatAnswersGetsMostOfABudgetBesideAStalledShard() {
        greedy.addCalls(0, BATCH, 100);
        startAllCalls();
        greedy.callbacks.clear();
        greedy.addCalls(1, BATCH, 400);

        for (int round = 0; round < 12; round++) {
            startAllCalls();
            greedy.answerCalls(new Reply.Done());
            nowNanos += 60_000_000;
        }
        startAllCalls();

        assertThat((long) greedy.callbacks.size() * CallClass.getCost(BATCH))
                .isBetween(
                        Budget.BASE_BYTES * 3L / 4,
                        2 * scheduler.getStatus().get(1).budgetBytes() - Budget.BASE_BYTES);
    }

    @Test
    void sendersTakeTurnsAtAFullBudget() {
        greedy.addCalls(0, LARGE_APPEND, 10);
        startAllCalls();
        light.addCalls(0, LARGE_APPEND, 10);

        for (int round = 0; round < 6; round++) {
            startAllCalls();
            greedy.answerCalls(new Reply.Failure(ErrorCode.NO_QUORUM, "no leader"));
            light.answerCalls(new Reply.Failure(ErrorCode.NO_QUORUM, "no leader"));
        }

        assertThat(greedy.started).hasSize(4);
        assertThat(light.started).hasSize(2);
    }

    @Test
    void largeCallStartsAlthoughSmallCallsInTheirSlotsExceedTheBudget() {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            greedy.addCalls(shard, BATCH, 20);
        }
        startAllCalls();
        light.addCalls(0, LARGE_APPEND, 1);

        for (int answerCount = 0; answerCount < 2 * SHARD_COUNT; answerCount++) {
            nowNanos += Budget.TARGET_DELAY_NANOS / 2;
            greedy.callbacks.remove().accept(new Reply.Done());
            startAllCalls();
        }

        assertThat(light.started).hasSize(1);
    }

    @Test
    void eachClassAndSenderHasATurnWithinBoundedIterations() {
        nanosPerCall = CallScheduler.SLICE_NANOS / 4;
        greedy.addCalls(0, SMALL_APPEND, 1000);
        greedy.addCalls(0, new Request.Describe(), 1000);
        light.addCalls(0, SMALL_APPEND, 1);

        scheduler.startCalls();
        assertThat(greedy.started).hasSize(8).contains(SMALL_APPEND, new Request.Describe());
        scheduler.startCalls();

        assertThat(light.started).hasSize(1);
        assertThat(scheduler.hasRunnableCalls()).isTrue();
    }

    @Test
    void unansweredLookupsDelayNoOtherClass() {
        greedy.addCalls(0, LARGE_RESOLVE, 100);
        greedy.addCalls(0, LARGE_READ, 100);
        greedy.addCalls(0, SMALL_APPEND, 1);

        startAllCalls();

        assertThat(greedy.started).containsExactly(LARGE_RESOLVE, LARGE_RESOLVE, SMALL_APPEND, LARGE_READ);
    }

    @Test
    void resolveDoesNotOvertakeAnAppendOfItsConnection() {
        greedy.addCalls(0, SMALL_APPEND, 2);
        greedy.addCalls(0, LARGE_RESOLVE, 1);

        startAllCalls();

        assertThat(greedy.started).containsExactly(SMALL_APPEND, SMALL_APPEND, LARGE_RESOLVE);
    }

    @Test
    void alternatingResolvesAndAppendsStartInOrderWithinOneIteration() {
        List<Request> requests = Stream.of("first", "second", "third")
                .map(clientId -> new SessionId(clientId, 1))
                .<Request>flatMap(session -> Stream.of(
                        new Command.Resolve(session, 1, 1),
                        new Command.Append(RecordBatch.encode(session, 2, List.of()))))
                .toList();
        requests.forEach(request -> greedy.addCalls(0, request, 1));

        scheduler.startCalls();

        assertThat(greedy.started).isEqualTo(requests);
    }

    @Test
    void truncatedAppendStartsWhileResolvesAreQueued() {
        Request truncated = new Command.Append(new byte[3]);
        greedy.addCalls(0, LARGE_RESOLVE, 100);
        greedy.addCalls(0, truncated, 1);

        startAllCalls();

        assertThat(greedy.started).contains(truncated);
    }

    @Test
    void forwardedCallsDoNotWaitForTheBudget() {
        Sender peer = new Sender(true);
        greedy.addCalls(0, LARGE_APPEND, 2);
        peer.addCalls(0, LARGE_APPEND, 2);

        startAllCalls();

        assertThat(peer.started).hasSize(2);
    }

    @Test
    void budgetFollowsThroughputAndFreeMemory() {
        greedy.addCalls(0, BATCH, 1000);
        assertThat(runRoundTrip(0)).isEqualTo(32);
        assertThat(runRoundTrip(0)).isEqualTo(64);
        assertThat(runRoundTrip(23 * Budget.TARGET_DELAY_NANOS)).isEqualTo(36);

        memoryUsage = 0.875;
        assertThat(runRoundTrip(0)).isEqualTo(18);
        memoryUsage = 1.5;
        assertThat(runRoundTrip(0)).isEqualTo(1);
        assertThat(greedy.errors).isEmpty();
    }

    @Test
    void windowsShrinkToEqualSharesUnderABacklogAndThenRecover() {
        List<Sender> senders = Stream.generate(() -> new Sender(false)).limit(8).toList();
        int batchBytes = CallClass.getCost(BATCH);
        for (int round = 0; round < 100; round++) {
            senders.forEach(
                    sender -> sender.addCalls(0, BATCH, sender.windowBytes / batchBytes - sender.unansweredCount));
            nowNanos += 2 * Budget.TARGET_DELAY_NANOS;
            startAllCalls();
            senders.forEach(sender -> sender.answerCalls(new Reply.Done()));
        }
        assertThat(senders).allSatisfy(sender -> {
            assertThat(sender.windowBytes)
                    .isBetween(CallClass.INITIAL_WINDOW_BYTES / 8, CallClass.INITIAL_WINDOW_BYTES / 2);
            assertThat(sender.errors).isEmpty();
        });

        senders.subList(1, senders.size()).forEach(sender -> sender.source.close());
        Sender remaining = senders.get(0);
        for (int round = 0; round < 10; round++) {
            remaining.addCalls(0, SMALL_APPEND, 1);
            nowNanos += Budget.TARGET_DELAY_NANOS;
            startAllCalls();
            remaining.answerCalls(new Reply.Done());
        }
        assertThat(remaining.windowBytes).isGreaterThanOrEqualTo(CallClass.INITIAL_WINDOW_BYTES);
    }

    @Test
    void budgetAndWindowGrowWithoutRepliesOnlyWhileTheNodeHasNoQueue() {
        greedy.addCalls(0, BATCH, 64);
        for (int tickCount = 0; tickCount < 100; tickCount++) {
            runTick(tickCount % 2 * 10_000, (tickCount + 1) % 2 * 10_000);
        }
        assertThat(greedy.started).hasSize(32);

        for (int tickCount = 0; tickCount < 100; tickCount++) {
            greedy.addCalls(0, BATCH, greedy.windowBytes / CallClass.getCost(BATCH) - greedy.unansweredCount);
            runTick(0, 0);
        }

        assertThat(greedy.started).hasSize((8 << 20) / CallClass.getCost(BATCH));
    }

    @ParameterizedTest
    @CsvSource({"400, true", "100, false"})
    void budgetGrowsDespiteAQueueDelayThatIsASmallPartOfTheRoundTrip(int roundTripMillis, boolean isGrowthExpected) {
        int startedCount = 0;
        for (int roundTripCount = 0; roundTripCount < 20; roundTripCount++) {
            greedy.addCalls(0, BATCH, 256 - greedy.unansweredCount);
            for (int tickCount = 0; tickCount < roundTripMillis / 5; tickCount++) {
                runTick(20_000, 0);
            }
            startedCount = runRoundTrip(0);
        }

        assertThat(startedCount == 256).as("startedCount=%d", startedCount).isEqualTo(isGrowthExpected);
    }

    /** Each call takes 100 ms, or longer if more than {@code maxCallsPerStep} would be answered in 5 ms. */
    @ParameterizedTest
    @CsvSource({"0, 8, 32, 70", "25, 8, 230, 290", "25, 2, 55, 100"})
    void budgetOfADelayedNodeGrowsWithItsRoundTripWhileThatRaisesThroughput(
            int roundTripMillis, int maxCallsPerStep, int minStartedCount, int maxStartedCount) {
        scheduler.setRoundTripMillis(roundTripMillis, roundTripMillis);
        Queue<Integer> dueSteps = new ArrayDeque<>();
        for (int step = 0; step < 1000; step++) {
            greedy.addCalls(0, BATCH, 500 - greedy.unansweredCount);
            runTick(50_000, 0);
            while (dueSteps.size() < greedy.callbacks.size()) {
                dueSteps.add(step + 20);
            }
            for (int count = 0; count < maxCallsPerStep && !dueSteps.isEmpty() && dueSteps.element() <= step; count++) {
                dueSteps.remove();
                greedy.callbacks.remove().accept(new Reply.Done());
            }
        }

        assertThat(greedy.callbacks).hasSizeBetween(minStartedCount, maxStartedCount);
    }

    @Test
    void statusReportsTheWaitOfACallUntilItsWindowHasPassed() {
        greedy.addCalls(0, LARGE_READ, 2);
        runRoundTrip(0);
        runRoundTrip(300_000_000);
        assertThat(scheduler.getStatus())
                .extracting(FlowStatus::queueWaitMillis)
                .containsExactly(0L, 0L, 300L);

        for (int tickCount = 0; tickCount < 400; tickCount++) {
            runTick(0, 0);
        }

        assertThat(scheduler.getStatus()).contains(new FlowStatus(CallClass.READ, Budget.BASE_BYTES, 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lookupsAndResolvesOfKeysYieldOnlyWhileTheNodeTakesAppends(boolean isResolve) {
        IdempotencyKey key = new IdempotencyKey(new byte[1], "payment");
        Request lookup = isResolve ? key.createResolve() : key.createLookup();
        light.addCalls(0, SMALL_APPEND, 1);
        startAllCalls();
        light.answerCalls(new Reply.Done());
        greedy.addCalls(0, lookup, 1000);
        assertThat(runRoundTrip(0)).isEqualTo(LookupGate.BASE_COUNT);

        greedy.addCalls(1, lookup, 1);
        startAllCalls();
        greedy.addCalls(2, lookup, 2);
        Sender peer = new Sender(true);
        peer.addCalls(0, lookup, 100);
        assertThat(runRoundTrip(0)).isEqualTo(LookupGate.BASE_COUNT + 1);
        assertThat(peer.started).hasSize(100);

        scheduler.setRoundTripMillis(2, 2);
        light.addCalls(0, SMALL_APPEND, 128);
        runTick(0, 0);
        assertThat(runRoundTrip(0)).isEqualTo(LookupGate.BASE_COUNT + 32 + 32);

        nowNanos += LookupGate.APPEND_MEMORY_MILLIS * 1_000_000;
        greedy.addCalls(0, lookup, 500);
        assertThat(runRoundTrip(0)).isEqualTo(500);
    }

    @Test
    void largeAppendsWaitForAnIdleWalButDoNotStarve() {
        walBacklogBytes = 1 << 20;
        greedy.addCalls(0, LARGE_APPEND, 3);
        assertThat(runRoundTrip(0)).isOne();
        assertThat(runRoundTrip(0)).isZero();
        light.addCalls(0, SMALL_APPEND, 1);
        runTick(0, 0);
        assertThat(light.started).hasSize(1);

        nowNanos = LargeAppendGate.MAX_INTERVAL_NANOS;
        runTick(0, 0);
        assertThat(runRoundTrip(0)).isOne();
        assertThat(runRoundTrip(0)).isZero();

        walBacklogBytes = 0;
        scheduler.tick(0, 0);
        assertThat(runRoundTrip(0)).isZero();
        scheduler.tick(0, 0);
        assertThat(runRoundTrip(Budget.TARGET_DELAY_NANOS)).isOne();
    }

    @Test
    void expiredCallIsAnsweredWithoutBeingExecuted() {
        greedy.addCalls(0, LARGE_READ, 2);
        startAllCalls();

        nowNanos = (CallQueue.EXPIRY_MILLIS + 1) * 1_000_000;
        scheduler.tick(0, 0);
        startAllCalls();

        assertThat(greedy.errors).containsExactly(ErrorCode.UNAVAILABLE);
        assertThat(greedy.started).hasSize(1);
    }

    @Test
    void fullQueueRefusesOnlyItsOwnCallsAndIsDroppedWithItsConnection() {
        greedy.addCalls(0, LARGE_APPEND, 20);
        light.addCalls(0, SMALL_APPEND, 1);
        assertThat(greedy.errors).hasSize(4).containsOnly(ErrorCode.OVERLOADED);

        greedy.source.close();
        startAllCalls();
        light.addCalls(0, LARGE_APPEND, 16);

        assertThat(greedy.started).isEmpty();
        assertThat(light.errors).isEmpty();
    }

    @Test
    void callLimitOfOneClassRefusesNoOtherClass() {
        greedy.addCalls(0, new Request.AwaitDelivery(1, 1, 0), MAX_WAITING_CALLS);
        assertThat(greedy.errors).hasSizeBetween(MAX_WAITING_CALLS / 2, MAX_WAITING_CALLS * 51 / 100);

        greedy.addCalls(0, SMALL_APPEND, 1);
        scheduler.startCalls();

        assertThat(greedy.started).containsExactly(SMALL_APPEND);
    }

    @Test
    void everyFieldOfVariableLengthCountsAgainstTheMemoryLimit() {
        byte[] bytes = new byte[1 << 20];
        String text = "x".repeat(1 << 20);
        for (Request request : List.of(
                new Request.CheckGrowth(bytes),
                new Request.LookUpKey(new SessionId("a", 1), 1, new IdempotencyKey(bytes, "")),
                new Request.GetEpoch(text),
                new Request.Replay(new Command.Open(new SessionId(text, 1))))) {
            Sender sender = new Sender(false);
            sender.addCalls(0, request, 40);
            assertThat(sender.errors).contains(ErrorCode.OVERLOADED);
            sender.source.close();
            startAllCalls();
        }
        assertThat(CallClass.getCost(new Request.Replay(LARGE_RESOLVE))).isEqualTo(CallClass.getCost(LARGE_RESOLVE));
    }

    @Test
    void limitsTheSizeAndNumberOfReads() {
        Request read = new Request.Read(0, 1, Integer.MAX_VALUE, 0, 7);
        greedy.addCalls(0, read, READ_LIMITS.maxInFlight() + 1);
        runRoundTrip(0);
        greedy.addCalls(0, read, READ_LIMITS.maxInFlight());

        assertThat(greedy.errors).containsExactly(ErrorCode.OVERLOADED);
        assertThat(greedy.started).containsOnly(new Request.Read(0, 1, READ_LIMITS.maxPageBytes(), 0, 7));
    }

    @Test
    void pollsFollowOtherCallsAndShareSmallerPagesOfTheSameGeneration() {
        Request poll = new Request.Read(0, 10, 1 << 20, 1000, 7);
        greedy.addCalls(0, poll, 2);
        greedy.addCalls(0, SMALL_APPEND, 1);

        scheduler.startCalls();
        scheduler.startPolls();

        assertThat(greedy.started)
                .containsExactly(SMALL_APPEND, new Request.Read(0, 10, CallQueue.CONTENDED_PAGE_BYTES, 1000, 7), poll);
    }

    @Test
    void sliceGrowsWithTheWaitUpToItsLimitButNotWithIdleTime() {
        nanosPerCall = CallScheduler.POLL_SLICE_NANOS / 2;
        greedy.addCalls(0, new Request.AwaitDelivery(1, 1, 0), 1000);
        List<Integer> startedCounts = new ArrayList<>();

        for (long waitNanos : List.of(1000 * nanosPerCall, 40 * nanosPerCall, 0L, 1000 * nanosPerCall)) {
            nowNanos += waitNanos;
            greedy.started.clear();
            scheduler.startPolls();
            startedCounts.add(greedy.started.size());
        }

        assertThat(startedCounts).containsExactly(2, 20, 2, 100);
    }

    private static Request createAppend(int costBytes) {
        return new Command.Append(new byte[costBytes - CallClass.CALL_BYTES]);
    }

    /** Returns how many calls of {@link #greedy} start after {@code delayNanos}, and answers them. */
    private int runRoundTrip(long delayNanos) {
        nowNanos += delayNanos;
        startAllCalls();
        int startedCount = greedy.callbacks.size();
        greedy.answerCalls(new Reply.Done());
        return startedCount;
    }

    private void runTick(int queueDelayMicros, int diskDelayMicros) {
        nowNanos += 5_000_000;
        scheduler.tick(queueDelayMicros, diskDelayMicros);
        startAllCalls();
    }

    private void startAllCalls() {
        while (scheduler.hasRunnableCalls()) {
            scheduler.startCalls();
        }
    }

    private final class Sender implements CallEndpoint {
        final CallSource source;
        final List<Request> started = new ArrayList<>();
        final Queue<Consumer<Reply>> callbacks = new ArrayDeque<>();
        final List<ErrorCode> errors = new ArrayList<>();
        int windowBytes = CallClass.INITIAL_WINDOW_BYTES;
        int unansweredCount;

        Sender(boolean isPeer) {
            source = new CallSource(scheduler, this, isPeer);
        }

        void addCalls(int shard, Request request, int count) {
            for (int index = 0; index < count; index++) {
                unansweredCount++;
                source.addCall(new Message.Call(index, shard, request));
            }
        }

        void answerCalls(Reply reply) {
            while (!callbacks.isEmpty()) {
                callbacks.remove().accept(reply);
            }
        }

        @Override
        public void executeCall(long callId, int shard, Request request, Consumer<Reply> callback) {
            nowNanos += nanosPerCall;
            started.add(request);
            callbacks.add(callback);
        }

        @Override
        public void sendReply(Message.Call call, Reply reply) {
            unansweredCount--;
            if (reply instanceof Reply.Failure failure) {
                errors.add(failure.code());
            }
        }

        @Override
        public void sendWindow(CallClass callClass, int newWindowBytes) {
            windowBytes = newWindowBytes;
        }
    }
}
