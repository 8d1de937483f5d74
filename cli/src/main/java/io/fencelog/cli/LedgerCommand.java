package io.fencelog.cli;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.RequestId;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.LogOperations;
import io.fencelog.ledger.CreditDecision;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.ledger.client.AuditReport;
import io.fencelog.ledger.client.CreditPendingException;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerAudit;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import io.fencelog.ledger.client.OrphanedCredit;
import io.fencelog.ledger.client.PaymentKey;
import io.fencelog.ledger.client.PreparedPosting;
import io.fencelog.protocol.KeyScope;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "ledger", description = "Moves money and reads balances. Amounts are positive integers in minor units.")
final class LedgerCommand {
    @Command(
            name = "deposit",
            description = "Adds money to an account.",
            footer = "Example: fencelog ledger deposit 1001 5000")
    int deposit(
            @Mixin ClusterOptions cluster,
            @Mixin ClientIdOption clientId,
            @Mixin MemoOption memo,
            @Mixin Output output,
            @Parameters(paramLabel = "ACCOUNT", description = "An account number.") Long account,
            @Parameters(paramLabel = "AMOUNT", description = "A positive integer, in minor units.") Long amount)
            throws IOException {
        UsageException.checkArguments(() -> new LedgerOperation.Deposit(account, amount));
        return post(cluster, clientId, output, new LedgerOperation.Deposit(account, amount), memo.getBytes());
    }

    @Command(
            name = "transfer",
            description = "Moves money, and returns once the payee has it. A refused transfer exits with 1.",
            footer = "Example: fencelog ledger transfer 1001 1002 1250")
    int transfer(
            @Mixin ClusterOptions cluster,
            @Mixin ClientIdOption clientId,
            @Mixin MemoOption memo,
            @Mixin Output output,
            @Parameters(paramLabel = "DEBIT_ACCOUNT", description = "The account that pays.") Long debitAccount,
            @Parameters(paramLabel = "CREDIT_ACCOUNT", description = "The account that is paid.") Long creditAccount,
            @Parameters(paramLabel = "AMOUNT", description = "A positive integer, in minor units.") Long amount)
            throws IOException {
        UsageException.checkArguments(() -> new LedgerOperation.Transfer(debitAccount, creditAccount, amount));
        return post(
                cluster,
                clientId,
                output,
                new LedgerOperation.Transfer(debitAccount, creditAccount, amount),
                memo.getBytes());
    }

    @Command(name = "balance", description = "Reads an account's balance linearizably.")
    void printBalance(
            @Mixin ClusterOptions cluster,
            @Mixin Output output,
            @Parameters(paramLabel = "ACCOUNT", description = "An account number.") Long account)
            throws IOException {
        UsageException.checkMinimum("account", account, 0);
        try (FencelogTransport transport = cluster.connectTransport()) {
            long balance = LedgerClient.getBalance(transport, account).join();
            output.printResult(Map.of("account", account, "balance", balance), Long.toString(balance));
        }
    }

    @Command(
            name = "post-missing",
            description =
                    "Pays a credit that the audit lists as missing, from your own record of its transfer. Safe to repeat.",
            footer = "Example: fencelog ledger post-missing 7 1532 1002 1250")
    int postMissingCredit(
            @Mixin ClusterOptions cluster,
            @Mixin Output output,
            @Option(
                            names = "--disputed",
                            paramLabel = "PAID|UNPAID",
                            defaultValue = "NONE",
                            description =
                                    "What your own records show, if the retained ones do not decide a disputed credit.")
                    CreditDecision decision,
            @Parameters(paramLabel = "SOURCE_SHARD", description = "The shard of the account that paid.")
                    Integer sourceShard,
            @Parameters(paramLabel = "PAIR_NUMBER", description = "The pair number in the transfer's result.")
                    Long pairNumber,
            @Parameters(paramLabel = "ACCOUNT", description = "The account that is paid.") Long account,
            @Parameters(paramLabel = "AMOUNT", description = "The amount of the transfer.") Long amount)
            throws IOException {
        UsageException.checkArguments(() -> new LedgerOperation.Credit(sourceShard, pairNumber, account, amount));
        try (FencelogTransport transport = cluster.connectTransport()) {
            LedgerStatus status = LedgerAudit.postMissingCredit(
                            transport, new LedgerOperation.Credit(sourceShard, pairNumber, account, amount), decision)
                    .join();
            String text = switch (status) {
                case OK -> "Posted the credit.";
                case ALREADY_CREDITED -> "That pair number is already credited.";
                case MALFORMED -> "Nothing was posted: that pair number has no transfer with this account and amount.";
                case DISPUTED ->
                    "Nothing was posted: that credit may have arrived, and the records that would show it are not retained.";
                case OVERFLOW -> "The credit is held until it fits the account.";
                default ->
                    decision == CreditDecision.PAID
                            ? "Nothing was recorded: that credit has not arrived."
                            : "Nothing was posted: the audit does not list that pair number as missing on the account's shard.";
            };
            output.printResult(Map.of("result", status.getText()), text);
            return ExitCodes.of(status == LedgerStatus.OK
                    || status == LedgerStatus.ALREADY_CREDITED
                    || status == LedgerStatus.OVERFLOW);
        }
    }

