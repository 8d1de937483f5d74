package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a shard answers and reports once its keys are abandoned. */
class KeyLossScenarioTest extends KeyScenario {
    @Test
    void keysThatAnEarlierReleaseAbandonedAreRestoredWithoutACommand() {
        List<KeyedPayment> payments = commitKeys(20, this::createKeyed);
        loseRuns(ALL_NODE_IDS);

        // As release 1e01aa45 did: the leader stores empty runs, and its followers copy them.
        ALL_NODE_IDS.stream()
                .filter(nodeId -> getReplica(nodeId).isServing())
                .forEach(nodeId -> cluster.getNode(nodeId)
                        .getProcess()
                        .submit(unused -> cluster.getNode(nodeId)
                                .getProcess()
                                .getStorage()
                                .getShards()
                                .get(SHARD)
                                .getKeyIndex()
                                .getTransfer()
                                .abandonGaps(payments.size(), isComplete -> {})));
        simulation.waitUntil(
                "keys-abandoned",
                () -> ALL_NODE_IDS.stream()
                        .anyMatch(nodeId -> getReplica(nodeId).hasAllKeys()));

        assertDuplicates(payments);
        commitKeys(1, this::createKeyed);
        callWithRetries(new Request.TransferLeader(2), SHARD);
        assertThat(getReplica(2).needsRecordsForKeys()).isFalse();
    }

    @Test
    void lookupAndStatusReportTheLossUntilItIsAccepted() {
        KeyedPayment payment = commitKeys(1, this::createKeyed).get(0);
        abandonTrimmedKey(payment);

        assertThat(getStatus(1).problems()).anyMatch(problem -> problem.contains("acceptedKeyLossMillis"));

        acceptLoss();
        assertThat(awaitReply(sendCall(1, createKeyed().createLookup()))).isInstanceOf(Reply.Done.class);
        assertThat(getStatus(1).problems()).noneMatch(problem -> problem.contains("acceptedKeyLossMillis"));
    }

    private void abandonTrimmedKey(KeyedPayment payment) {
        simulation.abandonedKeyIds.add(payment.getRequestId());
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        trimBefore(getEndOffset());
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        // The WAL reuses the files that held the record.
        IntStream.range(0, 200).forEach(unused -> commitPayments(1));
        loseRuns(ALL_NODE_IDS);
        callWithRetries(createAbandonment(1), SHARD);
        events.runFor(1000);
    }

    private void acceptLoss() {
        simulation.operator.setSetting(Setting.ACCEPTED_KEY_LOSS_MILLIS, getWallMillis());
        events.runFor(1000);
    }

    private long getWallMillis() {
        return SimulatedClock.getTrueWallMillis(events);
    }
}
