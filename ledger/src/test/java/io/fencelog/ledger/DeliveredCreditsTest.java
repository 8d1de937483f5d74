package io.fencelog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.StateMachine;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.ledger.LedgerOperation.Deposit;
import io.fencelog.ledger.LedgerOperation.Transfer;
import io.fencelog.ledger.LedgerShards.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The ledger's rules once credits are messages, and the audit of faulty deliveries. */
class DeliveredCreditsTest {
    private static final long PAYER = LedgerShards.findAccount(0, 0);
    private static final long PAYEE = LedgerShards.findAccount(1, 0);
    private static final long OTHER_PAYEE = LedgerShards.findAccount(1, 40);

    private final LedgerShards ledger = new LedgerShards();

    DeliveredCreditsTest() {
        ledger.enableMessages();
        ledger.apply(new Deposit(PAYER, 10_000));
    }

    @ParameterizedTest
    @CsvSource({"1", "3"})
    void deliveredCreditWithAnInvalidSourceShardIsMalformed(int sourceShard) {
        Message message = new Message(0, 1, 1, new Credit(sourceShard, 1, PAYEE, 5).encode());

        assertThat(ledger.deliverMessage(message)).isEqualTo(LedgerStatus.MALFORMED);
        assertThat(ledger.getBalance(PAYEE)).isZero();
    }

    @Test
    void acceptedLossSurvivesASnapshot() throws IOException {
        AcceptedLoss loss = new AcceptedLoss(0, 2, -30, 7);
        ledger.getMachine(1).applyChange(ledger.createView(1, loss.encode()));
        long stateHash = ledger.getMachine(1).getStateHash();

        ledger.restore(1, ledger.getMachine(1).snapshot());

        assertThat(ledger.getMachine(1).getStateHash()).isEqualTo(stateHash);
        assertThat(CreditTotals.decode(ledger.getMachine(1).query(LedgerQuery.encodeCreditTotals()))
                        .acceptedLosses())
                .containsExactly(loss);
    }

