package io.fencelog.server.http;

import io.fencelog.api.LogRecord;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of a record, shared by the HTTP API and the command line. */
public final class RecordJson {
    private RecordJson() {}

    /** Adds the fields of {@code record} to {@code json}, and returns it. A key that is not UTF-8 is {@code keyBase64}. */
    public static ObjectNode putFields(ObjectNode json, LogRecord record) {
        json.put("offset", record.offset()).put("requestId", record.requestId().toString());
        if (record.idempotencyKey() != null) {
            json.put("idempotencyKey", record.idempotencyKey());
        }
        if (record.createdAtMillis() != 0) {
            json.put("createdAtMillis", record.createdAtMillis());
        }
        record.decodeKey().ifPresentOrElse(key -> json.put("key", key), () -> json.put("keyBase64", record.key()));
        return json.put("payload", record.payload())
                .put("result", record.result())
                .put("timestampMillis", record.timestampMillis());
    }
}
