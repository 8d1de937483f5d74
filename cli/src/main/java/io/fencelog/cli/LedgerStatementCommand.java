package io.fencelog.cli;

import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerFields;
import io.fencelog.ledger.client.Statement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "statement",
        description = "Prints the entries of an account with their balances, newest first.",
        footer = "Example: fencelog ledger statement 1001 --currency EUR --limit 10")
final class LedgerStatementCommand extends TransportCommand {
    @Mixin
    CurrencyOption currency = new CurrencyOption();

    @Mixin
    AccountParameter account = new AccountParameter();

    @Option(names = "--limit", paramLabel = "N", description = "The most entries to print; a page has at most 1000.")
    int limit = Statement.DEFAULT_LIMIT;

    @Option(names = "--before", paramLabel = "OFFSET", description = "The nextBefore of the previous page.")
    long before = Statement.NEWEST;

    @Override
    int run(FencelogTransport transport) {
        UsageException.checkMinimum("--limit", limit, 1);
        UsageException.checkMinimum("--before", before, 0);
        Statement statement = new KeyedLedgerClient(transport)
                .readStatement(account.getNumber(), currency.getName(), limit, before)
                .join();
        if (!output.json) {
            RecordFormat.printFields(
                    output,
                    statement.entries().stream()
                            .map(LedgerFields::describeEntry)
                            .toList());
        }
        output.printResult(LedgerFields.describeStatement(statement), describeEnd(statement));
        return ExitCodes.SUCCESS;
    }

    private static String describeEnd(Statement statement) {
        if (statement.historyCut() != null) {
            return "historyCut=" + statement.historyCut().getText() + ": the earlier entries cannot be read";
        }
        return statement.nextBefore() == null ? "no earlier entry" : "nextBefore=" + statement.nextBefore();
    }
}