    @Test
    void clientCreditMovesNoMoney() {
        Credit forged = new Credit(0, 1, OTHER_PAYEE, 1);
        assertThat(ledger.apply(forged).status()).isEqualTo(LedgerStatus.CREDIT_OUT_OF_ORDER);
        payAmounts(500);

        ledger.deliverMessages();

        assertThat(ledger.apply(forged).status()).isEqualTo(LedgerStatus.ALREADY_CREDITED);
        assertThat(ledger.getBalance(PAYEE)).isEqualTo(500);
        assertThat(ledger.getBalance(OTHER_PAYEE)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 500"})
    void auditFindsWrongCreditBesideTransfersInTransit(boolean misdirected, long amount) {
        payAmounts(3, 500, 7, 9);
        ledger.deliverMessage(ledger.messages.remove());
        Message faulty = ledger.messages.remove();
        ByteBuffer.wrap(faulty.payload()).put(new Credit(0, 2, misdirected ? OTHER_PAYEE : PAYEE, amount).encode());
        ledger.deliverMessage(faulty);
        ledger.deliverMessage(ledger.messages.remove());

        assertThat(ledger.findViolations())
                .anyMatch(text ->
                        text.matches("through pair number 3, shard 0 sent 510 .* credited " + (10 + amount) + " .*"));
    }

    @Test
    void auditFindsLostCredit() {
        payAmounts(3, 500, 7, 9);
        ledger.deliverMessage(ledger.messages.remove());
        ledger.messages.remove();
        ledger.deliverMessage(ledger.messages.remove());

        assertThat(ledger.findViolations()).anyMatch(text -> text.matches(".* sent 510 .* credited 10 .*"));
    }

    @Test
    void auditFindsRepeatedCredit() {
        payAmounts(500, 7);
        ledger.deliverMessage(ledger.messages.element());
        ledger.deliverMessages();

        assertThat(ledger.findViolations()).singleElement().asString().contains("paid 500 in 1 credits");
    }

    @Test
    void paysReissuedPairNumberAndReportsTheLostTransfers() throws IOException {
        payAmounts(1);
        StateMachine.Snapshot survivor = ledger.getMachine(0).snapshot();
        payAmounts(20, 300);
        ledger.deliverMessages();

        ledger.restore(0, survivor);
        assertThat(ledger.findViolations())
                .containsExactly("shard 1 posted 3 credits from shard 0, which sent 1 transfers");
        payAmounts(4000);
        ledger.deliverMessages();

        assertThat(ledger.getBalance(PAYEE)).isEqualTo(4321);
        assertThat(ledger.findViolations())
                .containsExactly("shard 1 paid 320 in 2 credits whose transfers shard 0 lost with its history");
    }

    @ParameterizedTest
    @CsvSource({"20, 0", "21, 1"})
    void postsEachMissingCreditOnceAndAuditsItsAmount(long postedAmount, int expectedViolationCount)
            throws IOException {
        payAmounts(1, 20, 300);
        ledger.messages.clear();
        ledger.getMachine(1).onMessagesSkipped(0, 1, 3);
        payAmounts(4000);
        ledger.deliverMessages();
        assertThat(ledger.findViolations()).singleElement().asString().contains("pair numbers 1 to 3");

        postMissingCredit(2, postedAmount);
        postMissingCredit(2, postedAmount);
        ledger.deliverMessages();
        restoreFromOwnSnapshot(1);
        assertThat(ledger.findViolations()).hasSize(2);
        assertThat(List.of(
                        postMissingCredit(1, 1),
                        postMissingCredit(3, 300),
                        postMissingCredit(4, 1),
                        postMissingCredit(5, 1)))
                .containsExactly(
                        LedgerStatus.OK,
                        LedgerStatus.OK,
                        LedgerStatus.ALREADY_CREDITED,
                        LedgerStatus.CREDIT_OUT_OF_ORDER);
        ledger.deliverMessages();

        assertThat(ledger.getBalance(PAYEE)).isEqualTo(4301 + postedAmount);
        assertThat(ledger.findViolations()).hasSize(expectedViolationCount);
    }

    @Test
    void holdsOnlyTheOverflowingCredits() throws IOException {
        ledger.apply(new Deposit(PAYEE, Long.MAX_VALUE - 5));
        payAmounts(100, 6, 5);
        ledger.apply(new Transfer(PAYER, OTHER_PAYEE, 7));
        ledger.deliverMessages();
        assertThat(ledger.getBalance(PAYEE)).isEqualTo(Long.MAX_VALUE);
        assertThat(ledger.getBalance(OTHER_PAYEE)).isEqualTo(7);
        restoreFromOwnSnapshot(1);

        ledger.apply(new Transfer(PAYEE, OTHER_PAYEE, 10));
        assertThat(ledger.getBalance(PAYEE)).isEqualTo(Long.MAX_VALUE - 4);
        assertThat(ledger.apply(new Credit(0, 1, PAYEE, 100)).status()).isEqualTo(LedgerStatus.OVERFLOW);
        assertThat(ledger.apply(new Credit(0, 2, PAYEE, 6)).status()).isEqualTo(LedgerStatus.ALREADY_CREDITED);

        ledger.apply(new Transfer(PAYEE, PAYER, 96));
        assertThat(ledger.getBalance(PAYEE)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void auditAcceptsEveryStateOfARandomRunWithOverflows() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 5000; step++) {
            long amount = 1 + (random.nextLong() >>> random.nextInt(2, 6));
            int choice = random.nextInt(20);
            if (choice == 0) {
                ledger.apply(new Deposit(random.nextInt(8), amount));
            } else if (choice == 1) {
                restoreFromOwnSnapshot(random.nextInt(LedgerShards.SHARD_COUNT));
            } else if (choice < 10 && !ledger.messages.isEmpty()) {
                ledger.deliverMessage(ledger.messages.remove());
            } else {
                ledger.apply(new Transfer(random.nextInt(8), random.nextInt(8), amount));
            }
            assertThat(ledger.findViolations()).as("step=%d", step).isEmpty();
        }
    }

    private void payAmounts(long... amounts) {
        LongStream.of(amounts).forEach(amount -> ledger.apply(new Transfer(PAYER, PAYEE, amount)));
    }

    private LedgerStatus postMissingCredit(long pairNumber, long amount) {
        return LedgerResult.decode(ledger.getMachine(1)
                        .applyChange(ledger.createView(1, new Credit(0, pairNumber, PAYEE, amount).encode())))
                .status();
    }

    private void restoreFromOwnSnapshot(int shard) throws IOException {
        long stateHash = ledger.getMachine(shard).getStateHash();
        ledger.restore(shard, ledger.getMachine(shard).snapshot());
        assertThat(ledger.getMachine(shard).getStateHash()).isEqualTo(stateHash);
    }
}
