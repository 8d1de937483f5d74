package io.fencelog.ledger.client;

import io.fencelog.api.LogRecord;
import io.fencelog.ledger.CreditOrigin;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.ledger.Leg;
import io.fencelog.ledger.StatementEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The fields of records, events and statements, as the HTTP API and the command line show them. */
public final class LedgerFields {
    private static final String TRANSFER_KEY_FIELD = "transferIdempotencyKey";

    private LedgerFields() {}

    /** Returns the operation's fields in order, with the memo as bytes, or no field for a malformed payload. */
    public static Map<String, Object> decodeRecord(LogRecord record) {
        Map<String, Object> fields = new LinkedHashMap<>();
        LedgerOperation operation = decodeOperation(record).orElse(null);
        if (operation == null) {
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

    public static Map<String, Object> describeEvents(EventPage page) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put(
                "events",
                page.events().stream().map(LedgerFields::describeEvent).toList());
        fields.put("nextCursor", page.nextCursor().toString());
        fields.put("hasMore", page.hasMore());
        return fields;
    }

    public static Map<String, Object> describeEvent(LedgerEvent event) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("shard", event.getShard());
        fields.put("offset", event.record().offset());
        fields.put("timestampMillis", event.record().timestampMillis());
        fields.put("requestId", event.record().requestId().toString());
        putOptional(fields, "idempotencyKey", event.idempotencyKey());
        if (event.record().createdAtMillis() != 0) {
            fields.put("createdAtMillis", event.record().createdAtMillis());
        }
        fields.putAll(decodeRecord(event.record()));
        // Only some credits have it, and idempotencyKey has the same value.
        fields.remove(TRANSFER_KEY_FIELD);
        fields.put("result", event.decodeResult().status().getText());
        return fields;
    }

    public static Map<String, Object> describeStatement(Statement statement) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("account", statement.account());
        putOptional(fields, "currency", statement.currency());
        fields.put(
                "entries",
                statement.entries().stream().map(LedgerFields::describeEntry).toList());
        putOptional(fields, "nextBefore", statement.nextBefore());
        putOptional(
                fields,
                "historyCut",
                statement.historyCut() == null ? null : statement.historyCut().getText());
        return fields;
    }

    public static Map<String, Object> describeEntry(StatementEntry entry) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("offset", entry.offset());
        fields.put("timestampMillis", entry.timestampMillis());
        fields.put("operation", entry.operation());
        fields.put("amount", entry.amount());
        fields.put("balanceAfter", entry.balanceAfter());
        putOptional(fields, "debitAccount", entry.debitAccount());
        putLegs(fields, entry.legs());
        putOptional(fields, "idempotencyKey", entry.idempotencyKey());
        putOptional(fields, "holdKey", entry.holdKey());
        putOptional(fields, "requestId", Objects.toString(entry.requestId(), null));
        return fields;
    }

    static Optional<LedgerOperation> decodeOperation(LogRecord record) {
        try {
            return Optional.of(LedgerOperation.decode(record.payload()));
        } catch (IllegalArgumentException malformed) {
            return Optional.empty();
        }
    }

    private static void putLegs(Map<String, Object> fields, List<Leg> legs) {
        if (legs.size() == 1) {
            fields.put("creditAccount", legs.get(0).creditAccount());
        } else if (!legs.isEmpty()) {
            fields.put("legs", legs);
        }
    }

    private static void putOperation(Map<String, Object> fields, LedgerOperation operation) {
        if (operation instanceof LedgerOperation.Payment payment) {
            fields.put("debitAccount", payment.debitAccount());
            putLegs(fields, payment.legs());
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
        putOptional(fields, TRANSFER_KEY_FIELD, origin.idempotencyKey());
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
