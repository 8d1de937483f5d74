package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Reply;
import org.junit.jupiter.api.Test;

class MissingKeyRefusalScenarioTest extends KeyScenario {
    @Test
    void refusalReportsThatOtherRequestsAreAnswered() {
        commitKeys(5, this::createKeyed).forEach(payment -> simulation.abandonedKeyIds.add(payment.getRequestId()));
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        crashNodes(ALL_NODE_IDS);
        ALL_NODE_IDS.forEach(nodeId -> deleteFiles(nodeId, listRuns(nodeId)));
        startNodes(ALL_NODE_IDS);
        commitPayments(1);

        Reply.Failure refusal =
                (Reply.Failure) awaitReply(sendCall(1, createKeyed().createLookup()));

        assertThat(callWithRetries(createAbandonment(5), SHARD)).isInstanceOf(Reply.Done.class);
        assertThat(refusal.message()).contains("lacks idempotency keys");
        assertThat(refusal.details()).isEqualTo(new FailureDetails.ClosedShard());
    }
}