    @Command(
            name = "audit",
            description = "Checks that every shard's balances sum to zero and that every credit matches its transfer.")
    int runAudit(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
        try (FencelogTransport transport = cluster.connectTransport()) {
            AuditReport report = LedgerAudit.run(transport).join();
            output.printResult(
                    report,
                    "accounts=%d deposited=%d balances=%d uncredited=%d in %d transfers%n%s"
                            .formatted(
                                    report.accountCount(),
                                    report.depositedAmount(),
                                    report.balanceSum(),
                                    report.uncreditedAmount(),
                                    report.uncreditedCount(),
                                    report.violations().isEmpty()
                                            ? "The ledger balances."
                                            : Stream.concat(
                                                            report.violations().stream(),
                                                            report.orphanedCredits().stream()
                                                                    .map(LedgerCommand::describeOrphan))
                                                    .collect(Collectors.joining("\n"))));
            return ExitCodes.of(report.violations().isEmpty());
        }
    }

    @Command(
            name = "accept-losses",
            description = "Makes the audit omit the orphaned credits and clearing differences so far. Moves no money.")
    void acceptLosses(
            @Mixin ClusterOptions cluster,
            @Mixin Output output,
            @Option(names = "--yes", required = true, description = "Confirms that you have posted the missing debits.")
                    boolean confirmed)
            throws IOException {
        try (FencelogTransport transport = cluster.connectTransport()) {
            int pairCount = confirmed ? LedgerAudit.acceptLosses(transport).join() : 0;
            output.printResult(Map.of("pairCount", pairCount), "Accepted the losses of " + pairCount + " shard pairs.");
        }
    }

    private static String describeOrphan(OrphanedCredit credit) {
        return "orphaned requestId=%s debitAccount=%d creditAccount=%d amount=%d transferOffset=%d transferRequestId=%s"
                .formatted(
                        credit.requestId(),
                        credit.debitAccount(),
                        credit.creditAccount(),
                        credit.amount(),
                        credit.transferOffset(),
                        Objects.toString(credit.transferRequestId(), "unknown"));
    }

    private static int post(
            ClusterOptions cluster, ClientIdOption clientId, Output output, LedgerOperation operation, byte[] memo)
            throws IOException {
        return clientId.runWriter(
                cluster,
                client -> {
                    PreparedPosting posting = new LedgerClient(client).prepare(operation, memo);
                    Output.printProgress("sending " + posting.id());
                    return awaitCreditAndPrint(
                            client,
                            new RecordFormat(client),
                            output,
                            posting.send().join());
                },
                (log, idempotencyKey) -> {
                    KeyedLedgerClient ledger = new KeyedLedgerClient(log);
                    Output.printProgress("sending " + log.getRequestId(operation.getKey(), idempotencyKey));
                    KeyScope scope =
                            new PaymentKey(operation.getKeyAccount(), idempotencyKey).toScope(operation.getName());
                    return awaitCreditAndPrint(
                            log,
                            new RecordFormat(log).withScope(scope),
                            output,
                            ledger.post(idempotencyKey, operation, memo).join());
                });
    }

    private static int awaitCreditAndPrint(
            LogOperations log, RecordFormat format, Output output, LedgerOutcome outcome) {
        RequestId id = outcome.requestId();
        if (outcome instanceof LedgerOutcome.Posted posted) {
            try {
                if (posted.credit() != null) {
                    Futures.await(new KeyedLedgerClient(log).postCredit(posted));
                }
            } catch (CreditPendingException e) {
                return printCreditFailure(format, output, id, e);
            }
            return printCommitted(format, output, id, posted.offset(), LedgerStatus.OK);
        }
        if (outcome instanceof LedgerOutcome.Refused refused) {
            return printCommitted(format, output, id, refused.offset(), refused.reason());
        }
        if (outcome instanceof LedgerOutcome.DetailsTrimmed) {
            return printIncomplete(format, output, id, "detailsTrimmed", "its result has been trimmed");
        }
        if (outcome instanceof LedgerOutcome.Unknown unknown) {
            Output.printProgress(unknown.cause());
        }
        return format.printUncommitted(output, id, outcome instanceof LedgerOutcome.Never);
    }

    /** After a loss of history, the shard may no longer hold the transfer that it has acknowledged. */
    static int printCreditFailure(RecordFormat format, Output output, RequestId id, FencelogException failure) {
        if (failure.getCode() == ErrorCode.HISTORY_LOST) {
            Output.printProgress("HISTORY_LOST: " + failure.getMessage());
            return format.printUncommitted(output, id, false);
        }
        return printIncomplete(
                format,
                output,
                id,
                "creditPending",
                "its credit is pending: "
                        + Objects.requireNonNull(failure.getCause()).getMessage());
    }

    /** Never returns the exit code of a failure, after which a script would send the committed request again. */
    private static int printIncomplete(
            RecordFormat format, Output output, RequestId id, String flag, String explanation) {
        Map<String, Object> fields = RecordFormat.createOutcomeFields(id, "committed");
        fields.put(flag, true);
        format.printAnswer(output, fields, "committed " + id + ", so do not send it again: " + explanation);
        return ExitCodes.UNKNOWN;
    }

    private static int printCommitted(
            RecordFormat format, Output output, RequestId id, long offset, LedgerStatus status) {
        Map<String, Object> fields = RecordFormat.createOutcomeFields(id, "committed");
        fields.put("offset", offset);
        fields.put("result", status.getText());
        format.printAnswer(
                output, fields, status == LedgerStatus.OK ? "posted " + id : "refused " + id + ": " + status.getText());
        return ExitCodes.of(status == LedgerStatus.OK);
    }
}
