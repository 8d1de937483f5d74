package io.fencelog.cli;

import io.fencelog.api.Committed;
import io.fencelog.api.LogRecord;
import io.fencelog.api.Never;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Unknown;
import io.fencelog.client.LogOperations;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.ledger.Leg;
import io.fencelog.ledger.client.LedgerFields;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyScope;
import io.fencelog.server.http.JsonIntegers;
import io.fencelog.server.http.RecordJson;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Prints outcomes and records. The JSON keys are those of the HTTP API. */
final class RecordFormat {
    /** One bit for each {@link Character#getType} in Unicode's category C. */
    private static final int UNPRINTABLE_TYPES = (1 << Character.CONTROL)
            | (1 << Character.FORMAT)
            | (1 << Character.PRIVATE_USE)
            | (1 << Character.SURROGATE)
            | (1 << Character.UNASSIGNED);

    private final boolean ledger;
    private final @Nullable KeyScope scope;

    RecordFormat(LogOperations log) {
        this(log.getMetadata().stateMachine().equals(LedgerStateMachine.NAME));
    }

    RecordFormat(boolean ledger) {
        this(ledger, null);
    }

    private RecordFormat(boolean ledger, @Nullable KeyScope scope) {
        this.ledger = ledger;
        this.scope = scope;
    }

    /** Returns a format that adds {@code keyScope} to every outcome. */
    RecordFormat withScope(@Nullable KeyScope keyScope) {
        return new RecordFormat(ledger, keyScope);
    }

    /** Prints {@code outcome} and returns its exit code. */
    int printOutcome(Output output, Outcome outcome) {
        if (outcome instanceof Unknown unknown) {
            Output.printProgress(unknown.cause());
        }
        if (!(outcome instanceof Committed committed)) {
            return printUncommitted(output, outcome.requestId(), outcome instanceof Never);
        }
        Map<String, Object> fields = createOutcomeFields(outcome.requestId(), "committed");
        String details = "detailsTrimmed=true";
        if (committed.detailsTrimmed()) {
            fields.put("detailsTrimmed", true);
        } else {
            fields.put("offset", committed.offset());
            fields.put("result", committed.result());
            details = "offset=" + committed.offset() + " result=" + formatResult(committed.result());
        }
        fields.put("duplicate", committed.duplicate());
        printAnswer(output, fields, "committed " + outcome.requestId() + " " + details);
        return ExitCodes.SUCCESS;
    }

    /** Prints a never verdict or an unknown outcome, and returns its exit code. */
    int printUncommitted(Output output, RequestId id, boolean never) {
        String outcome = never ? "never" : "unknown";
        printAnswer(output, createOutcomeFields(id, outcome), outcome + " " + id + ": " + describeNextStep(id, never));
        return never ? ExitCodes.NEVER : ExitCodes.UNKNOWN;
    }

    void printAnswer(Output output, Map<String, Object> fields, String text) {
        if (scope != null) {
            fields.putAll(scope.createFields());
        }
        output.printOutcome(fields, scope == null ? text : text + " " + scope);
    }

    static String describeNextStep(RequestId id, boolean never) {
        if (KeyId.isKeyEpoch(id.epoch())) {
            return never
                    ? "a new attempt needs a new idempotency key"
                    : "it may still commit; send it again with the same idempotency key, or cancel that key with `fencelog resolve`";
        }
        return never
                ? "it is safe to send again"
                : "it may still commit; run `fencelog resolve " + id + "` before sending again";
    }

    static Map<String, Object> createOutcomeFields(RequestId id, String outcome) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("outcome", outcome);
        fields.put("requestId", id.toString());
        fields.put("shard", id.shard());
        return fields;
    }

    ObjectNode createRecordFields(LogRecord record) {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("shard", record.requestId().shard());
        RecordJson.putFields(json, record);
        Map<String, Object> operation = decodeOperation(record);
        return operation.isEmpty() ? json : json.putPOJO("ledger", operation);
    }

    private Map<String, Object> decodeOperation(LogRecord record) {
        return ledger ? LedgerFields.decodeRecord(record) : Map.of();
    }

    /** Prints one line per record, in a single write. */
    void printRecords(Output output, List<LogRecord> records) {
        printLines(output, records, this::createRecordFields, this::formatRecord);
    }

    /** Prints one line for each map of {@link LedgerFields}, in a single write. */
    static void printFields(Output output, List<Map<String, Object>> maps) {
        printLines(output, maps, fields -> fields, RecordFormat::formatFields);
    }

    private static <T> void printLines(
            Output output, List<T> values, Function<T, Object> jsonFormat, Function<T, String> textFormat) {
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        for (T value : values) {
            lines.writeBytes(
                    output.json
                            ? JsonIntegers.MAPPER.writeValueAsBytes(jsonFormat.apply(value))
                            : textFormat.apply(value).getBytes(StandardCharsets.UTF_8));
            lines.write('\n');
        }
        System.out.writeBytes(lines.toByteArray());
        Output.checkStandardOutput();
    }

    private String formatRecord(LogRecord record) {
        StringBuilder line = new StringBuilder(
                "shard=" + record.requestId().shard() + " offset=" + record.offset() + " " + record.requestId());
        String idempotencyKey = record.idempotencyKey();
        if (idempotencyKey != null) {
            line.append(" idempotencyKey=").append(formatKey(idempotencyKey));
        }
        if (record.createdAtMillis() != 0) {
            line.append(" createdAtMillis=").append(record.createdAtMillis());
        }
        Map<String, Object> operation = decodeOperation(record);
        if (operation.isEmpty()) {
            return line + " key=" + formatBytes(record.key()) + " payload=" + formatBytes(record.payload()) + " result="
                    + formatResult(record.result());
        }
        return line + " " + formatFields(operation);
    }

    private static String formatFields(Map<String, Object> fields) {
        return fields.entrySet().stream()
                .map(field -> field.getKey() + "=" + formatField(field.getKey(), field.getValue()))
                .collect(Collectors.joining(" "));
    }

    /** Quotes an idempotency key, which may contain spaces. */
    static String formatKey(String key) {
        return formatBytes(key.getBytes(StandardCharsets.US_ASCII));
    }

    private static String formatField(String name, Object value) {
        if (value instanceof byte[] bytes) {
            return formatBytes(bytes);
        }
        if (value instanceof List<?> list) {
            return list.stream()
                    .map(element ->
                            element instanceof Leg leg ? leg.creditAccount() + ":" + leg.amount() : element.toString())
                    .collect(Collectors.joining(","));
        }
        return name.endsWith("Key") ? formatKey(value.toString()) : value.toString();
    }

    private String formatResult(byte[] result) {
        return ledger ? LedgerResult.decode(result).status().getText() : formatBytes(result);
    }

    /** Control characters never reach the terminal. */
    private static String formatBytes(byte[] bytes) {
        String text = new String(bytes, StandardCharsets.UTF_8);
        return isPrintable(text)
                ? '"' + text + '"'
                : "base64:" + Base64.getEncoder().encodeToString(bytes);
    }

    private static boolean isPrintable(String text) {
        for (int index = 0; index < text.length(); ) {
            int codePoint = text.codePointAt(index);
            if (codePoint == '"'
                    || codePoint == '\uFFFD'
                    || (UNPRINTABLE_TYPES & (1 << Character.getType(codePoint))) != 0) {
                return false;
            }
            index += Character.charCount(codePoint);
        }
        return true;
    }
}
