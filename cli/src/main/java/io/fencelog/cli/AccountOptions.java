package io.fencelog.cli;

import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.AccountState;
import io.fencelog.ledger.client.LedgerClient;
import java.io.IOException;
import picocli.CommandLine.Mixin;

/** The arguments of the commands that read one account, and the read itself. */
final class AccountOptions {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Mixin
    CurrencyOption currency = new CurrencyOption();

    @Mixin
    Output output = new Output();

    @Mixin
    AccountParameter account = new AccountParameter();

    AccountState readAccount() throws IOException {
        long number = account.getNumber();
        String currencyName = currency.getName();
        try (FencelogTransport transport = cluster.connectTransport()) {
            return LedgerClient.getAccount(transport, number, currencyName).join();
        }
    }
}
