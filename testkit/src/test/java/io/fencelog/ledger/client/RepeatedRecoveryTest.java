package io.fencelog.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.ledger.AccountState;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.CreditCalls;
import io.fencelog.ledger.CreditDecision;
import io.fencelog.ledger.CreditMatch;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.ledger.Leg;
import io.fencelog.ledger.MissingCredits;
import io.fencelog.replica.dataloss.OrphanStatus;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two shards with one replica each, which return to copies of their directories in any order. */
@Timeout(300)
class RepeatedRecoveryTest {
    private static final int PAYEE_SHARD = 0;
    private static final int PAYER_SHARD = 1;
    private static final long PAYER = 1;
    private static final long SUSPENSE_ACCOUNT = 2;
    private static final long PAYEE = 4;
    private static final long OTHER_PAYEE = 5;

    private final EmbeddedCluster cluster;
    private final Path copiesDirectory;
    private final FencelogTransport log;
    private final KeyedLedgerClient ledger;
    private final KeyedLedgerClient replays;

    private record Copy(int nodeId, Path directory) {}

    RepeatedRecoveryTest(@TempDir Path copiesDirectory) throws IOException {
        this.copiesDirectory = copiesDirectory;
        cluster = EmbeddedCluster.builder()
                .nodes(2)
                .replicas(1)
                .shards(2)
                .stateMachine("ledger")
                .start();
        log = FencelogClient.builder()
                .servers(cluster.getServers())
                .deadline(Duration.ofMinutes(1))
                .connectTransport();
        ledger = new KeyedLedgerClient(log);
        replays = new KeyedLedgerClient(log.withReplays());
        ledger.deposit("funding", PAYER, 5000).join();
    }

    @AfterEach
    void stopCluster() throws IOException {
        log.close();
        cluster.close();
    }

    @Test
    void creditThatADiscardedGenerationDisplacedIsListedAsUnpaid() throws Exception {
        Copy original = loseUndeliveredTransfers(() -> postTransfer("rent", PAYEE, 1250));
        payTransfer("other", OTHER_PAYEE, 3);

        restoreCopies(original);

        AuditReport report = runAudit();
        assertThat(report.unpaidCredits()).containsExactly(new AuditReport.UnpaidCredit(PAYER_SHARD, 1, PAYEE, 1250));
        assertThat(report.orphanedCredits()).extracting(OrphanedCredit::amount).containsExactly(3L);
        assertThat(postMissing(1, PAYEE, 1250)).isEqualTo(LedgerStatus.OK);
        assertThat(getBalance(PAYEE)).isEqualTo(1250);
    }

    @Test
    void creditOfADiscardedReplayIsNeitherUnpaidNorOrphaned() throws Exception {
        Copy original = loseUndeliveredTransfers(() -> {
            postTransfer("unanswered", OTHER_PAYEE, 3);
            postTransfer("rent", PAYEE, 1250);
        });
        payTransfer("rent", PAYEE, 1250);

        restoreCopies(original);

        AuditReport report = runAudit();
        assertThat(report.unpaidCredits())
                .extracting(AuditReport.UnpaidCredit::amount)
                .containsExactly(3L);
        assertThat(report.orphanedCredits()).isEmpty();
        assertThat(postMissing(2, PAYEE, 1250)).isEqualTo(LedgerStatus.ALREADY_CREDITED);
        assertThat(postMissing(1, OTHER_PAYEE, 3)).isEqualTo(LedgerStatus.OK);
        assertThat(getBalance(PAYEE)).isEqualTo(1250);
        restoreCopies(copyShard(PAYER_SHARD));
        assertThat(runAudit().violations()).isEmpty();
    }

    @Test
    void regainedCreditIsNotPaidAgainByItsReplay() throws Exception {
        regainReplayedCredit();

        assertThat(getBalance(PAYEE)).isEqualTo(1250);
        assertThat(runAudit().orphanedCredits()).isEmpty();
        assertThat(postMissing(1, PAYEE, 1250)).isEqualTo(LedgerStatus.ALREADY_CREDITED);
        payTransfer("later", PAYEE, 1);
        assertThat(getBalance(PAYEE)).isEqualTo(1251);
        assertThat(runAudit().violations()).isEmpty();
    }

    @Test
    void trimmedOrphanOfAnEarlierRecoveryNeedsNoOperator() throws Exception {
        createOrphan();
        trimShard(PAYEE_SHARD);

        restoreCopies(copyShard(PAYER_SHARD));

        assertThatThrownBy(log.lookUp(Accounts.getKey(PAYER), "rent")::join).hasMessageContaining("HISTORY_LOST");
    }

    @Test
    void creditOfAnAdministratorCountsAsAnUnidentifiedOrphan() throws Exception {
        Copy payerCopy = copyShard(PAYER_SHARD);
        Copy payeeCopy = copyShard(PAYEE_SHARD);
        payTransfer("rent", PAYEE, 1250);
        trimShard(PAYER_SHARD);
        restoreCopies(payeeCopy);
        assertThat(postMissing(1, PAYEE, 1250)).isEqualTo(LedgerStatus.OK);

        confirmCopies(payerCopy);

        waitUntil(
                "the unidentified orphan",
                () -> cluster.getService(payerCopy.nodeId()).getStatus().node().replicas().stream()
                        .anyMatch(replica -> new OrphanStatus(0, 1, List.of(), List.of())
                                .equals(replica.keys().orphans())));
    }

