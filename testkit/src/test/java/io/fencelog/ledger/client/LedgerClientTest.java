package io.fencelog.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.Committed;
import io.fencelog.api.RequestId;
import io.fencelog.client.BatchResult;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.PreparedBatch;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.CreditOrigin;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.ledger.client.LedgerOutcome.Posted;
import io.fencelog.ledger.client.LedgerOutcome.Refused;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LedgerClientTest {
    private static final int SHARD_COUNT = 3;
    private static final long PAYER = findAccount(0);
    private static final long PAYEE = findAccount(1);
    private static final long OTHER_PAYEE = findAccount(2);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final long FUNDS = 1_000_000;

    private EmbeddedCluster cluster;
    private FencelogTransport transport;
    private FencelogClient client;
    private LedgerClient ledger;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = EmbeddedCluster.builder()
                .shards(SHARD_COUNT)
                .stateMachine("ledger")
                .start();
        transport = FencelogClient.builder().servers(cluster.getServers()).connectTransport();
        client = transport.connectClient("engine").join();
        ledger = new LedgerClient(client);
        assertThat(ledger.deposit(PAYER, FUNDS).join()).isInstanceOf(Posted.class);
    }

    @AfterEach
    void stopCluster() throws IOException {
        transport.close();
        cluster.close();
    }

    @Test
    void resolvesToTheSameTypedOutcome() {
        LedgerOutcome posted = ledger.transfer(PAYER, PAYEE, 7).join();
        LedgerOutcome refused = ledger.transfer(PAYER, PAYEE, FUNDS).join();
        RequestId unsent = ledger.prepareTransfer(PAYER, PAYEE, 1).id();
        assertThat(posted).isEqualTo(new Posted(posted.requestId(), 1, new Credit(0, 1, PAYEE, 7)));
        assertThat(refused).isEqualTo(new Refused(refused.requestId(), 2, LedgerStatus.INSUFFICIENT_FUNDS));
        assertThat(ledger.resolve(posted.requestId()).join()).isEqualTo(posted);
        assertThat(ledger.resolve(refused.requestId()).join()).isEqualTo(refused);
        assertThat(ledger.resolve(unsent).join()).isEqualTo(new LedgerOutcome.Never(unsent));

        Polling.waitUntil(
                TIMEOUT, () -> "the trim", () -> client.trim(0, 3).join().trimOffset() == 3);
        assertThat(ledger.resolve(refused.requestId()).join()).isInstanceOf(LedgerOutcome.DetailsTrimmed.class);
    }

    @Test
    void postsEachRecordOfABatchOnceAcrossALeaderCrash() {
        PreparedBatch<LedgerOutcome> cancelled = ledger.prepareBatch(List.of(LedgerPosting.ofDeposit(PAYER, 1)));
        cancelled.cancel();
        List<LedgerPosting> postings = new ArrayList<>(List.of(
                LedgerPosting.ofTransfer(OTHER_PAYEE, PAYER, 1),
                LedgerPosting.ofDeposit(OTHER_PAYEE, 5).withMemo(new byte[] {42})));
        postings.addAll(Collections.nCopies(5000, LedgerPosting.ofTransfer(PAYER, PAYEE, 1)));
        PreparedBatch<LedgerOutcome> batch = ledger.prepareBatch(postings);

        CompletableFuture<List<BatchResult<LedgerOutcome>>> future = batch.send();
        cluster.crashLeader(0);

        List<LedgerOutcome> outcomes =
                future.join().stream().map(BatchResult::getOrThrow).toList();
        assertThat(outcomes).map(LedgerOutcome::requestId).isEqualTo(batch.getIds());
        assertThat(outcomes.get(0)).isInstanceOf(Refused.class);
        assertThat(outcomes.subList(1, 5002)).hasOnlyElementsOfType(Posted.class);
        ledger.postCredit((Posted) outcomes.get(5001)).join();
        assertThat(ledger.getBalance(PAYEE).join()).isEqualTo(5000);
        assertThat(ledger.getBalance(PAYER).join()).isEqualTo(FUNDS - 5000);
        assertThat(client.read(2, 1, 1).join().records().get(0).payload()).endsWith(42);
        assertThatThrownBy(cancelled::send).hasMessage("the batch of 1 records was cancelled");
    }

    @Test
    void creditsOnceAndPassesEveryAuditAcrossALeaderCrash() {
        List<CompletableFuture<LedgerOutcome>> outcomes = new ArrayList<>();
        for (int round = 0; round < 10; round++) {
            outcomes.addAll(startTransfers(
                    400,
                    index -> index % 100 == 99
                            ? ledger.transferAndCredit(PAYER, PAYEE, 1)
                            : ledger.transfer(PAYER, PAYEE, 1)));
            if (round == 5) {
                cluster.crashLeader(1);
            }
            assertThat(LedgerAudit.run(transport).join().violations()).isEmpty();
        }
        awaitPosted(outcomes);

        assertThat(ledger.getBalance(PAYEE).join()).isEqualTo(4000);
        assertThat(client.describe(1).join().endOffset()).isEqualTo(4000);
        AuditReport report = LedgerAudit.run(transport).join();
        assertThat(report.uncreditedCount()).isZero();
        assertThat(report.balanceSum()).isEqualTo(report.depositedAmount()).isEqualTo(FUNDS);
    }

    @Test
    void logsTheMemoAndACreditThatNamesItsTransfer() {
        byte[] memo = {1, 2, 3};
        Posted posted = (Posted) ledger.transferAndCredit(PAYER, PAYEE, 5, memo).join();
        ledger.postCredit(posted).join();

        assertThat(client.read(0, posted.offset(), 1).join().records().get(0).payload())
                .endsWith(memo);
        assertThat(client.read(1, 0, 10).join().records()).singleElement().satisfies(record -> {
            assertThat(LedgerOperation.decode(record.payload())).isEqualTo(posted.credit());
            assertThat(CreditOrigin.of(record)).contains(new CreditOrigin(PAYER, posted.offset(), posted.requestId()));
        });
    }

    @Test
    void holdsAnOverflowingCreditWithoutBlockingItsPair() {
        ledger.deposit(PAYEE, Long.MAX_VALUE - 1).join();
        Posted held = (Posted) ledger.transfer(PAYER, PAYEE, 5).join();
        assertThatThrownBy(ledger.postCredit(held)::join)
                .hasCauseInstanceOf(CreditPendingException.class)
                .hasMessageContaining("overflow");

        ledger.transferAndCredit(PAYER, PAYEE, 1).join();
        AuditReport report = LedgerAudit.run(transport).join();
        assertThat(report.uncreditedCount()).isEqualTo(report.heldCount()).isOne();
        assertThat(report.uncreditedAmount()).isEqualTo(5);
        assertThat(report.violations()).isEmpty();

        ledger.transfer(PAYEE, OTHER_PAYEE, 100).join();
        ledger.postCredit(held).join();
        assertThat(ledger.getBalance(PAYEE).join()).isEqualTo(Long.MAX_VALUE - 95);
    }

    @Test
    void forgedCreditMovesNoMoney() {
        Credit forged = new Credit(0, 1, PAYEE, 1);
        assertThat(appendCredit(forged)).isEqualTo(LedgerStatus.CREDIT_OUT_OF_ORDER);
        ledger.transferAndCredit(PAYER, PAYEE, 500).join();
        assertThat(appendCredit(forged)).isEqualTo(LedgerStatus.ALREADY_CREDITED);

        assertThat(ledger.getBalance(PAYEE).join()).isEqualTo(500);
        assertThat(LedgerAudit.run(transport).join().violations()).isEmpty();
    }

    @Test
    void savesACheckpointUnderTheNameOfTheOldRelay() {
        assertThat(client.setCheckpoint(Credit.RELAY_CONSUMER, 0, 0).join().checkpoints())
                .containsOnlyKeys(Credit.RELAY_CONSUMER);
    }

    private LedgerStatus appendCredit(Credit credit) {
        return LedgerResult.decode(((Committed)
                                client.append(credit.getKey(), credit.encode()).join())
                        .result())
                .status();
    }

    private static List<CompletableFuture<LedgerOutcome>> startTransfers(
            int count, IntFunction<CompletableFuture<LedgerOutcome>> transfer) {
        return IntStream.range(0, count).mapToObj(transfer).toList();
    }

    private static void awaitPosted(List<CompletableFuture<LedgerOutcome>> outcomes) {
        assertThat(outcomes).map(CompletableFuture::join).hasOnlyElementsOfType(Posted.class);
    }

    private static long findAccount(int shard) {
        return LongStream.iterate(1, account -> account + 1)
                .filter(account -> Accounts.getShard(account, SHARD_COUNT) == shard)
                .findFirst()
                .orElseThrow();
    }
}
