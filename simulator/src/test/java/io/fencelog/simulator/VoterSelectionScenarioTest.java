package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.Replica;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader asks only the followers that complete a majority to confirm its output, and passes over a faulty one. */
class VoterSelectionScenarioTest extends Scenario {
    private static final int CALL_COUNT = 50;

    /** Each step of a confirmation then takes 20 ms, which tells the steps apart from the simulator's noise. */
    private static final int LINK_MILLIS = 10;

    private long sequence;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timelyMajorityIsAskedAlone(boolean isQuery) {
        slowDownLinks(isQuery);

        assertThat(listAskedNodes(isQuery)).containsOnly(2, 3).hasSize(2 * CALL_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void silentFollowerDelaysOneCallAndIsAskedAgainOnceItAnswers(boolean isQuery) {
        long healthyMillis = slowDownLinks(isQuery);
        ActiveFault loss = network.dropPackets(packet -> isReport(packet) && packet.senderId() == 2);

        checkOnlyFirstCallIsDelayed(isQuery, healthyMillis);

        loss.heal();
        measureCalls(isQuery, 10);
        assertThat(listAskedNodes(isQuery)).containsOnly(2, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowFollowerDelaysOneCall(boolean isQuery) {
        long healthyMillis = slowDownLinks(isQuery);
        network.delayPackets(packet -> isReport(packet) && packet.senderId() == 3 ? 60 : 0);

        checkOnlyFirstCallIsDelayed(isQuery, healthyMillis);
    }

    @Test
    void followerWithWrongAnswersDelaysOneQuery() {
        long healthyMillis = slowDownLinks(true);
        DivergentMachine.observeQueryResults(getReplica(2), result -> result[0]++);

        checkOnlyFirstCallIsDelayed(true, healthyMillis);

        DivergentMachine.observeQueryResults(getReplica(2), result -> {});
    }

    @Test
    void followerWithWrongResultsDelaysOneAppend() {
        long healthyMillis = slowDownLinks(false);
        // Without the others' hashes, it does not halt.
        ActiveFault hashLoss = network.dropPackets(packet -> packet.message() instanceof PeerMessage.HashReport);
        Replica diverged = getReplica(2);
        DivergentMachine.invertOddTransfers(diverged);
        long[] accounts = LedgerModel.findAccounts(SHARD, 1);
        Payment unfunded = Payment.create(
                simulation.context, new LedgerOperation.Transfer(accounts[0], accounts[1], (1L << 40) + 1), 0);
        awaitReply(sendCall(1, new Command.Append(RecordBatch.encode(SESSION, ++sequence, List.of(unfunded)))));

        assertThat(measureCalls(false, CALL_COUNT)).allMatch(millis -> millis < healthyMillis + LINK_MILLIS);

        assertThat(diverged.getHaltReason()).isNull();
        hashLoss.heal();
        SimulatedNode node = cluster.getNode(2);
        node.replaceDirectory(node.disk.getFiles().createEmptyDirectory());
        node.start();
    }

    /** Returns the duration of a call, once the leader has measured the new delay. */
    private long slowDownLinks(boolean isQuery) {
        network.delayPackets(packet -> packet.message() instanceof RaftMessage.Row ? LINK_MILLIS : 0);
        measureCalls(isQuery, 5);
        return Collections.max(measureCalls(isQuery, 5));
    }

    private void checkOnlyFirstCallIsDelayed(boolean isQuery, long healthyMillis) {
        // The timeout is two round trips and a tick at most, and the other followers need a third.
        assertThat(measureCalls(isQuery, 1).get(0)).isLessThan(healthyMillis + 6 * LINK_MILLIS);
        assertThat(measureCalls(isQuery, CALL_COUNT)).allMatch(millis -> millis < healthyMillis + LINK_MILLIS);
    }

    private List<Integer> listAskedNodes(boolean isQuery) {
        List<Integer> nodeIds = new ArrayList<>();
        ActiveFault observer = network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof RaftMessage.QueryCheck
                    || packet.message() instanceof RaftMessage.ResultQuery) {
                nodeIds.add(packet.receiverId());
            }
        });
        measureCalls(isQuery, CALL_COUNT);
        observer.heal();
        return nodeIds;
    }

    /** Returns the durations of consecutive calls, in milliseconds. */
    private List<Long> measureCalls(boolean isQuery, int callCount) {
        Request query = new Request.Query(LedgerQuery.encodeBalances(LedgerModel.findAccounts(SHARD, 1)));
        List<Long> durations = new ArrayList<>();
        while (durations.size() < callCount) {
            long startMillis = events.getNowMillis();
            assertThat(awaitReply(sendCall(1, isQuery ? query : createAppend(++sequence))))
                    .isNotInstanceOf(Reply.Failure.class);
            durations.add(events.getNowMillis() - startMillis);
        }
        return durations;
    }

    private static boolean isReport(Packet packet) {
        return packet.message() instanceof RaftMessage.QueryReport
                || packet.message() instanceof RaftMessage.ResultReport;
    }
}