    @Test
    void orphanedAmountIsExactAfterARedelivery() throws Exception {
        payTransfer("first", PAYEE, 10);
        createOrphan();
        Copy payeeCopy = copyShard(PAYEE_SHARD);
        payTransfer("last", PAYEE, 7);

        restoreCopies(payeeCopy);

        assertThat(runAudit().violations())
                .containsExactly("shard 0 paid 1250 in 1 credits whose transfers shard 1 lost with its history");
    }

    @Test
    void postMissingComparesACreditedPairNumberWithItsRecords() {
        payTransfer("rent", PAYEE, 1250);

        for (int trimmedShard : List.of(PAYER_SHARD, PAYEE_SHARD)) {
            assertThat(postMissing(1, OTHER_PAYEE, 1250)).isEqualTo(LedgerStatus.MALFORMED);
            assertThat(postMissing(1, PAYEE, 1250)).isEqualTo(LedgerStatus.ALREADY_CREDITED);
            trimShard(trimmedShard);
        }

        assertThat(postMissing(1, OTHER_PAYEE, 1250)).isEqualTo(LedgerStatus.DISPUTED);
    }

    @Test
    void waitForACreditFailsIfItsReplayHasAnotherPairNumber() throws Exception {
        ledger.deposit("full", PAYEE, Long.MAX_VALUE).join();
        Copy payerCopy = copyShard(PAYER_SHARD);
        Copy payeeCopy = copyShard(PAYEE_SHARD);
        ledger.deposit("unrelated", PAYER, 7).join();
        LedgerOutcome.Posted original = postTransfer("rent", PAYEE, 1250);
        restoreCopies(payerCopy, payeeCopy);
        payTransfer("other", OTHER_PAYEE, 3);

        assertThatThrownBy(ledger.postCredit(original)::join).hasMessageContaining("HISTORY_LOST");
        assertThat(postTransfer("rent", PAYEE, 1250).offset()).isEqualTo(original.offset());
        assertThatThrownBy(ledger.postCredit(original)::join).hasMessageContaining("HISTORY_LOST");
    }

