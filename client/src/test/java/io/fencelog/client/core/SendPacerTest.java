package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.client.core.ScriptedCluster.SentCall;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendPacerTest {
    private static final byte[] KEY = {1};
    private static final int MEASURED_MILLIS = 240;

    private final ScriptedCluster cluster = new ScriptedCluster(ClientOptions.DEFAULT);
    private final ClientEpoch epoch = cluster.connectClient();
    private final Queue<Arrival> arrivals = new ArrayDeque<>();
    private final List<Long> waitsMillis = new ArrayList<>();
    private int sendCount;

    private record Arrival(SentCall call, long dueMillis) {}

    /** A near node, a distant one, a very distant one, and a distant one with few calls. */
    @ParameterizedTest
    @CsvSource({"8, 1, 240, 0", "48, 1, 40, 6", "200, 1, 30, 8", "48, 12, 20, 0"})
    void readsAndAppendsOfAllShardsLeaveTogether(
            int roundTripMillis, int intervalMillis, int expectedSendCount, int maxDelayMillis) {
        runLoad(4 * MEASURED_MILLIS, roundTripMillis, intervalMillis);
        waitsMillis.clear();
        sendCount = 0;

        runLoad(MEASURED_MILLIS, roundTripMillis, intervalMillis);

        assertThat(sendCount).isBetween(expectedSendCount, expectedSendCount * 6 / 5);
        assertThat(waitsMillis).isNotEmpty().allMatch(wait -> wait <= roundTripMillis + maxDelayMillis + 1);
    }

    @Test
    void heldCallsDoNotOutliveTheirConnection() {
        runLoad(MEASURED_MILLIS + 3, 200, 1);
        sendCalls();
        cluster.expectCalls();

        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            cluster.core.onDisconnected(nodeId);
        }
        cluster.tickAfter(SendPacer.MAX_INTERVAL_MILLIS);

        cluster.expectCalls();
    }

    private void runLoad(int durationMillis, int roundTripMillis, int intervalMillis) {
        for (int millis = 0; millis < durationMillis; millis++) {
            while (!arrivals.isEmpty() && arrivals.element().dueMillis() <= cluster.getMonotonicMillis()) {
                SentCall call = arrivals.remove().call();
                int recordCount = call.request().countAppendedRecords();
                cluster.reply(
                        call,
                        recordCount == 0
                                ? new Reply.Done()
                                : new Reply.Applied(0, new byte[recordCount * Short.BYTES]));
            }
            if (millis % intervalMillis == 0) {
                sendCalls();
            }
            List<SentCall> calls = cluster.takeCalls();
            sendCount += calls.isEmpty() ? 0 : 1;
            calls.forEach(call -> arrivals.add(new Arrival(call, cluster.getMonotonicMillis() + roundTripMillis)));
            cluster.tickAfter(1);
        }
    }

    /** Sends a read to one shard, and a keyed append to the other. */
    private void sendCalls() {
        long startMillis = cluster.getMonotonicMillis();
        cluster.core.call(0, new Request.Describe(), reply -> recordWait(startMillis));
        epoch.sendKeyedAppend(
                1,
                KeyedBatch.createAppend(KeyId.of(KEY, "a"), KEY, KEY, "a"),
                startMillis,
                reply -> recordWait(startMillis));
    }

    private void recordWait(long startMillis) {
        waitsMillis.add(cluster.getMonotonicMillis() - startMillis);
    }
}
