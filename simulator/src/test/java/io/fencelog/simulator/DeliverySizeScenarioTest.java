package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The number of messages in an entry bounds its results, however small the messages are. */
class DeliverySizeScenarioTest extends Scenario {
    private static final int MESSAGE_COUNT = 3000;

    @Test
    void burstOfMessagesIsCutIntoEntries() {
        startCluster(Profile.createForBacklogs(2));
        long[] accounts = LedgerModel.findAccounts(SHARD, 2);
        LedgerOperation transfer = new LedgerOperation.Transfer(accounts[0], LedgerModel.findAccounts(1, 2)[0], 1);
        List<Payment> payments = new ArrayList<>();
        payments.add(Payment.create(simulation.context, new LedgerOperation.Deposit(accounts[0], MESSAGE_COUNT), 0));
        for (int index = 0; index < MESSAGE_COUNT; index++) {
            payments.add(Payment.create(simulation.context, transfer, 0));
        }
        long offset = cluster.getHistory(1).getEndOffset();
        callWithRetries(new Command.Append(RecordBatch.encode(SESSION, 1, payments)), SHARD);
        simulation.waitUntil(
                "messages-delivered", () -> cluster.getHistory(1).getEndOffset() >= offset + MESSAGE_COUNT);

        Replica destination =
                cluster.findLeader(1).flatMap(node -> node.findReplica(1)).orElseThrow();
        CompletableFuture<Reply> page = new CompletableFuture<>();
        destination.getRecordReader().read(offset, MESSAGE_COUNT, 1 << 20, page::complete);
        assertThat(((Reply.Entries) awaitReply(page)).entries())
                .extracting(AppliedEntry::recordCount)
                .isNotEmpty()
                .allMatch(recordCount -> recordCount < 2 * RecordBatch.CUT_RECORD_COUNT);
    }
}
