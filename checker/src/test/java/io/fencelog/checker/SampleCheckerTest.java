package io.fencelog.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.checker.history.Answer;
import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.Operation;
import io.fencelog.checker.history.RequestKey;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Two generators move money from an account of shard 0 to one of shard 1. */
class SampleCheckerTest {
    private static final long PAYER = findAccount(0);
    private static final long PAYEE = findAccount(1);
    private static final long BALANCE = 1000;
    private static final long AMOUNT = 10;

    private final SampleChecker first = new SampleChecker(2, new long[] {PAYER, PAYEE});
    private final SampleChecker second = new SampleChecker(2, new long[] {PAYER, PAYEE});

    @Test
    void acceptsRepetitionsAndTheLastGeneratorsReading() {
        first.addEvent(createWrite(1, Answer.UNKNOWN));
        first.addEvent(createWrite(1, Answer.DETAILS_TRIMMED));
        first.addEvent(createPosted(1, 0));
        first.addEvent(createPosted(1, 0));
        second.addEvent(createPosted(1, 1));

        CheckReport report = checkRun(createReading(1), createReading(2));
        assertThat(report.violationCounts()).isEmpty();
        assertThat(List.of(report.balances(), report.uncheckedBalances(), report.credits()))
                .containsExactly(2L, 0L, 2L);
    }

    @Test
    void findsTransferThatWasAppliedTwice() {
        first.addEvent(createPosted(1, 0));
        assertThat(checkRun(createReading(2), createReading(2)).violationCounts())
                .containsOnlyKeys(Promise.AT_MOST_ONCE, Promise.LEDGER);
    }

    @Test
    void findsLostTransfer() {
        first.addEvent(createPosted(1, 0));
        second.addEvent(createPosted(1, 1));
        assertThat(checkRun(createReading(1), createReading(1)).violationCounts())
                .containsOnlyKeys(Promise.DURABILITY);
    }

    @Test
    void findsPairNumberThatTwoGeneratorsGot() {
        first.addEvent(createPosted(1, 1));
        second.addEvent(createPosted(1, 1));
        assertThat(checkRun(createReading(2), createReading(2)).examples())
                .singleElement()
                .satisfies(violation -> assertThat(violation.message()).contains("pair numbers"));
    }

    @Test
    void findsWrongSampledBalance() {
        first.addEvent(createPosted(1, 0));
        LedgerReading wrong =
                new LedgerReading(createReading(1).shards(), Map.of(PAYER, BALANCE - AMOUNT, PAYEE, BALANCE));
        assertThat(checkRun(wrong, wrong).violationCounts()).isEqualTo(Map.of(Promise.LEDGER, 1L));
    }

    @Test
    void findsWrongAndChangedOutcomes() {
        first.addEvent(createPosted(1, 0));
        first.addEvent(createPosted(1, 1));
        first.addEvent(createWrite(2, Answer.of(2, Answer.Result.INSUFFICIENT_FUNDS, 0)));
        first.addRepeatedResolve(
                createPosted(1, 0).answer(),
                new Event.Resolve(createPosted(1, 0).request(), 0, 0, Answer.NEVER));
        first.addEvent(new Event.AuditViolation("a credit is missing"));
        assertThat(first.finishCheck().violationCounts())
                .isEqualTo(Map.of(Promise.AT_MOST_ONCE, 1L, Promise.FINAL_VERDICT, 1L, Promise.LEDGER, 2L));
    }

    @Test
    void findsStallWithAMajority() {
        Event.Write write = createPosted(1, 0);
        first.addEvent(new Event.ShardStart(0, List.of(1, 2, 3), 0, 0));
        first.addEvent(new Event.Write(write.request(), 1, write.operation(), 0, 6_000_000, write.answer()));
        assertThat(first.finishCheck().violationCounts()).containsOnlyKeys(Promise.WRITE_AVAILABILITY);
    }

    @Test
    void refusesInitialReadingThatFollowsATransfer() {
        first.addEvent(createPosted(1, 0));
        List<SampleEvidence> evidence = List.of(
                first.createEvidence(createReading(0), createReading(1), true),
                second.createEvidence(createReading(1), createReading(1), true));
        assertThatThrownBy(() -> SumCheck.checkEvidence(evidence)).hasMessageContaining("clocks");
    }

    private CheckReport checkRun(LedgerReading firstReading, LedgerReading secondReading) {
        return first.finishCheck()
                .add(second.finishCheck())
                .add(SumCheck.checkEvidence(List.of(
                        first.createEvidence(createReading(0), firstReading, true),
                        second.createEvidence(createReading(0), secondReading, true))));
    }

    /** Returns a correct ledger after {@code count} transfers and their credits. */
    private static LedgerReading createReading(long count) {
        return new LedgerReading(
                List.of(
                        new LedgerReading.Shard(
                                count, count, -count * AMOUNT, LedgerReading.hashSentCounts(new long[] {0, count})),
                        new LedgerReading.Shard(
                                count, count, count * AMOUNT, LedgerReading.hashSentCounts(new long[2]))),
                Map.of(PAYER, BALANCE - count * AMOUNT, PAYEE, BALANCE + count * AMOUNT));
    }

    private static Event.Write createPosted(long transferId, long offset) {
        return createWrite(transferId, Answer.of(offset, Answer.Result.OK, offset + 1));
    }

    private static Event.Write createWrite(long transferId, Answer answer) {
        return new Event.Write(
                new RequestKey("client", 0, 1, transferId),
                transferId,
                new Operation(Operation.Kind.TRANSFER, PAYER, PAYEE, AMOUNT, 0, 0),
                0,
                0,
                answer);
    }

    private static long findAccount(int shard) {
        return LongStream.iterate(1, account -> account + 1)
                .filter(account -> LedgerModel.getShard(account, 2) == shard)
                .findFirst()
                .orElseThrow();
    }
}
