package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import org.junit.jupiter.api.Test;

class RetiredConsumerScenarioTest extends Scenario {
    @Test
    void checkpointUnderTheNameOfTheOldRelayLimitsATrim() {
        commitPayments(5);
        callWithRetries(new Command.SetCheckpoint(LedgerOperation.Credit.RELAY_CONSUMER, 3), SHARD);

        Reply.ShardInfo info = (Reply.ShardInfo) callWithRetries(new Command.Trim(getEndOffset()), SHARD);

        assertThat(info.trimOffset()).isEqualTo(3);
    }
}
