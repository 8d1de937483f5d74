package io.fencelog.cli;

import io.fencelog.api.LogRecord;
import io.fencelog.api.RecordPage;
import io.fencelog.api.ShardDescription;
import io.fencelog.client.FencelogTransport;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "tail",
        description =
                "Prints the records of one key, one shard or all shards as they commit, one per line, with no gap or duplicate across failures.")
final class TailCommand extends TransportCommand {
    @Mixin
    ShardOptions shards = new ShardOptions();

    @Mixin
    PositionOptions position = new PositionOptions();

    @Option(names = "--limit", paramLabel = "N", description = "Exits after this many records.")
    @Nullable
    Long limit;

    @Override
    int run(FencelogTransport transport) {
        long maxRecords = Objects.requireNonNullElse(limit, Long.MAX_VALUE);
        UsageException.checkMinimum("--limit", maxRecords, 1);
        RecordFormat format = new RecordFormat(transport);
        AtomicLong startedCount = new AtomicLong();
        AtomicLong printedCount = new AtomicLong();
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        Consumer<RecordPage> printer = page -> {
            List<LogRecord> records = shards.filterRecords(page.records());
            long count = Math.min(records.size(), maxRecords - startedCount.getAndAdd(records.size()));
            if (count > 0) {
                format.printRecords(output, records.subList(0, (int) count));
                if (printedCount.addAndGet(count) == maxRecords) {
                    finished.complete(true);
                }
            }
        };
        List<CompletableFuture<?>> completions = new ArrayList<>(List.of(finished));
        for (int shard : shards.getShards(transport)) {
            PositionOptions.Position start = position.findPosition(transport, shard, ShardDescription::endOffset);
            completions.add(transport
                    .subscribe(shard, start.offset(), start.generation(), printer)
                    .getCompletion());
        }
        CompletableFuture.anyOf(completions.toArray(new CompletableFuture<?>[0]))
                .join();
        return ExitCodes.SUCCESS;
    }
}
