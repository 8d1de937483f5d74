package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads of a hot balance. Without nodes 3 and 5, the majority is that of nodes 1, 4 and 2, of which node 2 is in another region. */
class RegionalQueryScenarioTest extends Scenario {
    private static final int SHARD_COUNT = 40;
    private static final int LOAD_MILLIS = 2000;
    private static final int QUERIES_PER_MILLI = 3;
    private static final int STALL_MILLIS = 5;
    private static final int QUERIES_PER_STALL = 500;

    private final List<Long> waitsMillis = new ArrayList<>();
    private final List<Reply> failures = new ArrayList<>();
    private int executedCount;

    /** The longer round trip stands for the queues of saturated machines. */
    @ParameterizedTest
    @CsvSource({"20, false, true", "20, true, true", "80, true, false", "80, false, true", "80, true, true"})
    void readTakesOneRoundTrip(int roundTripMillis, boolean isTimeStolen, boolean isBalanceChanging) {
        startRegions(roundTripMillis, SHARD_COUNT);
        crashNodes(List.of(3, 5));
        events.runFor(1000);
        if (isTimeStolen) {
            DivergentMachine.observeQueryResults(getReplica(1), result -> stallSomeQueries());
        }

        assertThat(measureLongestWait(SHARD_COUNT, isBalanceChanging, QUERIES_PER_MILLI))
                .isLessThan(2L * roundTripMillis);
    }

    /** An equal share of the node's memory holds 264 such reads. Node 4 is the leader's only neighbor, and lags by up to {@code maxLagMillis}. */
    @ParameterizedTest
    @CsvSource({"100, 0, 20", "60, 150, 5"})
    void hotShardAmongManyHasMoreThanAnEqualShare(int roundTripMillis, int maxLagMillis, int queriesPerMilli) {
        startRegions(roundTripMillis, 120);
        crashNodes(List.of(3, 5));
        events.runFor(1000);
        network.raiseDelayGradually(packet -> packet.isBetweenNodes() && packet.senderId() == 4, maxLagMillis, 1000);

        assertThat(measureLongestWait(120, true, queriesPerMilli))
                .isLessThan(2L * Math.max(roundTripMillis, maxLagMillis));
    }

    /** The nodes take turns to be silent, so a check sometimes begins while the leader considers no majority alive. */
    @Test
    void checkThatReachedNoMajorityIsSentOnceOneIsAlive() {
        int silenceMillis = 150;
        startRegions(0, SHARD_COUNT);
        ActiveFault silence = network.delayPackets(packet ->
                packet.isBetweenNodes() && (events.getNowMillis() / silenceMillis + packet.senderId()) % 3 == 0
                        ? silenceMillis - events.getNowMillis() % silenceMillis
                        : 0);

        assertThat(measureLongestWait(SHARD_COUNT, true, 1)).isLessThan(3L * silenceMillis);
        silence.heal();
    }

    private long measureLongestWait(int shardCount, boolean isBalanceChanging, int queriesPerMilli) {
        assertThat(getReplica(1).isServing()).isTrue();
        long[] accounts = LedgerModel.findAccounts(SHARD, shardCount);
        for (int millis = 0; millis < LOAD_MILLIS; millis++) {
            Payment deposit = Payment.create(simulation.context, new LedgerOperation.Deposit(accounts[0], 1), 0);
            var unused = sendCall(1, new Command.Append(RecordBatch.encode(SESSION, millis + 1, List.of(deposit))));
            sendQueries(accounts[isBalanceChanging ? 0 : 1], queriesPerMilli);
            events.runFor(1);
        }
        simulation.waitUntil("queries-answered", () -> waitsMillis.size() == LOAD_MILLIS * queriesPerMilli);

        assertThat(failures).isEmpty();
        return Collections.max(waitsMillis);
    }

    private void startRegions(int roundTripMillis, int shardCount) {
        startCluster(Profile.createForBacklogs(shardCount));
        callWithRetries(new Request.TransferLeader(1), SHARD);
        network.raiseDelayGradually(
                packet -> packet.isBetweenNodes() && packet.senderId() % 3 != packet.receiverId() % 3,
                roundTripMillis / 2,
                500);
        events.runFor(1000);
    }

    private void stallSomeQueries() {
        if (++executedCount % QUERIES_PER_STALL == 0) {
            cluster.getNode(1).clock.chargeMicros(STALL_MILLIS * EventQueue.MICROS_PER_MILLI);
        }
    }

    private void sendQueries(long account, int count) {
        long startMillis = events.getNowMillis();
        cluster.getNode(1).getProcess().submit(node -> {
            for (int index = 0; index < count; index++) {
                getReplica(1).serve(new Request.Query(LedgerQuery.encodeBalance(account)), reply -> {
                    waitsMillis.add(events.getNowMillis() - startMillis);
                    if (!(reply instanceof Reply.Value)) {
                        failures.add(reply);
                    }
                });
            }
        });
    }
}
