package io.fencelog.cli;

import io.fencelog.api.ShardDescription;
import io.fencelog.client.FencelogTransport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "trim",
        description =
                "Deletes the records of one shard before an offset, but none that a consumer still needs. Verdicts stay.",
        footer = "Example: fencelog trim --shard 3 --before 1000 --yes")
final class TrimCommand extends TransportCommand {
    @Mixin
    ShardOptions shards = new ShardOptions();

    @Option(names = "--before", paramLabel = "OFFSET", required = true, description = "The first offset to keep.")
    Long beforeOffset;

    @Option(names = "--yes", description = "Confirms the deletion.")
    boolean confirmed;

    @Override
    int run(FencelogTransport transport) {
        if (!confirmed) {
            throw new UsageException("trimmed records cannot be restored; add --yes to delete them");
        }
        ShardDescription shard =
                transport.trim(shards.getShard(transport), beforeOffset).join();
        String limitation = shard.trimOffset() < beforeOffset
                ? "; limited by the checkpoints " + shard.checkpoints() + " or by undelivered messages"
                : "";
        output.printResult(shard, "shard=" + shard.shard() + " trimOffset=" + shard.trimOffset() + limitation);
        return ExitCodes.SUCCESS;
    }
}
