package io.fencelog.cli;

import io.fencelog.api.Limits;
import io.fencelog.api.LogRecord;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.CreditDecision;
import io.fencelog.ledger.Currencies;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.ledger.Leg;
import io.fencelog.ledger.client.AuditReport;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerAudit;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "ledger",
        description = "Moves money and reads balances. Amounts are positive integers in minor units.",
        subcommands = {LedgerStatementCommand.class, LedgerTailCommand.class, LedgerReplayCommand.class})
final class LedgerCommand {
    private static final String LEGS_LABEL = "CREDIT_ACCOUNT AMOUNT...";
    private static final String LEGS_DESCRIPTION =
            "1 to 16 legs: an account that is paid, and a positive integer in minor units.";

    @Command(
            name = "deposit",
            description = "Adds money to an account.",
            footer = "Example: fencelog ledger deposit 1001 5000")
    int deposit(@Mixin PostingOptions posting, @Mixin AmountParameters parameters) throws IOException {
        return posting.post(
                currency -> new LedgerOperation.Deposit(parameters.account.getNumber(), parameters.amount, currency));
    }

    @Command(
            name = "withdraw",
            description = "Takes money out of the ledger. A refused withdrawal exits with 1.",
            footer = "Example: fencelog ledger withdraw 1001 2000 --currency EUR")
    int withdraw(@Mixin PostingOptions posting, @Mixin AmountParameters parameters) throws IOException {
        return posting.post(currency ->
                new LedgerOperation.Withdrawal(parameters.account.getNumber(), parameters.amount, currency));
    }

    @Command(
            name = "transfer",
            description =
                    "Pays all payees or none, and returns once they have the money. A refused transfer exits with 1.",
            footer = {
                "Example: fencelog ledger transfer 1001 1002 1250",
                "With a fee: fencelog ledger transfer 1001 1002 990 9 30 --currency EUR"
            })
    int transfer(
            @Mixin PostingOptions posting,
            @Parameters(index = "0", paramLabel = "DEBIT_ACCOUNT", description = "The account that pays.")
                    Long debitAccount,
            @Parameters(
                            index = "1..*",
                            arity = "1..*",
                            paramLabel = LEGS_LABEL,
                            hideParamSyntax = true,
                            converter = AmountParameters.Converter.class,
                            description = LEGS_DESCRIPTION)
                    List<Long> legs)
            throws IOException {
        return posting.post(currency -> LedgerOperation.createTransfer(debitAccount, parseLegs(legs), currency));
    }

    @Command(
            name = "hold",
            description =
                    "Reserves money until a capture, a void or its timeout. Needs --idempotency-key, which names the hold.",
            footer = "Example: fencelog ledger hold 1001 1200 --expires-in 7d --idempotency-key auth-17")
    int placeHold(
            @Mixin PostingOptions posting,
            @Option(
                            names = "--expires-in",
                            required = true,
                            paramLabel = "DURATION",
                            description = "The timeout of the hold.")
                    Duration timeout,
            @Mixin AmountParameters parameters)
            throws IOException {
        if (!posting.clientId.hasIdempotencyKey()) {
            throw new UsageException("a hold needs --idempotency-key, which names it");
        }
        return posting.post(currency -> new LedgerOperation.Hold(
                parameters.account.getNumber(), parameters.amount, TimeUnit.MILLISECONDS.convert(timeout), currency));
    }

    @Command(
            name = "capture",
            description = "Pays from a hold, ends it and releases the rest. Returns once the payees have the money.",
            footer = "Example: fencelog ledger capture 1001 auth-17 1002 990 9 30")
    int captureHold(
            @Mixin PostingOptions posting,
            @Parameters(index = "0", paramLabel = "DEBIT_ACCOUNT", description = "The account of the hold.")
                    Long debitAccount,
            @Parameters(index = "1", paramLabel = "HOLD_KEY", description = "The idempotency key of the hold.")
                    String holdKey,
            @Parameters(
                            index = "2..*",
                            arity = "1..*",
                            paramLabel = LEGS_LABEL,
                            hideParamSyntax = true,
                            converter = AmountParameters.Converter.class,
                            description = LEGS_DESCRIPTION)
                    List<Long> legs)
            throws IOException {
        return posting.post(currency -> new LedgerOperation.Capture(debitAccount, holdKey, parseLegs(legs), currency));
    }

    @Command(
            name = "void",
            description = "Ends a hold and releases its amount. A hold that has not arrived never commits.",
            footer = "Example: fencelog ledger void 1001 auth-17")
    int voidHold(
            @Mixin PostingOptions posting,
            @Parameters(paramLabel = "ACCOUNT", description = "The account of the hold.") Long account,
            @Parameters(paramLabel = "HOLD_KEY", description = "The idempotency key of the hold.") String holdKey,
            @Option(
                            names = "--hold-created-at-millis",
                            paramLabel = "MILLIS",
                            description = "The --created-at-millis of the hold.")
                    long holdCreatedAtMillis)
            throws IOException {
        return posting.post(currency -> new LedgerOperation.VoidHold(account, holdKey, currency, holdCreatedAtMillis));
    }

