package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.Outcome;
import io.fencelog.client.core.ScriptedCluster.SentCall;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An application sends to a shard that commits {@link #CAPACITY} records per tick, in the order of their arrival. Rates are per tick. */
class OverloadTest {
    private static final int CAPACITY = 10;
    private static final int TICKS_PER_SECOND = 1000 / ClientCore.TICK_MILLIS;
    private static final long TIMEOUT_MILLIS = ClientOptions.DEFAULT.requestTimeoutMillis();
    private static final byte[] KEY = {1};
    private static final Command.Append KEYED_APPEND = KeyedBatch.createAppend(KeyId.of(KEY, "a"), KEY, KEY, "a");

    private final ScriptedCluster cluster = new ScriptedCluster(ClientOptions.DEFAULT);
    private final ClientEpoch epoch = cluster.connectClient();
    private final ShardBacklog backlog = cluster.core.getBacklogs().getBacklog(0);
    private final Queue<Arrival> arrivals = new ArrayDeque<>();
    private final List<Long> waitsMillis = new ArrayList<>();
    private Consumer<SentCall> responder = cluster::apply;
    private boolean usesKeys = true;
    private int capacity = CAPACITY;
    private int roundTripMillis;
    private int unusedCapacity;
    private int refusedCount;
    private int expiredCount;

    private record Arrival(SentCall call, long dueMillis) {}

    @BeforeEach
    void grantWindow() {
        grantWindow(10);
    }

    @ParameterizedTest
    @CsvSource({"true, 20, 0", "false, 20, 0", "true, 12, 0", "true, 100, 0", "true, 20, 600", "false, 20, 600"})
    void overloadKeepsTheGoodputAndEndsWithTheLoad(boolean usesKeys, int rate, int roundTripMillis) {
        this.usesKeys = usesKeys;
        this.roundTripMillis = roundTripMillis;
        grantWindow(10 + roundTripMillis / ClientCore.TICK_MILLIS);
        runLoad(2, () -> CAPACITY / 5);
        // A tenfold load queues 18 s of work before it differs from a burst.
        runLoad(rate > 2 * CAPACITY ? 12 : 0, () -> rate);
        waitsMillis.clear();

        runLoad(30, () -> rate);
        assertThat(cluster.core.getBacklogs().listOverloadedShards()).containsExactly(0);
        assertThat(waitsMillis.stream().filter(wait -> wait <= TIMEOUT_MILLIS).count())
                .isGreaterThan(30L * TICKS_PER_SECOND * CAPACITY * 9 / 10);

        runLoad(1, () -> CAPACITY / 5);
        assertThat(backlog.getPendingCount()).isLessThan(CAPACITY * (2 + roundTripMillis / ClientCore.TICK_MILLIS));
        refusedCount = 0;
        runLoad(1, () -> CAPACITY / 5);
        assertThat(refusedCount).isZero();
        assertThat(backlog.isOverloaded()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, 30", "2, 19", "6, 13"})
    void burstThatDrainsWithinTheTimeoutIsNotRefused(int durationSeconds, int rate) {
        for (int round = 0; round < 3; round++) {
            runLoad(durationSeconds, () -> rate);
            runLoad(5, () -> CAPACITY / 2);
        }

        assertThat(refusedCount).isZero();
        assertThat(waitsMillis).anyMatch(wait -> wait > TIMEOUT_MILLIS * 3 / 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callerWithABoundedNumberOfPendingAppendsIsNotRefused(boolean usesKeys) {
        this.usesKeys = usesKeys;

        runLoad(30, () -> 6 * TICKS_PER_SECOND * CAPACITY - backlog.getPendingCount());

        assertThat(refusedCount).isZero();
        assertThat(waitsMillis).anyMatch(wait -> wait > 2 * TIMEOUT_MILLIS);
    }

    @Test
    void outageAndTheColdStartAfterItCauseNoRefusal() {
        runLoad(2, () -> CAPACITY * 2 / 3);
        cluster.core.onDisconnected(1);
        responder = call -> cluster.refuse(call, ErrorCode.NO_QUORUM);
        runLoad(3, () -> CAPACITY * 2 / 3);
        cluster.core.onConnected(1);
        grantWindow();
        responder = cluster::apply;
        capacity = CAPACITY / 3;
        runLoad(4, () -> CAPACITY * 2 / 3);
        capacity = CAPACITY;
        runLoad(20, () -> CAPACITY * 2 / 3);

        assertThat(refusedCount).isZero();
        assertThat(waitsMillis).anyMatch(wait -> wait > TIMEOUT_MILLIS);
        assertThat(backlog.getPendingCount()).isLessThan(2 * CAPACITY);
    }

    @Test
    void risingRoundTripCausesNoRefusalWhileTheWindowGrows() {
        runLoad(2, () -> CAPACITY / 2);
        roundTripMillis = 500;
        for (int tickCount : new int[] {10, 15, 20, 30, 50, 200}) {
            grantWindow(tickCount);
            runLoad(1, () -> CAPACITY / 2);
        }
        runLoad(6, () -> CAPACITY / 2);
        assertThat(refusedCount).isZero();
        assertThat(waitsMillis).anyMatch(wait -> wait > TIMEOUT_MILLIS);
        assertThat(waitsMillis.get(waitsMillis.size() - 1)).isLessThan(600);
    }

    /** A shard with stalls commits nothing for 1.25 of every 2 s. */
    @ParameterizedTest
    @CsvSource({"true, 30, false", "false, 30, false", "true, 10, false", "true, 80, true", "false, 80, true"})
    void slowShardGetsOnlyWhatItCommitsAndIsNormalOneSecondAfterTheFault(
            boolean usesKeys, int slowPercent, boolean hasStalls) {
        this.usesKeys = usesKeys;
        int rate = CAPACITY * 2 / 3;
        runLoad(2, () -> rate);
        waitsMillis.clear();
        long startMillis = cluster.getMonotonicMillis();

        runLoad(30, () -> {
            boolean isStalled = hasStalls && (cluster.getMonotonicMillis() - startMillis) % 2000 < 1250;
            capacity = isStalled ? 0 : CAPACITY * slowPercent / 100;
            return rate;
        });
        long lateCount = expiredCount
                + waitsMillis.stream().filter(wait -> wait > TIMEOUT_MILLIS).count();
        assertThat(lateCount).isLessThan((hasStalls ? 4L : 3L) * TICKS_PER_SECOND * rate);

        capacity = CAPACITY;
        runLoad(1, () -> rate);
        assertNormalService(rate);
    }

    @ParameterizedTest
    @CsvSource({"true, 950", "false, 950", "true, 300"})
    void repeatedFailoversCauseNoRefusal(boolean usesKeys, int stallMillis) {
        this.usesKeys = usesKeys;

        runLoad(40, () -> {
            capacity = cluster.getMonotonicMillis() % 5000 < stallMillis ? 0 : CAPACITY;
            return CAPACITY * 4 / 5;
        });

        assertThat(refusedCount).isZero();
        assertThat(waitsMillis).anyMatch(wait -> wait >= stallMillis);
    }

    @Test
    void outageIsRefusedAfterHalfADeadline() {
        runLoad(2, () -> CAPACITY / 2);
        capacity = 0;
        runLoad(5, () -> CAPACITY / 2);
        assertThat(refusedCount).isZero();

        runLoad(1, () -> CAPACITY / 2);
        refusedCount = 0;
        runLoad(3, () -> CAPACITY / 2);
        assertThat(refusedCount).isEqualTo(3 * TICKS_PER_SECOND * CAPACITY / 2);

        runLoad(10, () -> CAPACITY / 2);
        arrivals.clear();
        capacity = CAPACITY;
        runLoad(3, () -> CAPACITY / 2);
        assertNormalService(CAPACITY / 2);
    }

    @Test
    void shardKeepsItsThroughputWhileAStalledShardFillsTheWindow() {
        roundTripMillis = 20;
        grantWindow(20);
        runLoad(2, () -> CAPACITY / 2);
        responder = call -> {
            if (call.shard() == 0) {
                cluster.apply(call);
            }
        };
        capacity = 100 * CAPACITY;
        for (int index = 0; index < 100 * CAPACITY; index++) {
            cluster.core.call(1, KEYED_APPEND, reply -> {});
        }
        waitsMillis.clear();

        runLoad(1, () -> CAPACITY / 2);

        assertThat(waitsMillis)
                .hasSizeGreaterThan(TICKS_PER_SECOND * CAPACITY / 2 * 9 / 10)
                .allMatch(wait -> wait < 40);
    }

    @Test
    void smallCallerIsNotRefusedDuringALongOutage() {
        capacity = 0;

        runLoad(30, () -> cluster.getMonotonicMillis() % 200 < ClientCore.TICK_MILLIS ? 1 : 0);

        assertThat(refusedCount).isZero();
        assertThat(expiredCount).isPositive();
    }

    @Test
    void overloadAfterAnOutageIsRefusedAfterTwiceItsDuration() {
        capacity = 0;
        runLoad(2, () -> 2 * CAPACITY);
        capacity = CAPACITY;
        runLoad(3, () -> 2 * CAPACITY);
        assertThat(refusedCount).isZero();

        runLoad(2, () -> 2 * CAPACITY);
        assertThat(refusedCount).isPositive();
    }

    @Test
    void shardThatAnswersOnlySomeAppendsBecauseOfAFullDiskIsNotOverloaded() {
        responder = call -> {
            if (call.callId() % 4 == 0) {
                cluster.apply(call);
            } else {
                cluster.refuse(call, ErrorCode.DISK_FULL);
            }
        };

        runLoad(15, () -> CAPACITY);

        assertThat(refusedCount).isZero();
    }

    private void assertNormalService(int rate) {
        refusedCount = 0;
        waitsMillis.clear();
        runLoad(1, () -> rate);
        assertThat(refusedCount).isZero();
        assertThat(waitsMillis).isNotEmpty().allMatch(wait -> wait < 100);
    }

    /** Grants a window that holds the records of about {@code tickCount} ticks. */
    private void grantWindow(int tickCount) {
        int recordBytes = usesKeys
                ? CallClass.getCost(KEYED_APPEND) - CallClass.CALL_BYTES + 16 + CallClass.CALL_BYTES / CAPACITY
                : 100;
        cluster.grantWindow(1, CallClass.APPEND, tickCount * CAPACITY * recordBytes);
    }

    private void runLoad(int durationSeconds, IntSupplier rate) {
        for (int tick = 0; tick < durationSeconds * TICKS_PER_SECOND; tick++) {
            for (int count = rate.getAsInt(); count > 0; count--) {
                sendAppend();
            }
            cluster.takeCalls()
                    .forEach(call -> arrivals.add(new Arrival(call, cluster.getMonotonicMillis() + roundTripMillis)));
            cluster.advanceTime(ClientCore.TICK_MILLIS);
            answerCalls();
        }
    }

    private void answerCalls() {
        unusedCapacity = Math.min(unusedCapacity, 0) + capacity;
        while (unusedCapacity > 0
                && !arrivals.isEmpty()
                && arrivals.element().dueMillis() <= cluster.getMonotonicMillis()) {
            SentCall call = arrivals.remove().call();
            unusedCapacity -= call.request().countAppendedRecords();
            responder.accept(call);
        }
    }

    private void sendAppend() {
        if (backlog.isFull()) {
            backlog.addRefusal();
            refusedCount++;
            return;
        }
        backlog.addAppend();
        long startMillis = cluster.getMonotonicMillis();
        if (usesKeys) {
            epoch.sendKeyedAppend(
                    0, KEYED_APPEND, startMillis, reply -> finishAppend(startMillis, reply instanceof Reply.Applied));
            return;
        }
        epoch.send(epoch.allocateRequestId(0), KEY, KEY, new AppendListener() {
            @Override
            public void onOutcome(Outcome outcome) {
                finishAppend(startMillis, outcome instanceof Committed);
            }

            @Override
            public void onFailure(Reply.Failure failure) {
                throw new AssertionError(failure);
            }
        });
    }

    private void finishAppend(long startMillis, boolean isCommitted) {
        backlog.removeAppend();
        if (isCommitted) {
            waitsMillis.add(cluster.getMonotonicMillis() - startMillis);
        } else {
            expiredCount++;
        }
    }
}
