package io.fencelog.cli;

import picocli.CommandLine.Parameters;

/** The first parameter of the ledger's commands on one account. */
final class AccountParameter {
    @Parameters(index = "0", paramLabel = "ACCOUNT", description = "An account number.")
    private long number;

    long getNumber() {
        UsageException.checkMinimum("account", number, 0);
        return number;
    }
}
