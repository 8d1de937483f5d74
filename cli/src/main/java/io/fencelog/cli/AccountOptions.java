package io.fencelog.cli;

import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.server.http.AccountJson;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.node.ObjectNode;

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

    ObjectNode readAccount() throws IOException {
        long number = account.getNumber();
        String currencyName = currency.getName();
        try (FencelogTransport transport = cluster.connectTransport()) {
            return AccountJson.create(
                    number,
                    currencyName,
                    LedgerClient.getAccount(transport, number, currencyName).join());
        }
    }
}
