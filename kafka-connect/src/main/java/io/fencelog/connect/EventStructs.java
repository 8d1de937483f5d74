package io.fencelog.connect;

import io.fencelog.ledger.Leg;
import io.fencelog.ledger.client.LedgerEvent;
import io.fencelog.ledger.client.LedgerFields;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;

/** An event as a Connect value, with the fields that the HTTP API shows. */
final class EventStructs {
    private static final Schema LEG_SCHEMA = SchemaBuilder.struct()
            .name("io.fencelog.ledger.Leg")
            .field("creditAccount", Schema.INT64_SCHEMA)
            .field("amount", Schema.INT64_SCHEMA)
            .build();

    static final Schema SCHEMA = createSchema();

    private EventStructs() {}

    static Struct createStruct(LedgerEvent event) {
        Struct struct = new Struct(SCHEMA);
        LedgerFields.describeEvent(event).forEach((name, value) -> struct.put(name, convertValue(value)));
        return struct;
    }

    private static Object convertValue(Object value) {
        if (value instanceof List<?> list) {
            return list.stream().map(EventStructs::convertValue).toList();
        }
        return value instanceof Leg leg
                ? new Struct(LEG_SCHEMA)
                        .put("creditAccount", leg.creditAccount())
                        .put("amount", leg.amount())
                : value;
    }

    private static Schema createSchema() {
        SchemaBuilder schema = SchemaBuilder.struct()
                .name("io.fencelog.ledger.Event")
                .field("shard", Schema.INT32_SCHEMA)
                .field("offset", Schema.INT64_SCHEMA)
                .field("timestampMillis", Schema.INT64_SCHEMA)
                .field("requestId", Schema.STRING_SCHEMA)
                .field("result", Schema.STRING_SCHEMA);
        Stream.of("idempotencyKey", "operation", "currency", "holdKey", "transferRequestId")
                .forEach(name -> schema.field(name, Schema.OPTIONAL_STRING_SCHEMA));
        Stream.of(
                        "account",
                        "debitAccount",
                        "creditAccount",
                        "amount",
                        "timeoutMillis",
                        "createdAtMillis",
                        "holdCreatedAtMillis",
                        "overdraftLimit",
                        "pairNumber",
                        "transferOffset")
                .forEach(name -> schema.field(name, Schema.OPTIONAL_INT64_SCHEMA));
        Stream.of("sourceShard", "legIndex", "legCount")
                .forEach(name -> schema.field(name, Schema.OPTIONAL_INT32_SCHEMA));
        return schema.field("legs", SchemaBuilder.array(LEG_SCHEMA).optional().build())
                .field(
                        "pairNumbers",
                        SchemaBuilder.array(Schema.INT64_SCHEMA).optional().build())
                .field("frozen", Schema.OPTIONAL_BOOLEAN_SCHEMA)
                .field("memo", Schema.OPTIONAL_BYTES_SCHEMA)
                .build();
    }
}
