package io.fencelog.server.http;

import io.fencelog.api.LogRecord;
import io.fencelog.ledger.CreditOrigin;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerResult;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The decoded form of a ledger record, shared by the HTTP API and the command line. */
public final class LedgerFields {
    private LedgerFields() {}

    /** Returns the operation's fields in order, with the memo as bytes, or no field for a malformed payload. */
    public static Map<String, Object> decodeRecord(LogRecord record) {
        Map<String, Object> fields = new LinkedHashMap<>();
        LedgerOperation operation;
        try {
            operation = LedgerOperation.decode(record.payload());
        } catch (IllegalArgumentException malformed) {
            return fields;
        }
        LedgerResult result = LedgerResult.decode(record.result());
        fields.put("operation", operation.getName());
        putOperation(fields, operation);
        if (result.needsCredit() && result.pairNumbers().size() > 1) {
            fields.put("pairNumbers", result.pairNumbers());
        } else if (result.needsCredit()) {
            fields.put("pairNumber", result.pairNumber());
        }
        Optional<CreditOrigin> origin = CreditOrigin.of(record);
        byte[] memo = LedgerOperation.decodeMemo(record.payload());
        if (origin.isPresent()) {
            putOrigin(fields, origin.get());
        } else if (memo.length > 0) {
            fields.put("memo", memo);
        }
        fields.put("result", result.status().getText());
        return fields;
    }

    private static void putOperation(Map<String, Object> fields, LedgerOperation operation) {
        if (operation instanceof LedgerOperation.Payment payment) {
            fields.put("debitAccount", payment.debitAccount());
            if (payment.legs().size() == 1) {
                fields.put("creditAccount", payment.legs().get(0).creditAccount());
            } else {
                fields.put("legs", payment.legs());
            }
        } else {
            fields.put("account", operation.getKeyAccount());
        }
        if (operation.amount() > 0) {
            fields.put("amount", operation.amount());
        }
        putOptional(fields, "currency", operation.currency());
        if (operation instanceof LedgerOperation.Credit credit) {
            fields.put("pairNumber", credit.pairNumber());
            fields.put("sourceShard", credit.sourceShard());
        } else if (operation instanceof LedgerOperation.AccountSettings settings) {
            putOptional(fields, "overdraftLimit", settings.overdraftLimit());
            putOptional(fields, "frozen", settings.frozen());
        } else if (operation instanceof LedgerOperation.Hold hold) {
            fields.put("timeoutMillis", hold.timeoutMillis());
        } else if (operation instanceof LedgerOperation.Capture capture) {
            fields.put("holdKey", capture.holdKey());
        } else if (operation instanceof LedgerOperation.VoidHold voidHold) {
            fields.put("holdKey", voidHold.holdKey());
            if (voidHold.holdCreatedAtMillis() != 0) {
                fields.put("holdCreatedAtMillis", voidHold.holdCreatedAtMillis());
            }
        }
    }

    private static void putOrigin(Map<String, Object> fields, CreditOrigin origin) {
        fields.put("debitAccount", origin.debitAccount());
        fields.put("transferOffset", origin.transferOffset());
        putOptional(fields, "transferRequestId", Objects.toString(origin.transferRequestId(), null));
        putOptional(fields, "transferIdempotencyKey", origin.idempotencyKey());
        putOptional(fields, "holdKey", origin.holdKey());
        if (origin.legCount() > 1) {
            fields.put("legIndex", origin.legIndex());
            fields.put("legCount", origin.legCount());
        }
    }

    private static void putOptional(Map<String, Object> fields, String name, @Nullable Object value) {
        if (value != null) {
            fields.put(name, value);
        }
    }
}
