package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyAbandonmentScenarioTest extends KeyScenario {
    @Test
    void intactKeysAreStillRepairedAfterOthersWereAbandoned() {
        KeyedPayment cancelled = createKeyed();
        settle(cancelled.createResolve());
        simulation.abandonedKeyIds.add(cancelled.getRequestId());
        List<KeyedPayment> lostPayments = commitKeys(5, this::createKeyed);
        lostPayments.forEach(payment -> simulation.abandonedKeyIds.add(payment.getRequestId()));
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        List<List<String>> lostRuns = ALL_NODE_IDS.stream().map(this::listRuns).toList();
        List<KeyedPayment> intactPayments = commitKeys(1, this::createKeyed);
        // No replica can rebuild a key from its record.
        trimBefore(getEndOffset());
        assertThat(getReplica(1).getState().getTrimOffset()).isEqualTo(getEndOffset());
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        // The WAL reuses the files that held those records.
        IntStream.range(0, 200).forEach(unused -> commitPayments(1));
        crashNodes(ALL_NODE_IDS);
        ALL_NODE_IDS.forEach(nodeId -> deleteFiles(nodeId, lostRuns.get(nodeId - 1)));
        deleteFiles(5, listRuns(5));
        startNodes(ALL_NODE_IDS);
        commitPayments(1);
        assertThat(awaitAnswer(sendCall(1, createKeyed().createLookup()))).isEqualTo(ErrorCode.UNAVAILABLE);

        assertThat(callWithRetries(createAbandonment(7), SHARD)).isInstanceOf(Reply.Done.class);

        assertDuplicates(intactPayments);
        assertThat(awaitAnswer(sendCall(1, lostPayments.get(0).createAppend()))).isEqualTo(ErrorCode.HISTORY_LOST);
        assertThat(awaitAnswer(sendCall(1, lostPayments.get(1).createResolve())))
                .isEqualTo(ErrorCode.HISTORY_LOST);
        assertThat(awaitAnswer(sendCall(1, cancelled.createAppend()))).isEqualTo(ErrorCode.HISTORY_LOST);
        Request replay = new Request.Replay(createKeyed().createAppend());
        assertThat(awaitAnswer(sendCall(1, replay))).isEqualTo(ErrorCode.HISTORY_LOST);
        simulation.operator.setSetting(
                Setting.ACCEPTED_KEY_LOSS_MILLIS, getReplica(1).getState().getTimestampMillis() + 1000);
        events.runFor(1000);
        assertThat(settle(replay)).isEqualTo(RecordVerdict.Status.APPLIED);
        assertThat(awaitAnswer(sendCall(1, lostPayments.get(0).createAppend()))).isEqualTo(ErrorCode.HISTORY_LOST);
        commitKeys(1, this::createKeyed);
        crashNodes(List.of(5));
        deleteFiles(5, listRuns(5));
        startNodes(List.of(5));
        callWithRetries(new Request.TransferLeader(5), SHARD);
        assertDuplicates(intactPayments);
        simulation.pollUntil(
                "keys-repaired",
                () -> ALL_NODE_IDS.stream()
                        .allMatch(nodeId -> getReplica(nodeId).hasAllKeys()));
    }
}
