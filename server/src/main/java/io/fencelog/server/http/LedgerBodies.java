package io.fencelog.server.http;

import io.fencelog.ledger.Currencies;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.Leg;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the operation in the body of a ledger's write. Every method throws {@link IllegalArgumentException} with the invalid field. */
final class LedgerBodies {
    private static final List<String> LEG_FIELDS = List.of("creditAccount", "amount");

    private LedgerBodies() {}

    static LedgerOperation parseDeposit(JsonBody body) {
        return new LedgerOperation.Deposit(body.getLong("account", 0), body.getLong("amount", 1), findCurrency(body));
    }

    static LedgerOperation parseWithdrawal(JsonBody body) {
        return new LedgerOperation.Withdrawal(
                body.getLong("account", 0), body.getLong("amount", 1), findCurrency(body));
    }

    static LedgerOperation parseTransfer(JsonBody body) {
        return LedgerOperation.createTransfer(body.getLong("debitAccount", 0), parseLegs(body), findCurrency(body));
    }

    static LedgerOperation parseHold(JsonBody body) {
        return new LedgerOperation.Hold(
                body.getLong("account", 0),
                body.getLong("amount", 1),
                body.getLong("timeoutMillis", 1),
                findCurrency(body));
    }

    static LedgerOperation parseCapture(JsonBody body) {
        return new LedgerOperation.Capture(
                body.getLong("debitAccount", 0), body.getText("holdKey"), parseLegs(body), findCurrency(body));
    }

    static LedgerOperation parseVoid(JsonBody body) {
        return new LedgerOperation.VoidHold(
                body.getLong("account", 0),
                body.getText("holdKey"),
                findCurrency(body),
                body.getKeyTime("holdCreatedAtMillis"));
    }

    static LedgerOperation parseSettings(JsonBody body) {
        return new LedgerOperation.AccountSettings(
                body.getLong("account", 0),
                body.hasField("overdraftLimit") ? body.getLong("overdraftLimit", 0) : null,
                body.hasField("frozen") ? body.isTrue("frozen") : null,
                findCurrency(body));
    }

    static @Nullable String findCurrency(JsonBody body) {
        return body.hasField("currency") ? body.getText("currency") : null;
    }

    /** A key belongs to its account in all currencies, so a currency must not hide the verdict of a posting in another. */
    static void checkCurrencyOfKey(JsonBody fields) {
        Currencies.checkName(findCurrency(fields));
    }

    private static List<Leg> parseLegs(JsonBody body) {
        if (!body.hasField("legs")) {
            return List.of(parseLeg(body));
        }
        if (LEG_FIELDS.stream().anyMatch(body::hasField)) {
            throw new IllegalArgumentException(
                    "the field legs replaces creditAccount and amount; expected only one of the two forms");
        }
        List<Leg> legs = new ArrayList<>();
        for (JsonBody leg : body.getObjects("legs", LEG_FIELDS, Leg.MAX_COUNT)) {
            try {
                legs.add(parseLeg(leg));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("legs[" + legs.size() + "]: " + e.getMessage(), e);
            }
        }
        return legs;
    }

    private static Leg parseLeg(JsonBody body) {
        return new Leg(body.getLong("creditAccount", 0), body.getLong("amount", 1));
    }
}
