package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A follower whose heap is smaller than its leader's. */
class StateLimitScenarioTest extends Scenario {
    @Test
    void leaderRefusesANewAccountWhileAFollowerReportsThatItIsFull() {
        ActiveFault interception = reportFullState();
        Command.Append deposit = new Command.Append(
                RecordBatch.encode(new SessionId("scenario", 1), 1, List.of(new NewAccountDeposit())));

        assertThat(awaitReply(sendCall(1, deposit))).isInstanceOfSatisfying(Reply.Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(ErrorCode.STATE_FULL);
            assertThat(failure.message()).contains("node=5");
        });
        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.NEVER);
        interception.heal();
    }

    private record NewAccountDeposit(byte[] key, byte[] payload) implements RecordBatch.KeyedPayload {
        NewAccountDeposit() {
            this(Accounts.getKey(Long.MAX_VALUE), new LedgerOperation.Deposit(Long.MAX_VALUE, 1).encode());
        }
    }
}
