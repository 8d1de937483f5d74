package io.fencelog.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.Never;
import io.fencelog.client.BatchResult;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.Accounts;
import io.fencelog.server.config.TuningKey;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fills a ledger until its nodes refuse further state. */
@Timeout(120)
class StateLimitTest {
    private static final long MAX_STATE_BYTES = 512 << 10;

    @Test
    void refusesNewAccountsAndServesEverythingElse() throws IOException {
        try (EmbeddedCluster cluster = startCluster();
                FencelogTransport transport =
                        FencelogClient.builder().servers(cluster.getServers()).connectTransport()) {
            LedgerClient ledger =
                    new LedgerClient(transport.connectClient("engine").join());
            PreparedPosting first = ledger.prepareDeposit(0, 100);
            first.send().join();
            fillUntilRefused("records that add state", account -> ledger.deposit(account, 1));

            CompletableFuture<LedgerOutcome> earlier =
                    ledger.prepareTransfer(0, 1, 10).send();
            PreparedPosting refused = ledger.prepareTransfer(0, Long.MAX_VALUE, 10);
            CompletableFuture<LedgerOutcome> later =
                    ledger.prepareTransfer(0, 2, 10).send();
            assertRefused(refused.send(), "records that add state");
            assertThat(List.of(earlier.join(), later.join())).hasOnlyElementsOfType(LedgerOutcome.Posted.class);

            for (int nodeId = 1; nodeId <= 3; nodeId++) {
                cluster.restartNode(nodeId);
            }
            cluster.awaitReady();
            assertThat(transport.resolve(first.id()).join()).isInstanceOf(Committed.class);
            assertThat(transport.resolve(refused.id()).join()).isInstanceOf(Never.class);
            assertThat(LedgerClient.getBalance(transport, 0).join()).isEqualTo(81);
            LedgerClient newcomer =
                    new LedgerClient(transport.connectClient("newcomer").join());
            assertThat(newcomer.deposit(0, 1).join()).isInstanceOf(LedgerOutcome.Posted.class);
            assertRefused(newcomer.deposit(Long.MAX_VALUE, 1), "records that add state");

            List<BatchResult<LedgerOutcome>> results = newcomer.postBatch(
                            List.of(LedgerPosting.ofDeposit(Long.MAX_VALUE, 1), LedgerPosting.ofDeposit(0, 1)))
                    .join();
            assertThatThrownBy(results.get(0)::getOrThrow).hasMessageContaining("STATE_FULL");
            assertThat(results.get(1).getOrThrow()).isInstanceOf(LedgerOutcome.Posted.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"shop.payment-%d", "payment-%d", "%032x"})
    void quotaStopsOnlyTheIdentityThatUsesAClientIdPerPayment(String clientIdFormat) throws IOException {
        try (EmbeddedCluster cluster = startCluster();
                FencelogTransport transport =
                        FencelogClient.builder().servers(cluster.getServers()).connectTransport()) {
            fillUntilRefused("idempotency keys", number -> transport.connectClient(clientIdFormat.formatted(number)));

            for (String clientId : List.of("engine-1", clientIdFormat.formatted(0))) {
                LedgerClient ledger =
                        new LedgerClient(transport.connectClient(clientId).join());
                assertThat(ledger.deposit(7, 1).join()).isInstanceOf(LedgerOutcome.Posted.class);
            }
        }
    }

    @Test
    void randomClientIdsLeaveRoomForOtherIdentities() throws IOException {
        try (EmbeddedCluster cluster = startCluster();
                FencelogTransport transport =
                        FencelogClient.builder().servers(cluster.getServers()).connectTransport()) {
            SplittableRandom random = new SplittableRandom(1);
            fillUntilRefused(
                    "new client IDs",
                    unused -> transport.connectClient(
                            new String(random.ints(20, 'g', 'z').toArray(), 0, 20)));

            LedgerClient ledger =
                    new LedgerClient(transport.connectClient("engine.1").join());
            assertThat(ledger.deposit(7, 1).join()).isInstanceOf(LedgerOutcome.Posted.class);
        }
    }

    @Test
    void refusesNewClientIdsBeforeNewEpochsAndAccounts() throws IOException {
        try (EmbeddedCluster cluster = startCluster();
                FencelogTransport transport =
                        FencelogClient.builder().servers(cluster.getServers()).connectTransport()) {
            fillUntilRefused("new client IDs", number -> transport.connectClient("client" + number + ".a"));

            LedgerClient ledger =
                    new LedgerClient(transport.connectClient("client0.a").join());
            assertThat(ledger.deposit(7, 1).join()).isInstanceOf(LedgerOutcome.Posted.class);
            Polling.waitUntil(
                    Duration.ofSeconds(60),
                    () -> "the problem in status",
                    () -> cluster.getService(1)
                            .getStatus()
                            .node()
                            .problems()
                            .toString()
                            .contains("new client IDs"));
        }
    }

    @Test
    void refusesTransfersToNewAccountsOfOtherShardsBeforeTheDebit() throws IOException {
        try (EmbeddedCluster cluster = startCluster(2);
                FencelogClient client = FencelogClient.builder()
                        .servers(cluster.getServers())
                        .clientId("engine")
                        .connect()) {
            LedgerClient ledger = new LedgerClient(client);
            long payer = 1;
            PrimitiveIterator.OfLong payees = LongStream.iterate(0, account -> account + 1)
                    .filter(account -> Accounts.getShard(account, 2) != Accounts.getShard(payer, 2))
                    .iterator();
            long existingPayee = payees.nextLong();
            ledger.deposit(payer, Integer.MAX_VALUE).join();
            ledger.deposit(existingPayee, 1).join();
            long balance;
            CompletableFuture<?> transfer;
            // Credits in transit count as state, so the first refusals may end once they are delivered.
            do {
                fillUntilRefused("add state", unused -> ledger.transferAndCredit(payer, payees.nextLong(), 1));
                balance = ledger.getBalance(payer).join();
                transfer = ledger.transfer(payer, payees.nextLong(), 10);
            } while (transfer.handle((unused, failure) -> failure == null).join());

            assertRefused(transfer, "add state");
            assertThat(ledger.transferAndCredit(payer, existingPayee, 5).join())
                    .isInstanceOf(LedgerOutcome.Posted.class);

            assertThat(ledger.getBalance(payer).join()).isEqualTo(balance - 5);
            assertThat(ledger.getBalance(existingPayee).join()).isEqualTo(6);
            assertThat(LedgerAudit.run(client).join().uncreditedCount()).isZero();
        }
    }

    private static EmbeddedCluster startCluster() throws IOException {
        return startCluster(1);
    }

    private static EmbeddedCluster startCluster(int shardCount) throws IOException {
        return EmbeddedCluster.builder()
                .shards(shardCount)
                .stateMachine("ledger")
                .configure(config -> config.withTuning(TuningKey.MAX_STATE_BYTES, MAX_STATE_BYTES))
                .start();
    }

    /** Each round adds a few percent of the limit, and nodes measure their state about once per round. */
    private static void fillUntilRefused(String expectedMessage, IntFunction<CompletableFuture<?>> request) {
        AtomicInteger nextNumber = new AtomicInteger();
        CompletableFuture<Void> refused = Polling.awaitValue(
                Duration.ofSeconds(60),
                () -> "a refusal",
                () -> Optional.of(CompletableFuture.allOf(
                                Stream.generate(() -> request.apply(nextNumber.getAndIncrement()))
                                        .limit(100)
                                        .toArray(CompletableFuture<?>[]::new)))
                        .filter(round -> round.handle((unused, failure) -> failure != null)
                                .join()));
        assertRefused(refused, expectedMessage);
    }

    private static void assertRefused(CompletableFuture<?> result, String expectedMessage) {
        assertThatThrownBy(result::join)
                .cause()
                .hasMessageContaining(expectedMessage)
                .isInstanceOfSatisfying(
                        FencelogException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.STATE_FULL));
    }
}
