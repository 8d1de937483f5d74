package io.fencelog.cli;

import io.fencelog.ledger.Currencies;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --currency} option of the ledger's commands. */
final class CurrencyOption {
    @Option(
            names = "--currency",
            paramLabel = "CODE",
            description = "3 to 12 capital letters or digits. By default, the unnamed currency.")
    private @Nullable String name;

    @Nullable
    String getName() {
        UsageException.checkArguments(() -> Currencies.checkName(name));
        return name;
    }
}
