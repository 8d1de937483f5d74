package io.fencelog.cli;

import io.fencelog.api.LogRecord;
import io.fencelog.api.RecordPage;
import io.fencelog.api.ShardDescription;
import io.fencelog.client.FencelogTransport;
import io.fencelog.server.http.JsonIntegers;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationFeature;

@Command(
        name = "read",
        description = "Reads the records of one shard, or only those of one key, linearizably.",
        footer = "Example: fencelog read --key order-17 --limit 10")
final class ReadCommand extends TransportCommand {
    /** A small {@code --limit} must not slow the scan for a key's records. */
    private static final int MIN_PAGE_RECORDS = 1000;

    @Mixin
    ShardOptions shards = new ShardOptions();

    @Mixin
    PositionOptions position = new PositionOptions();

    @Option(names = "--limit", paramLabel = "N", description = "The most records to print.")
    int limit = 100;

    @Override
    int run(FencelogTransport transport) {
        UsageException.checkMinimum("--limit", limit, 1);
        int shard = shards.getShard(transport);
        PositionOptions.Position start = position.findPosition(transport, shard, ShardDescription::trimOffset);
        // A read that is refused prints nothing.
        RecordPage firstPage = transport
                .read(shard, start.offset(), Math.max(limit, MIN_PAGE_RECORDS), start.generation())
                .join();
        RecordFormat format = new RecordFormat(transport);
        if (output.json) {
            JsonGenerator json = JsonIntegers.MAPPER
                    .writer()
                    .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
                    .createGenerator(System.out);
            json.writeStartObject().writeArrayPropertyStart("records");
            RecordPage lastPage = printPages(
                    transport,
                    shard,
                    firstPage,
                    records -> records.forEach(record -> json.writeTree(format.createRecordFields(record))));
            json.writeEndArray()
                    .writeNumberProperty("nextOffset", lastPage.nextOffset())
                    .writeNumberProperty("endOffset", lastPage.endOffset())
                    .writeNumberProperty("generation", lastPage.generation())
                    .writeEndObject()
                    .writeRaw('\n')
                    .flush();
        } else {
            RecordPage lastPage =
                    printPages(transport, shard, firstPage, records -> format.printRecords(output, records));
            System.out.println("nextOffset=" + lastPage.nextOffset() + " endOffset=" + lastPage.endOffset()
                    + (lastPage.generation() == 0 ? "" : " generation=" + lastPage.generation()));
        }
        Output.checkStandardOutput();
        return ExitCodes.SUCCESS;
    }

    /**
     * Prints one page at a time, so that memory does not grow with {@code --limit}, and stops at the end offset of {@code firstPage}.
     * Returns the last page, whose {@code nextOffset} skips no record that matches.
     */
    private RecordPage printPages(
            FencelogTransport transport, int shard, RecordPage firstPage, Consumer<List<LogRecord>> printer) {
        RecordPage page = firstPage;
        int remainingCount = limit;
        while (true) {
            List<LogRecord> records = shards.filterRecords(page.records());
            if (records.size() >= remainingCount) {
                records = records.subList(0, remainingCount);
                printer.accept(records);
                return new RecordPage(
                        records, records.get(remainingCount - 1).offset() + 1, page.endOffset(), page.generation());
            }
            printer.accept(records);
            remainingCount -= records.size();
            if (page.nextOffset() >= firstPage.endOffset()) {
                return page;
            }
            page = transport
                    .read(shard, page.nextOffset(), Math.max(remainingCount, MIN_PAGE_RECORDS), page.generation())
                    .join();
        }
    }
}
