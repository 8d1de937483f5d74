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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads of a hot balance on the bare majority of nodes 1, 4 and 2, of which node 2 is in another region. */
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
        startRegions(roundTripMillis);
        if (isTimeStolen) {
            DivergentMachine.observeQueryResults(getReplica(1), result -> stallSomeQueries());
        }
        long[] accounts = LedgerModel.findAccounts(SHARD, SHARD_COUNT);

        for (int millis = 0; millis < LOAD_MILLIS; millis++) {
            Payment deposit = Payment.create(simulation.context, new LedgerOperation.Deposit(accounts[0], 1), 0);
            var unused = sendCall(1, new Command.Append(RecordBatch.encode(SESSION, millis + 1, List.of(deposit))));
            sendQueries(accounts[isBalanceChanging ? 0 : 1]);
            events.runFor(1);
        }
        simulation.waitUntil("queries-answered", () -> waitsMillis.size() == LOAD_MILLIS * QUERIES_PER_MILLI);

        Collections.sort(waitsMillis);
        assertThat(failures).isEmpty();
        assertThat(Collections.max(waitsMillis)).isLessThan(2L * roundTripMillis);
    }

    private void startRegions(int roundTripMillis) {
        startCluster(Profile.createForBacklogs(SHARD_COUNT));
        callWithRetries(new Request.TransferLeader(1), SHARD);
        network.raiseDelayGradually(
                packet -> packet.isBetweenNodes() && packet.senderId() % 3 != packet.receiverId() % 3,
                roundTripMillis / 2,
                500);
        events.runFor(1000);
        crashNodes(List.of(3, 5));
        events.runFor(1000);
        assertThat(getReplica(1).isServing()).isTrue();
    }

    private void stallSomeQueries() {
        if (++executedCount % QUERIES_PER_STALL == 0) {
            cluster.getNode(1).clock.chargeMicros(STALL_MILLIS * EventQueue.MICROS_PER_MILLI);
        }
    }

    private void sendQueries(long account) {
        long startMillis = events.getNowMillis();
        cluster.getNode(1).getProcess().submit(node -> {
            for (int index = 0; index < QUERIES_PER_MILLI; index++) {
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
