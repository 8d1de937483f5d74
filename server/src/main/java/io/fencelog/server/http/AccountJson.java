package io.fencelog.server.http;

import io.fencelog.ledger.AccountState;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of a ledger account, shared by the HTTP API and the command line. */
public final class AccountJson {
    private AccountJson() {}

    public static ObjectNode create(long account, @Nullable String currency, AccountState state) {
        ObjectNode json = Response.createObject().put("account", account);
        if (currency != null) {
            json.put("currency", currency);
        }
        return json.put("balance", state.balance())
                .put("held", state.held())
                .put("available", state.available())
                .put("overdraftLimit", state.overdraftLimit())
                .put("frozen", state.frozen());
    }
}
