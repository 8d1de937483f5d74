package io.fencelog.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.Leg;
import io.fencelog.ledger.StatementEntry;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Of two shards, the accounts 1 to 3 are on shard 1, and 4 to 7 on shard 0. Each test has its own currency, and its own keys. */
class StatementTest {
    private static EmbeddedCluster cluster;
    private static FencelogTransport transport;
    private static KeyedLedgerClient ledger;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = EmbeddedCluster.builder().shards(2).stateMachine("ledger").start();
        transport = FencelogClient.builder().servers(cluster.getServers()).connectTransport();
        ledger = new KeyedLedgerClient(transport);
    }

    @AfterAll
    static void closeCluster() throws IOException {
        transport.close();
        cluster.close();
    }

    @Test
    void showsEachChangeOfABalanceAndNothingElse() {
        List<Leg> legs = List.of(new Leg(4, 500), new Leg(2, 30), new Leg(1, 7), new Leg(2, 5));
        post(ledger.deposit("eur-1", 1, 1000, "EUR"));
        post(ledger.deposit("other-currency", 1, 9, "NOK"));
        post(ledger.placeHold("eur-2", 1, 600, Duration.ofDays(1), "EUR"));
        ledger.withdraw("refused", 1, 401, "EUR").join();
        post(ledger.captureHold("eur-3", 1, "eur-2", legs, "EUR"));
        post(ledger.transfer("to-itself", 1, List.of(new Leg(1, 5)), "EUR"));
        post(ledger.withdraw("eur-4", 1, 65, "EUR"));

        Statement statement = ledger.readStatement(1, "EUR").join();

        assertThat(describeEntries(statement))
                .containsExactly(
                        "withdrawal -65 400 null eur-4", "capture -535 465 null eur-3", "deposit 1000 1000 null eur-1");
        assertThat(statement.entries().get(1).legs()).isEqualTo(legs);
        assertThat(statement).isEqualTo(new Statement(1, "EUR", statement.entries(), null, null));
        assertThat(describeEntries(
                        ledger.readStatement(2, "EUR", 1, Statement.NEWEST).join()))
                .containsExactly("credit 5 35 1 eur-3", "credit 30 30 1 eur-3");
        assertThat(ledger.readStatement(4, "EUR").join().entries())
                .map(entry -> describeEntry(entry) + " " + entry.holdKey())
                .containsExactly("credit 500 500 1 eur-3 eur-2");
        assertThat(ledger.readStatement(3, "EUR").join()).isEqualTo(new Statement(3, "EUR", List.of(), null, null));
    }

    @Test
    void pagesThroughCreditsWithTheKeysOfTheirTransfers() {
        int transferCount = 1100;
        post(ledger.deposit("plain", 3, transferCount));
        LongStream.range(0, transferCount)
                .mapToObj(index -> ledger.transferAndCredit("plain-" + index, 3, 5, 1))
                .toList()
                .forEach(CompletableFuture::join);

        for (int limit : new int[] {7, 550, 5000}) {
            List<StatementEntry> entries = new ArrayList<>();
            for (Long before = Statement.NEWEST; before != null; ) {
                Statement page = ledger.readStatement(5, null, limit, before).join();
                assertThat(page.entries()).hasSizeBetween(1, Math.min(limit, Statement.MAX_LIMIT));
                assertThat(page.historyCut()).isNull();
                entries.addAll(page.entries());
                before = page.nextBefore();
            }
            assertThat(entries)
                    .map(StatementEntry::balanceAfter)
                    .isEqualTo(LongStream.range(0, transferCount)
                            .mapToObj(index -> transferCount - index)
                            .toList());
            assertThat(entries)
                    .map(StatementEntry::idempotencyKey)
                    .doesNotHaveDuplicates()
                    .allMatch(key -> key.startsWith("plain-"));
        }
    }

    @Test
    void heldCreditsGetAnEntryWhenADebitMakesRoom() {
        post(ledger.deposit("usd-1", 6, Long.MAX_VALUE, "USD"));
        post(ledger.deposit("usd-2", 2, 50, "USD"));
        for (long amount : new long[] {10, 20}) {
            LedgerOutcome outcome = ledger.transfer("usd-" + amount, 2, List.of(new Leg(6, amount)), "USD")
                    .join();
            assertThatThrownBy(ledger.postCredit((LedgerOutcome.Posted) outcome)::join)
                    .hasCauseInstanceOf(CreditPendingException.class);
        }
        post(ledger.withdraw("usd-3", 6, 100, "USD"));

        assertThat(ledger.readStatement(6, "USD").join().entries())
                .map(entry -> entry.operation() + " " + entry.amount() + " " + (Long.MAX_VALUE - entry.balanceAfter()))
                .containsExactly("held_credits 30 70", "withdrawal -100 100", "deposit " + Long.MAX_VALUE + " 0");
    }

    @Test
    void refusesTheOffsetOfAnotherAccountOrCurrency() {
        long otherAccount = post(ledger.deposit("gbp-1", 6, 1, "GBP"));
        long otherCurrency = post(ledger.deposit("gbp-2", 7, 1, "CHF"));
        post(ledger.deposit("gbp-3", 7, 1, "GBP"));

        for (long before : new long[] {otherAccount, otherCurrency}) {
            assertThatThrownBy(ledger.readStatement(7, "GBP", 10, before)::join)
                    .hasMessageContaining("INVALID_REQUEST: before=" + before + " is not the offset of an entry");
        }
    }

    @Test
    void survivesARestartAndSaysWhereATrimCutsIt() throws IOException {
        try (EmbeddedCluster single = EmbeddedCluster.builder()
                        .nodes(1)
                        .shards(2)
                        .stateMachine("ledger")
                        .start();
                FencelogTransport log =
                        FencelogClient.builder().servers(single.getServers()).connectTransport()) {
            KeyedLedgerClient client = new KeyedLedgerClient(log);
            client.deposit("first", 1, 100).join();
            client.transferAndCredit("second", 1, 4, 10).join();
            single.restartNode(1);
            client.transferAndCredit("third", 1, 4, 20).join();
            assertThat(client.readStatement(1, null).join().entries()).hasSize(3);
            while (log.trim(1, 2).join().trimOffset() < 2) {
                Thread.onSpinWait();
            }

            Statement payer = client.readStatement(1, null).join();

            assertThat(describeEntries(payer)).containsExactly("transfer -20 70 null third");
            assertThat(payer).isEqualTo(new Statement(1, null, payer.entries(), null, Statement.HistoryCut.TRIM));
            assertThat(describeEntries(client.readStatement(4, null).join()))
                    .containsExactly("credit 20 30 1 third", "credit 10 10 1 null");
        }
    }

    /** Returns the offset, once the payees have the money. */
    private static long post(CompletableFuture<LedgerOutcome> outcome) {
        LedgerOutcome.Posted posted = (LedgerOutcome.Posted) outcome.join();
        ledger.postCredit(posted).join();
        return posted.offset();
    }

    private static List<String> describeEntries(Statement statement) {
        return statement.entries().stream().map(StatementTest::describeEntry).toList();
    }

    private static String describeEntry(StatementEntry entry) {
        return "%s %d %d %s %s"
                .formatted(
                        entry.operation(),
                        entry.amount(),
                        entry.balanceAfter(),
                        entry.debitAccount(),
                        entry.idempotencyKey());
    }
}
