package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.ledger.AccountState;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What the leader does for holds. The account has a balance of 1. */
class HoldScenarioTest extends Scenario {
    private static final long ACCOUNT = LedgerModel.findAccounts(SHARD, 1)[0];
    private static final LedgerOperation VOID = new LedgerOperation.VoidHold(ACCOUNT, "auth", null);

    @Test
    void holdThatArrivesAfterItsKeyedVoidNeverCommits() {
        assertThat(sendKeyed("reversal", VOID)).isInstanceOf(Reply.Applied.class);

        assertThat(RecordVerdict.ofFirstRecord(placeHold(1000)).status()).isEqualTo(RecordVerdict.Status.NEVER);
    }

    @Test
    void voidInASessionWaitsForItsKeyAndNoLaterRecordPassesIt() {
        CompletableFuture<Reply> voided = sendCall(
                1,
                new Command.Append(RecordBatch.encode(
                        SESSION, 1, List.of(createPayment(SHARD), Payment.create(simulation.context, VOID, 0)))));
        simulation.waitUntil(
                "fence-proposed", () -> getLog(1).getLastIndex() > getReplica(1).getAppliedIndex());

        assertThat(awaitReply(sendAppend(1, 3))).isInstanceOf(Reply.Applied.class);
        assertThat(awaitReply(voided)).isInstanceOf(Reply.Applied.class);
        assertThat(RecordVerdict.ofFirstRecord(placeHold(1000)).status()).isEqualTo(RecordVerdict.Status.NEVER);
    }

    @Test
    void voidWhoseOwnKeyIsTakenCancelsNoHold() {
        sendKeyed("reversal", new LedgerOperation.Deposit(ACCOUNT, 1));

        assertThat(RecordVerdict.ofFirstRecord(sendKeyed("reversal", VOID)).status())
                .isEqualTo(RecordVerdict.Status.PAYLOAD_MISMATCH);
        assertThat(placeHold(1000)).isInstanceOf(Reply.Applied.class);
    }

    @Test
    void voidOfAnEndedSessionCancelsNoHold() {
        callWithRetries(new Command.Close(SESSION), SHARD);
        Command.Append append =
                new KeyedPayment(Payment.create(simulation.context, VOID, 0), "reversal").createAppend();

        assertThat(awaitReply(sendCall(1, KeyedBatch.addSender(append, SESSION))))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.FENCED));
        assertThat(placeHold(1000)).isInstanceOf(Reply.Applied.class);
    }

    @Test
    void newLeaderOfAnIdleShardReleasesAHoldAtItsDeadline() {
        placeHold(10_000);
        long placedMillis = events.getNowMillis();
        crashNodes(List.of(1));
        events.runFor(9000);
        assertThat(getHeldAmount()).isOne();

        events.runFor(placedMillis + 10_500 - events.getNowMillis());

        assertThat(getHeldAmount()).isZero();
    }

    private Reply placeHold(long timeoutMillis) {
        return sendKeyed("auth", new LedgerOperation.Hold(ACCOUNT, 1, timeoutMillis, null));
    }

    private Reply sendKeyed(String idempotencyKey, LedgerOperation operation) {
        Request append =
                new KeyedPayment(Payment.create(simulation.context, operation, 0), idempotencyKey).createAppend();
        return callWithRetries(append, SHARD);
    }

    private long getHeldAmount() {
        return AccountState.decode(cluster.getLog(SHARD).getState().query(LedgerQuery.encodeAccount(ACCOUNT, null)))
                .held();
    }
}