    @Command(
            name = "account-settings",
            description = "Sets an account's overdraft limit, or freezes it.",
            footer = "Example: fencelog ledger account-settings 1001 --frozen true")
    int changeAccountSettings(
            @Mixin PostingOptions posting,
            @Option(
                            names = "--overdraft-limit",
                            paramLabel = "AMOUNT",
                            converter = AmountParameters.Converter.class,
                            description = "How far debits may take the balance below 0.")
                    @Nullable
                    Long overdraftLimit,
            @Option(
                            names = "--frozen",
                            arity = "0..1",
                            fallbackValue = "true",
                            paramLabel = "true|false",
                            description = "Whether to refuse debits; without --currency, in every currency.")
                    @Nullable
                    Boolean frozen,
            @Parameters(paramLabel = "ACCOUNT", description = "An account number.") Long account)
            throws IOException {
        return posting.post(currency -> new LedgerOperation.AccountSettings(account, overdraftLimit, frozen, currency));
    }

    @Command(name = "balance", description = "Reads an account's balance linearizably.")
    void printBalance(@Mixin AccountOptions options) throws IOException {
        ObjectNode json = options.readAccount().retain("account", "currency", "balance");
        options.output.printResult(json, json.get("balance").asString());
    }

    @Command(
            name = "account",
            description = "Reads an account's balance, held and available amounts, and settings linearizably.")
    void printAccount(@Mixin AccountOptions options) throws IOException {
        ObjectNode json = options.readAccount();
        options.output.printResult(
                json,
                json.propertyStream()
                        .map(field -> field.getKey() + "=" + field.getValue().asString())
                        .collect(Collectors.joining(" ")));
    }

    @Command(
            name = "posting",
            description =
                    "Prints the record of an idempotency key, as `read` does. A key without a record exits with 1.",
            footer = "Example: fencelog ledger posting 1001 payment-17")
    int printPosting(
            @Mixin ClusterOptions cluster,
            @Mixin Output output,
            @Mixin KeyTimeOption keyTime,
            @Option(
                            names = "--currency",
                            paramLabel = "CODE",
                            description = "Changes no answer, because a key covers all currencies.")
                    @Nullable
                    String currency,
            @Parameters(paramLabel = "ACCOUNT", description = "Its debited or funded account.") Long account,
            @Parameters(paramLabel = "IDEMPOTENCY_KEY", description = "The key that it was sent with.") String key)
            throws IOException {
        UsageException.checkMinimum("account", account, 0);
        UsageException.checkArguments(() -> Limits.checkIdempotencyKey(key));
        UsageException.checkArguments(() -> Currencies.checkName(currency));
        long createdAtMillis = keyTime.getMillis(true);
        try (FencelogTransport transport = cluster.connectTransport()) {
            Optional<LogRecord> record = new KeyedLedgerClient(transport)
                    .withCreatedAtMillis(createdAtMillis)
                    .readPosting(key, account)
                    .join();
            record.ifPresentOrElse(
                    found -> new RecordFormat(transport).printRecords(output, List.of(found)),
                    () -> Output.printProgress(
                            "the key has no record, which is not a verdict; see `fencelog keys lookup`"));
            return ExitCodes.of(record.isPresent());
        }
    }

    @Command(
            name = "post-missing",
            description =
                    "Pays a credit that the audit lists as missing, from your own record of its transfer. Safe to repeat.",
            footer = "Example: fencelog ledger post-missing 7 1532 1002 1250")
    int postMissingCredit(
            @Mixin ClusterOptions cluster,
            @Mixin CurrencyOption currency,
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
        UsageException.checkArguments(
                () -> new LedgerOperation.Credit(sourceShard, pairNumber, account, amount, currency.getName()));
        try (FencelogTransport transport = cluster.connectTransport()) {
            LedgerStatus status = LedgerAudit.postMissingCredit(
                            transport,
                            new LedgerOperation.Credit(sourceShard, pairNumber, account, amount, currency.getName()),
                            decision)
                    .join();
            String text = switch (status) {
                case OK -> "Posted the credit.";
                case ALREADY_CREDITED -> "That pair number is already credited.";
                case MALFORMED ->
                    "Nothing was posted: that pair number has no transfer with this account, amount and currency.";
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
    int runAudit(
            @Mixin ClusterOptions cluster,
            @Mixin Output output,
            @Option(
                            names = "--currency",
                            paramLabel = "CODE",
                            description = "The only named currency whose totals are printed.")
                    @Nullable
                    String currency)
            throws IOException {
        UsageException.checkArguments(() -> Currencies.checkName(currency));
        try (FencelogTransport transport = cluster.connectTransport()) {
            AuditReport report = LedgerAudit.run(transport).join().selectCurrency(currency);
            output.printResult(report, AuditText.formatReport(report));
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

    /** Converts {@code CREDIT_ACCOUNT AMOUNT} pairs, or throws {@link IllegalArgumentException}. */
    private static List<Leg> parseLegs(List<Long> numbers) {
        if (numbers.size() % 2 != 0) {
            throw new IllegalArgumentException("CREDIT_ACCOUNT=" + numbers.get(numbers.size() - 1) + " has no AMOUNT");
        }
        return IntStream.range(0, numbers.size() / 2)
                .mapToObj(legIndex -> new Leg(numbers.get(2 * legIndex), numbers.get(2 * legIndex + 1)))
                .toList();
    }
}
