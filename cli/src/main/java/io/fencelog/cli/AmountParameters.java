package io.fencelog.cli;

import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The parameters {@code ACCOUNT AMOUNT}. */
final class AmountParameters {
    @Mixin
    AccountParameter account = new AccountParameter();

    @Parameters(index = "1", paramLabel = "AMOUNT", description = "A positive integer, in minor units.")
    long amount;
}
