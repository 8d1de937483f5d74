package io.fencelog.cli;

import io.fencelog.api.RequestId;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.RecordPages;
import io.fencelog.storage.LostHistoryFile;
import io.fencelog.storage.disk.Disk;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Prints one line for each record and each control command in a {@link LostHistoryFile}. */
record LostHistoryPrinter(Output output, RecordFormat recordFormat) {
    void printFile(Disk disk, LostHistoryFile file) throws IOException {
        file.readEntries(disk, applied -> {
            printControlCommands(file.shard(), applied);
            recordFormat.printRecords(output, RecordPages.decodeRecords(file.shard(), applied));
        });
    }

    private void printControlCommands(int shard, AppliedEntry applied) {
        for (CommandCursor cursor = new CommandCursor(applied.entry()); cursor.next(); ) {
            CommandType type = CommandType.findById(cursor.getType());
            if (type == null || type == CommandType.APPEND) {
                continue;
            }
            Map<String, Object> fields = new LinkedHashMap<>();
            fields.put("shard", shard);
            fields.put("index", applied.entry().index());
            fields.put("command", type.name());
            if (type.decodeBody(cursor.getData(), cursor.getBodyIndex(), cursor.getBodyLength())
                    instanceof Command.Resolve resolve) {
                RequestId firstId = new RequestId(
                        resolve.session().clientId(), shard, resolve.session().epoch(), resolve.firstSequence());
                fields.put("firstRequestId", firstId.toString());
                fields.put("count", resolve.count());
            }
            output.printResult(
                    fields, fields.entrySet().stream().map(Object::toString).collect(Collectors.joining(" ")));
        }
    }
}
