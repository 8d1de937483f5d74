package io.fencelog.cli;

import io.fencelog.api.RequestId;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordPages;
import io.fencelog.protocol.Results;
import io.fencelog.protocol.SessionId;
import io.fencelog.storage.LostHistoryFile;
import io.fencelog.storage.disk.Disk;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Prints one line for each record and each control command in a {@link LostHistoryFile}. */
record LostHistoryPrinter(Output output, RecordFormat recordFormat) {
    void printFile(Disk disk, LostHistoryFile file) throws IOException {
        file.readEntries(disk, applied -> {
            printControlCommands(file.shard(), applied);
            printUnappliedRecords(file.shard(), applied);
            recordFormat.printRecords(output, RecordPages.decodeRecords(file.shard(), applied));
        });
    }

    private void printControlCommands(int shard, AppliedEntry applied) {
        for (CommandCursor cursor = new CommandCursor(applied.entry()); cursor.next(); ) {
            CommandType type = CommandType.findById(cursor.getType());
            if (type == null || type == CommandType.APPEND) {
                continue;
            }
            Map<String, Object> fields = createFields(shard, applied, type);
            Command command = type.decodeBody(cursor.getData(), cursor.getBodyIndex(), cursor.getBodyLength());
            if (command instanceof Command.FenceKey fence) {
                fields.put("firstRequestId", fence.id().toRequestId(shard).toString());
                fields.put("count", 1);
                fields.put("createdAtMillis", fence.createdAtMillis());
            } else if (command instanceof Command.Resolve resolve) {
                RequestId firstId = new RequestId(
                        resolve.session().clientId(), shard, resolve.session().epoch(), resolve.firstSequence());
                fields.put("firstRequestId", firstId.toString());
                fields.put("count", resolve.count());
            }
            printFields(fields);
        }
    }

    /** Prints the records to which this replica gave no offset and no result. Another replica may have. */
    private void printUnappliedRecords(int shard, AppliedEntry applied) {
        int resultIndex = 0;
        for (CommandCursor cursor = new CommandCursor(applied.entry()); cursor.next(); ) {
            if (cursor.getType() != CommandCursor.BATCH_TYPE) {
                continue;
            }
            for (RecordBatch batch = new RecordBatch().wrap(cursor.getData(), cursor.getBodyIndex()); batch.next(); ) {
                if (Results.isSkipped(applied.results(), resultIndex)) {
                    printUnappliedRecord(shard, applied, batch, cursor.getBodyIndex() + cursor.getBodyLength());
                }
                resultIndex = Results.getEndIndex(applied.results(), resultIndex);
            }
        }
    }

    private void printUnappliedRecord(int shard, AppliedEntry applied, RecordBatch batch, int endIndex) {
        Map<String, Object> fields = createFields(shard, applied, CommandType.APPEND);
        fields.put("applied", false);
        SessionId session = batch.decodeSession();
        fields.put(
                "requestId", new RequestId(session.clientId(), shard, session.epoch(), batch.getSequence()).toString());
        String idempotencyKey = KeyedBatch.findIdempotencyKey(batch);
        if (idempotencyKey != null) {
            fields.put("idempotencyKey", idempotencyKey);
        }
        long createdAtMillis = KeyedBatch.getCreatedAtMillis(batch, endIndex);
        if (createdAtMillis != 0) {
            fields.put("createdAtMillis", createdAtMillis);
        }
        byte[] payload = Arrays.copyOfRange(
                batch.getArray(), batch.getPayloadIndex(), batch.getPayloadIndex() + batch.getPayloadLength());
        fields.put("payload", Base64.getEncoder().encodeToString(payload));
        printFields(fields);
    }

    private static Map<String, Object> createFields(int shard, AppliedEntry applied, CommandType type) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("shard", shard);
        fields.put("index", applied.entry().index());
        fields.put("command", type.name());
        return fields;
    }

    private void printFields(Map<String, Object> fields) {
        output.printResult(
                fields, fields.entrySet().stream().map(Object::toString).collect(Collectors.joining(" ")));
    }
}