    @Test
    void waitThatStartsBeforeARecoveryFailsForALostTransfer() throws Exception {
        Copy payerCopy = copyShard(PAYER_SHARD);
        int payeeNodeId = cluster.awaitLeader(PAYEE_SHARD);
        cluster.stopNode(payeeNodeId);
        CompletableFuture<?> credited = ledger.postCredit(postTransfer("rent", PAYEE, 1250));
        cluster.stopNode(payerCopy.nodeId());
        cluster.startNode(payeeNodeId);
        startCopies(payerCopy);
        cluster.reconcileKeys();

        payTransfer("other", OTHER_PAYEE, 3);

        assertThatThrownBy(credited::join).hasCauseInstanceOf(CreditPendingException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PAID", "UNPAID"})
    void administratorDecidesADisputedCreditWithoutRecords(CreditDecision decision) throws Exception {
        if (decision == CreditDecision.PAID) {
            regainReplayedCredit();
        } else {
            restoreCopies(loseUndeliveredTransfers(() -> postTransfer("rent", PAYEE, 1250)));
        }
        trimShard(PAYER_SHARD);
        assertThat(postMissing(1, PAYEE, 1250)).isEqualTo(LedgerStatus.DISPUTED);

        for (int attempt = 0; attempt < 2; attempt++) {
            LedgerAudit.postMissingCredit(log, new Credit(PAYER_SHARD, 1, PAYEE, 1250), decision)
                    .join();
        }

        assertThat(getBalance(PAYEE)).isEqualTo(1250);
        assertThat(runAudit().violations()).isEmpty();
    }

    @Test
    void auditReportsOnlyTheLossesAfterTheAcceptedOnes() throws Exception {
        createOrphan();
        assertThat(runAudit().violations()).isNotEmpty();

        LedgerAudit.acceptLosses(log).join();

        assertThat(runAudit().violations()).isEmpty();
        payTransfer("later", PAYEE, 1);
        assertThat(runAudit().violations()).isEmpty();
        Copy payerCopy = copyShard(PAYER_SHARD);
        payTransfer("second", PAYEE, 20);
        restoreCopies(payerCopy);
        assertThat(runAudit().violations()).isNotEmpty();
        assertThat(runAudit().orphanedCredits())
                .extracting(OrphanedCredit::amount)
                .contains(20L);
    }

    @Test
    void acceptedLossHidesNoLaterOrphanOfTheSameAmount() throws Exception {
        Copy olderCopy = copyShard(PAYER_SHARD);
        payTransfer("first", PAYEE, 1250);
        Copy newerCopy = copyShard(PAYER_SHARD);
        restoreCopies(olderCopy);
        LedgerAudit.acceptLosses(log).join();
        LedgerOutcome.Posted second = postTransfer("second", PAYEE, 1250);
        ledger.postCredit(second).join();

        restoreCopies(newerCopy);

        assertThat(runAudit().orphanedCredits())
                .extracting(OrphanedCredit::transferRequestId)
                .containsExactly(second.requestId());
        assertThat(runAudit().violations()).isNotEmpty();
        LedgerAudit.acceptLosses(log).join();
        restoreCopies(copyShard(PAYER_SHARD));
        assertThat(runAudit().violations()).isEmpty();
    }

    @Test
    void auditReportsAnOrphanThatItsDestinationHasLost() throws Exception {
        Copy payeeCopy = copyShard(PAYEE_SHARD);
        createOrphan();
        String creditId = getFirstOrphanId();

        restoreCopies(payeeCopy);

        assertThat(runAudit().violations()).singleElement().asString().contains("has lost", creditId);
        LedgerAudit.acceptLosses(log).join();
        payTransfer("later", PAYEE, 1);
        assertThat(runAudit().violations()).isEmpty();
    }

    @Test
    void auditOrdersNoPaymentForALostReplayWhoseOriginalIsDelivered() throws Exception {
        Copy payeeCopy = copyShard(PAYEE_SHARD);
        Copy original = loseUndeliveredTransfers(() -> postTransfer("rent", PAYEE, 1250));
        payTransfer("rent", PAYEE, 1250);
        restoreCopies(original);
        assertThat(runAudit().orphanedCredits()).isEmpty();

        restoreCopies(payeeCopy);

        waitUntil("the original credit", () -> getBalance(PAYEE) == 1250);
        assertThat(runAudit().violations()).isEmpty();
    }

    @Test
    void auditReportsALostCreditWhoseKeyTheSourceHasRefused() throws Exception {
        Copy payeeCopy = copyShard(PAYEE_SHARD);
        Copy refused = loseUndeliveredTransfers(
                () -> ledger.transfer("rent", PAYER, PAYEE, 6000).join());
        ledger.deposit("wage", PAYER, 1000).join();
        payTransfer("rent", PAYEE, 6000);
        restoreCopies(refused);

        restoreCopies(payeeCopy);

        assertThat(runAudit().violations())
                .singleElement()
                .asString()
                .contains("may already be paid", "only if an earlier audit listed it as orphaned");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void creditOfATrimmedSessionTransferOrOfItsReplayIsNoOrphan(boolean sourceHasReplay) throws Exception {
        Copy payerCopy = copyShard(PAYER_SHARD);
        Copy payeeCopy = copyShard(PAYEE_SHARD);
        String requestId = postSessionTransfer();
        waitUntil("the credit", () -> getBalance(PAYEE) == 1250);
        Copy original = copyShard(sourceHasReplay ? PAYEE_SHARD : PAYER_SHARD);
        restoreCopies(payerCopy, payeeCopy);
        payTransfer(requestId, PAYEE, 1250);
        restoreCopies(original);
        trimShard(PAYER_SHARD);

        AuditReport report = runAudit();

        assertThat(List.of(getBalance(PAYER), getBalance(PAYEE))).containsExactly(3750L, 1250L);
        assertThat(report.orphanedCredits()).isEmpty();
        assertThat(report.violations()).anyMatch(violation -> violation.contains("post its debit only if"));
        LedgerAudit.postMissingCredit(log, new Credit(PAYER_SHARD, 1, PAYEE, 1250), CreditDecision.PAID)
                .join();
        assertThat(runAudit().violations()).isEmpty();
    }

    @Test
    void laterOrphanDoesNotReportAnAcceptedLostOrphanAgain() throws Exception {
        Copy payeeCopy = copyShard(PAYEE_SHARD);
        createOrphan();
        String creditId = getFirstOrphanId();
        String repairKey = "repair:" + creditId;
        restoreCopies(payeeCopy);
        List<String> violationsBeforeRepair = runAudit().violations();
        ledger.deposit(repairKey, PAYEE, 1250).join();
        LedgerAudit.acceptLosses(log).join();
        Copy payerCopy = copyShard(PAYER_SHARD);
        payTransfer("other", OTHER_PAYEE, 3);

        restoreCopies(payerCopy);

        assertThat(runAudit().violations()).isNotEmpty().noneMatch(violation -> violation.contains(creditId));
        assertThat(violationsBeforeRepair).singleElement().asString().contains(repairKey);
        ledger.deposit(repairKey, PAYEE, 1250).join();
        assertThat(getBalance(PAYEE)).isEqualTo(1250);
    }

    @Test
    void repairIsUndoneAndRefusedOnceItsOrphanIsRegained() throws Exception {
        Copy unpaidCopy = copyShard(PAYEE_SHARD);
        createOrphan();
        String repairKey = "repair:" + getFirstOrphanId();
        Copy paidCopy = copyShard(PAYEE_SHARD);
        restoreCopies(unpaidCopy);
        assertThatThrownBy(ledger.transfer(repairKey, PAYER, PAYEE, 1250)::join).hasMessageContaining("as a deposit");
        ledger.deposit(repairKey, PAYEE, 1250).join();

        restoreCopies(paidCopy);

        assertThatThrownBy(replays.deposit(repairKey, PAYEE, 1250)::join).hasMessageContaining("is no lost orphan");
        assertThat(getBalance(PAYEE)).isEqualTo(1250);
    }

    @Test
    void repairedCreditIsNotUnpaidOnceItsTransferIsRegained() throws Exception {
        Copy unpaidCopy = copyShard(PAYEE_SHARD);
        Copy newerCopy = createRegainableOrphan();
        String repairKey = "repair:" + getFirstOrphanId();
        restoreCopies(unpaidCopy);
        Copy unrepairedCopy = copyShard(PAYEE_SHARD);
        ledger.deposit(repairKey, PAYEE, 1250).join();

        restoreCopies(newerCopy);

        assertThat(runAudit().unpaidCredits()).isEmpty();
        assertThat(postMissing(1, PAYEE, 1250)).isEqualTo(LedgerStatus.ALREADY_CREDITED);
        assertThat(getBalance(PAYEE)).isEqualTo(1250);
        restoreCopies(unrepairedCopy);
        assertThatThrownBy(replays.deposit(repairKey, PAYEE, 1250)::join).hasMessageContaining("is no lost orphan");
    }

    @Test
    void repairedOrphanIsNotPaidAgainAfterItsSourceHasLostItsKey() throws Exception {
        Copy unpaidCopy = copyShard(PAYEE_SHARD);
        Copy payerCopy = createOrphan();
        String repairKey = "repair:" + getFirstOrphanId();
        restoreCopies(unpaidCopy);
        assertThatThrownBy(ledger.transfer(getCorrectionPrefix() + "rent", PAYER, PAYEE, 1250)::join)
                .hasMessageContaining(repairKey);
        ledger.deposit(repairKey, PAYEE, 1250).join();
        assertThatThrownBy(ledger.transfer(getCorrectionPrefix() + "rent", PAYER, PAYEE, 1250)::join)
                .hasMessageContaining(repairKey);
        copyShard(PAYEE_SHARD);

        confirmCopyAndSkipOrphans(payerCopy);

        assertThatThrownBy(replays.transfer("rent", PAYER, PAYEE, 1250)::join).hasMessageContaining("HISTORY_LOST");
        assertThat(getBalance(PAYEE)).isEqualTo(1250);
    }

    @Test
    void creditOfADiscardedCorrectionIsNeitherUnpaidNorOrphaned() throws Exception {
        Copy original = loseUndeliveredTransfers(() -> postTransfer("rent", PAYEE, 1250));
        payTransfer(getCorrectionPrefix() + "rent", PAYEE, 1250);

        restoreCopies(original);

        AuditReport report = runAudit();
        assertThat(report.unpaidCredits()).isEmpty();
        assertThat(report.orphanedCredits()).isEmpty();
    }

    @Test
    void correctionIsRefusedForALostOrphanOfASkippedShard() throws Exception {
        Copy unpaidCopy = copyShard(PAYEE_SHARD);
        Copy payerCopy = copyShard(PAYER_SHARD);
        payTransfer("rent", PAYEE, 1250);
        trimShard(PAYEE_SHARD);
        confirmCopyAndSkipOrphans(payerCopy);
        restoreCopies(unpaidCopy);

        assertThatThrownBy(ledger.transfer(getCorrectionPrefix() + "rent", PAYER, PAYEE, 1250)::join)
                .hasMessageContaining("has lost orphans");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void missingDebitIsPostedUnderOneOfItsTwoKeys(boolean isCorrectionFirst) throws Exception {
        Copy payerCopy = copyShard(PAYER_SHARD);
        payTransfer("rent", PAYEE, 1250);
        String sessionRequestId = postSessionTransfer();
        payTransfer("other", PAYEE, 1250);
        restoreCopies(payerCopy);
        List<String> creditIds = runAudit().orphanedCredits().stream()
                .map(credit -> credit.requestId().toString())
                .toList();

        for (List<String> keys : List.of(
                List.of(getCorrectionPrefix() + "rent", creditIds.get(0)),
                List.of(getCorrectionPrefix() + sessionRequestId, creditIds.get(1)))) {
            String firstKey = keys.get(isCorrectionFirst ? 0 : 1);
            postTransfer(firstKey, SUSPENSE_ACCOUNT, 1250);
            // The credit names its transfer, so the two payloads may differ.
            assertThatThrownBy(() -> postTransfer(keys.get(isCorrectionFirst ? 1 : 0), SUSPENSE_ACCOUNT + 1, 1250))
                    .hasMessageContaining("may already be corrected");
            postTransfer(firstKey, SUSPENSE_ACCOUNT, 1250);
        }
        postTransfer(creditIds.get(2), SUSPENSE_ACCOUNT, 1250);

        assertThat(getBalance(PAYER)).isEqualTo(1250);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void equalMissingDebitsOfAnUnidentifiedOrphanArePostedOnce(boolean isCorrectionFirst) throws Exception {
        Copy payerCopy = copyShard(PAYER_SHARD);
        createOrphan();
        String creditId = getFirstOrphanId();
        trimShard(PAYEE_SHARD);
        confirmCopyAndSkipOrphans(payerCopy);
        List<String> keys = List.of(getCorrectionPrefix() + "rent", creditId);

        replays.transfer(keys.get(isCorrectionFirst ? 0 : 1), PAYER, SUSPENSE_ACCOUNT, 1250)
                .join();

        assertThatThrownBy(replays.transfer(keys.get(isCorrectionFirst ? 1 : 0), PAYER, SUSPENSE_ACCOUNT, 1250)::join)
                .hasMessageContaining("may already be corrected");
        assertThat(getBalance(PAYER)).isEqualTo(3750);
        assertThat(replays.transfer("new", PAYER, SUSPENSE_ACCOUNT, 1250).join())
                .isInstanceOf(LedgerOutcome.Posted.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {PAYEE, OTHER_PAYEE})
    void regainedOrphanDisputesOnlyACorrectionThatPaysItsPayee(long creditAccount) throws Exception {
        Copy creditedCopy = loseCreditedTransfer();
        payTransfer(getCorrectionPrefix() + "rent", creditAccount, 1250);

        restoreCopies(creditedCopy);

        payTransfer("later", PAYEE, 1);
        assertThat(List.of(getBalance(PAYEE), getBalance(OTHER_PAYEE)))
                .containsExactly(1251L, creditAccount == PAYEE ? 0L : 1250L);
        AuditReport report = runAudit();
        assertThat(report.unpaidCredits()).isEmpty();
        assertThat(report.orphanedCredits()).hasSize(creditAccount == PAYEE ? 0 : 1);
    }

    @Test
    void auditOrdersNoPaymentForALostReplayWhoseSessionTransferIsDelivered() throws Exception {
        Copy payeeCopy = copyShard(PAYEE_SHARD);
        Copy olderCopy = copyShard(PAYER_SHARD);
        String requestId = postSessionTransfer();
        Copy original = copyShard(PAYER_SHARD);
        restoreCopies(olderCopy, payeeCopy);
        payTransfer(requestId, PAYEE, 1250);
        restoreCopies(original);

        restoreCopies(payeeCopy);

        waitUntil("the original credit", () -> getBalance(PAYEE) == 1250);
        assertThat(runAudit().violations()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void creditThatIsRegainedTwiceIsNotPaidAgain(boolean isCorrection) throws Exception {
        Copy creditedCopy = loseCreditedTransfer();
        payTransfer((isCorrection ? getCorrectionPrefix() : "") + "rent", PAYEE, 1250);
        restoreCopies(creditedCopy);

        restoreCopies(creditedCopy);

        payTransfer("later", PAYEE, 1);
        assertThat(getBalance(PAYEE)).isEqualTo(1251);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivingCorrectionIsNotRepeatedUnderAnotherPrefix(boolean isCreditId) throws Exception {
        createOrphan();
        String key = isCreditId ? getFirstOrphanId() : "rent";
        String firstKey = getCorrectionPrefix() + key;
        postTransfer(firstKey, SUSPENSE_ACCOUNT, 1250);

        restoreCopies(copyShard(PAYER_SHARD));

        for (String prefix : isCreditId ? List.of("", getCorrectionPrefix()) : List.of(getCorrectionPrefix())) {
            assertThatThrownBy(() -> postTransfer(prefix + key, SUSPENSE_ACCOUNT, 1250))
                    .hasMessageContaining("has committed under idempotencyKey=" + firstKey);
        }
        postTransfer(firstKey, SUSPENSE_ACCOUNT, 1250);
        assertThat(getBalance(PAYER)).isEqualTo(3750);
    }

    @Test
    void correctionIsRefusedOnceItsOrphanHasReturned() throws Exception {
        Copy creditedCopy = loseCreditedTransfer();
        restoreCopies(creditedCopy);
        payTransfer("later", PAYEE, 1);
        String key = getCorrectionPrefix() + "rent";

        assertThatThrownBy(() -> postTransfer(key, PAYEE, 1250)).hasMessageContaining("has brought back");

        postTransfer(key, SUSPENSE_ACCOUNT, 1250);
        assertThat(List.of(getBalance(PAYER), getBalance(PAYEE))).containsExactly(3749L, 1251L);
    }

    private String getCorrectionPrefix() {
        return "repair:" + log.describe(PAYER_SHARD).join().generation() + ":";
    }

    @Test
    void matchContinuesAfterATrimPassesItsNextRead() {
        payTransfer("rent", PAYEE, 1250);
        CreditCalls calls = new ClientLedgerCalls(log);
        CreditCalls trimmingCalls = (CreditCalls) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {CreditCalls.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("read")) {
                        log.trim(PAYER_SHARD, 1).join();
                    }
                    return method.isDefault()
                            ? InvocationHandler.invokeDefault(proxy, method, arguments)
                            : awaitIfFuture(method.invoke(calls, arguments));
                });

        CreditMatch match = trimmingCalls
                .matchCredits(List.of(new MissingCredits(PAYER_SHARD, PAYEE_SHARD, 1, 1)), 2)
                .join();

        assertThat(match.paid()).containsExactly(new Credit(PAYER_SHARD, 1, PAYEE, 1250));
    }

    /** Keeps the dependent calls on the test's thread, where they may block. */
    private static Object awaitIfFuture(Object result) {
        if (result instanceof CompletableFuture<?> future) {
            future.handle((value, failure) -> value).join();
        }
        return result;
    }

    @Test
    void replayThatAMissingCreditFundedKeepsItsKeyUnsettled() throws Exception {
        Copy payeeCopy = copyShard(PAYEE_SHARD);
        payTransfer("rent", PAYEE, 1250);
        ledger.transfer("onward", PAYEE, OTHER_PAYEE, 1250).join();
        trimShard(PAYER_SHARD);
        confirmCopies(payeeCopy);

        assertThat(replays.transfer("onward", PAYEE, OTHER_PAYEE, 1250)
                        .handle((outcome, failure) -> outcome + " " + failure)
                        .join())
                .contains("has missing credits");
        postMissing(1, PAYEE, 1250);

        assertThat(replays.transfer("onward", PAYEE, OTHER_PAYEE, 1250).join())
                .isInstanceOf(LedgerOutcome.Posted.class);
    }

    @Test
    void replayWithoutFundsKeepsItsKeyUnsettled() throws Exception {
        confirmCopies(copyShard(PAYER_SHARD));

        assertThatThrownBy(replays.transfer("rent", PAYER, PAYEE, 6000)::join)
                .hasMessageContaining("lacks amount=6000");
        replays.deposit("unanswered", PAYER, 1000).join();

        assertThat(replays.transfer("rent", PAYER, PAYEE, 6000).join()).isInstanceOf(LedgerOutcome.Posted.class);
    }

    @Test
    void replayOfAMissingDebitIsRefusedOnceItsTransferIsRegained() throws Exception {
        Copy newerCopy = createRegainableOrphan();
        String creditId = getFirstOrphanId();
        assertThat(replays.transfer(creditId, PAYER, SUSPENSE_ACCOUNT, 1250).join())
                .isInstanceOf(LedgerOutcome.Posted.class);

        confirmCopies(newerCopy);

        assertThatThrownBy(replays.transfer(creditId, PAYER, SUSPENSE_ACCOUNT, 1250)::join)
                .hasMessageContaining("is no orphan");
        assertThat(getBalance(PAYER)).isEqualTo(3750);
    }

    @Test
    void lostPaymentListsItsOtherLegsForRepair() throws Exception {
        ledger.deposit("euros", PAYER, 1000, "EUR").join();
        Copy payerCopy = copyShard(PAYER_SHARD);
        long localPayee = 3;
        List<Leg> legs = List.of(new Leg(PAYEE, 900), new Leg(localPayee, 30), new Leg(OTHER_PAYEE, 5));
        ledger.postCredit(postLegs("order", legs)).join();
        confirmCopies(payerCopy);

        assertThatThrownBy(replays.transfer("order", PAYER, legs, "EUR")::join).hasMessageContaining("HISTORY_LOST");
        AuditReport report = runAudit();
        assertThat(report.orphanedCredits())
                .extracting(OrphanedCredit::legIndex, OrphanedCredit::currency, OrphanedCredit::idempotencyKey)
                .containsExactly(tuple(0, "EUR", "order"), tuple(2, "EUR", "order"));
        assertThat(report.missingLegs())
                .extracting(MissingLeg::idempotencyKey, MissingLeg::legIndex, MissingLeg::disputed)
                .containsExactly(tuple("order", 1, false));
        for (int attempt = 0; attempt < 2; attempt++) {
            for (OrphanedCredit orphan : report.orphanedCredits()) {
                replays.transfer(
                                orphan.requestId().toString(),
                                PAYER,
                                List.of(new Leg(SUSPENSE_ACCOUNT, orphan.amount())),
                                "EUR")
                        .join();
            }
            replays.transfer(report.missingLegs().get(0).repairKey(), PAYER, legs.subList(1, 2), "EUR")
                    .join();
        }
        cluster.reconcileKeys();
        LedgerAudit.acceptLosses(log).join();

        assertThat(List.of(PAYER, PAYEE, localPayee, OTHER_PAYEE))
                .map(this::getEuroBalance)
                .containsExactly(65L, 900L, 30L, 5L);
        assertThat(runAudit().violations()).isEmpty();
    }

    @Test
    void legsThatThePayeeLostAreRebuiltFromTheRecord() throws Exception {
        ledger.deposit("euros", PAYER, 1000, "EUR").join();
        Copy payeeCopy = copyShard(PAYEE_SHARD);
        ledger.postCredit(postLegs("order", List.of(new Leg(PAYEE, 7), new Leg(PAYER, 1), new Leg(PAYEE, 7))))
                .join();
        waitUntil(
                "the acknowledgement",
                () -> log.describeMessages(PAYER_SHARD).join().get(PAYEE_SHARD).acknowledgedCount() == 2);

        restoreCopies(payeeCopy);

        payTransfer("later", OTHER_PAYEE, 1);
        assertThat(getEuroBalance(PAYEE)).isEqualTo(14);
        assertThat(runAudit().violations()).isEmpty();
    }

    @Test
    void displacedLegsWithEqualAmountsAreEachPaidOnceInTheirCurrency() throws Exception {
        ledger.deposit("euros", PAYER, 1000, "EUR").join();
        Copy original =
                loseUndeliveredTransfers(() -> postLegs("order", List.of(new Leg(PAYEE, 7), new Leg(PAYEE, 7))));
        payTransfer("other", OTHER_PAYEE, 3);

        restoreCopies(original);

        assertThat(runAudit().unpaidCredits())
                .containsExactly(
                        new AuditReport.UnpaidCredit(PAYER_SHARD, 1, PAYEE, 7, "EUR"),
                        new AuditReport.UnpaidCredit(PAYER_SHARD, 2, PAYEE, 7, "EUR"));
        assertThat(postMissing(1, PAYEE, 7)).isEqualTo(LedgerStatus.MALFORMED);
        assertThat(List.of(1L, 1L, 2L))
                .map(number -> LedgerAudit.postMissingCredit(log, new Credit(PAYER_SHARD, number, PAYEE, 7, "EUR"))
                        .join())
                .containsExactly(LedgerStatus.OK, LedgerStatus.ALREADY_CREDITED, LedgerStatus.OK);
        assertThat(getEuroBalance(PAYEE)).isEqualTo(14);
    }

    @Test
    void repairOfAnOrphanedCaptureEndsItsHold() throws Exception {
        ledger.placeHold("auth", PAYER, 1500, Duration.ofDays(7), null).join();
        Copy payerCopy = copyShard(PAYER_SHARD);
        ledger.postCredit((LedgerOutcome.Posted)
                        ledger.captureHold("clearing", PAYER, "auth", List.of(new Leg(PAYEE, 1250)), null)
                                .join())
                .join();
        confirmCopies(payerCopy);
        assertThatThrownBy(replays.captureHold("clearing", PAYER, "auth", List.of(new Leg(PAYEE, 1250)), null)::join)
                .hasMessageContaining("HISTORY_LOST");

        OrphanedCredit orphan = runAudit().orphanedCredits().get(0);
        replays.captureHold(
                        orphan.requestId().toString(),
                        PAYER,
                        String.valueOf(orphan.holdKey()),
                        List.of(new Leg(SUSPENSE_ACCOUNT, orphan.amount())),
                        null)
                .join();

        assertThat(ledger.getAccount(PAYER, null).join()).isEqualTo(new AccountState(3750, 0, 3750, 0, false));
    }

    @Test
    void closedShardExpiresNoHoldAndItsRefusedVoidCancelsNone() throws Exception {
        confirmCopies(copyShard(PAYER_SHARD));
        assertThatThrownBy(replays.voidHold("reversal", PAYER, "auth")::join).hasMessageContaining("replay the hold");
        replays.placeHold("auth", PAYER, 100, Duration.ofMillis(1), null).join();
        replays.placeHold("abandoned", PAYER, 7, Duration.ofMillis(1), null).join();
        long placedMillis = System.currentTimeMillis();
        waitUntil("the deadlines", () -> System.currentTimeMillis() > placedMillis + 100);

        assertThat(replays.captureHold("clearing", PAYER, "auth", List.of(new Leg(PAYEE, 100)), null)
                        .join())
                .isInstanceOf(LedgerOutcome.Posted.class);
        assertThat(ledger.getAccount(PAYER, null).join().held()).isEqualTo(7);
        cluster.reconcileKeys();
        waitUntil("the expiry", () -> ledger.getAccount(PAYER, null).join().held() == 0);
    }

    private LedgerOutcome.Posted postLegs(String idempotencyKey, List<Leg> legs) {
        return (LedgerOutcome.Posted)
                ledger.transfer(idempotencyKey, PAYER, legs, "EUR").join();
    }

    private long getEuroBalance(long account) {
        return ledger.getAccount(account, "EUR").join().balance();
    }

    /** Returns the copy of the payer's shard that lacks the transfer. */
    private Copy createOrphan() throws Exception {
        Copy payerCopy = copyShard(PAYER_SHARD);
        payTransfer("rent", PAYEE, 1250);
        restoreCopies(payerCopy);
        return payerCopy;
    }

    /** Returns a copy of the payer's shard that has the transfer. */
    private Copy createRegainableOrphan() throws Exception {
        Copy olderCopy = copyShard(PAYER_SHARD);
        payTransfer("rent", PAYEE, 1250);
        Copy newerCopy = copyShard(PAYER_SHARD);
        restoreCopies(olderCopy);
        return newerCopy;
    }

    /** Both shards lose a paid transfer. Returns a copy of the payee's shard that has its credit. */
    private Copy loseCreditedTransfer() throws Exception {
        Copy payerCopy = copyShard(PAYER_SHARD);
        Copy payeeCopy = copyShard(PAYEE_SHARD);
        payTransfer("rent", PAYEE, 1250);
        Copy creditedCopy = copyShard(PAYEE_SHARD);
        restoreCopies(payerCopy, payeeCopy);
        return creditedCopy;
    }

    private void confirmCopyAndSkipOrphans(Copy payerCopy) throws Exception {
        confirmCopies(payerCopy);
        new ClusterAdmin(log)
                .skipOrphans(PAYER_SHARD, log.describe(PAYER_SHARD).join().generation())
                .join();
    }

    private String getFirstOrphanId() {
        return runAudit().orphanedCredits().get(0).requestId().toString();
    }

    /** A transfer that both shards have lost is repeated. The payee's shard then returns to the original credit. */
    private void regainReplayedCredit() throws Exception {
        Copy creditedCopy = loseCreditedTransfer();
        payTransfer("rent", PAYEE, 1250);
        restoreCopies(creditedCopy);
    }

    /** Returns a copy of the payer's shard with the transfers of {@code action}, which the running shard has lost. */
    private Copy loseUndeliveredTransfers(Runnable action) throws Exception {
        Copy earlierCopy = copyShard(PAYER_SHARD);
        int payeeNodeId = cluster.awaitLeader(PAYEE_SHARD);
        cluster.stopNode(payeeNodeId);
        action.run();
        Copy laterCopy = stopAndCopy(earlierCopy.nodeId());
        cluster.startNode(payeeNodeId);
        startCopies(earlierCopy);
        cluster.reconcileKeys();
        return laterCopy;
    }

    private Copy copyShard(int shard) throws IOException {
        Copy copy = stopAndCopy(cluster.awaitLeader(shard));
        cluster.startNode(copy.nodeId());
        cluster.awaitReady();
        return copy;
    }

    private Copy stopAndCopy(int nodeId) throws IOException {
        Copy copy = new Copy(nodeId, Files.createTempDirectory(copiesDirectory, "copy"));
        cluster.stopNode(nodeId);
        LostCreditsTest.copyFiles(getDataDirectory(nodeId), copy.directory());
        return copy;
    }

    private void restoreCopies(Copy... copies) throws Exception {
        confirmCopies(copies);
        cluster.reconcileKeys();
    }

    private void confirmCopies(Copy... copies) throws Exception {
        Stream.of(copies).forEach(copy -> cluster.stopNode(copy.nodeId()));
        startCopies(copies);
    }

    private void startCopies(Copy... copies) throws Exception {
        for (Copy copy : copies) {
            cluster.wipeNode(copy.nodeId());
            LostCreditsTest.copyFiles(copy.directory(), Files.createDirectories(getDataDirectory(copy.nodeId())));
            cluster.startNode(copy.nodeId());
        }
        cluster.confirmCopy();
    }

    private Path getDataDirectory(int nodeId) {
        return cluster.getConfig().getNode(nodeId).dataDirectory();
    }

    private void trimShard(int shard) {
        long endOffset = log.describe(shard).join().endOffset();
        waitUntil(
                "the trim",
                () -> log.describeMessages(shard).join().stream()
                                .allMatch(pair -> pair.acknowledgedCount() == pair.sentCount())
                        && log.trim(shard, endOffset).join().trimOffset() == endOffset);
    }

    private LedgerOutcome.Posted postTransfer(String idempotencyKey, long payee, long amount) {
        return (LedgerOutcome.Posted)
                ledger.transfer(idempotencyKey, PAYER, payee, amount).join();
    }

    /** Returns the request ID. */
    private String postSessionTransfer() throws IOException {
        try (FencelogClient client = FencelogClient.builder()
                .servers(cluster.getServers())
                .clientId("engine")
                .deadline(Duration.ofMinutes(1))
                .connect()) {
            return new LedgerClient(client)
                    .transfer(PAYER, PAYEE, 1250)
                    .join()
                    .requestId()
                    .toString();
        }
    }

    private void payTransfer(String idempotencyKey, long payee, long amount) {
        ledger.postCredit(postTransfer(idempotencyKey, payee, amount)).join();
    }

    private LedgerStatus postMissing(long pairNumber, long account, long amount) {
        return LedgerAudit.postMissingCredit(log, new Credit(PAYER_SHARD, pairNumber, account, amount))
                .join();
    }

    private AuditReport runAudit() {
        return LedgerAudit.run(log).join();
    }

    private long getBalance(long account) {
        return LedgerClient.getBalance(log, account).join();
    }

    private static void waitUntil(String description, BooleanSupplier condition) {
        Polling.waitUntil(Duration.ofMinutes(1), () -> description, condition);
    }
}
