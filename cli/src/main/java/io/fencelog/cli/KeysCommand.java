package io.fencelog.cli;

import io.fencelog.api.RequestId;
import io.fencelog.api.Verdict;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "keys", description = "Looks up idempotency keys, and accepts absent ones again after a loss.")
final class KeysCommand {
    @Command(
            name = "lookup",
            description = "Prints the verdict of a key without settling it. An absent key exits with 4.",
            footer = "Example: fencelog keys lookup --account 1001 --idempotency-key payment-17")
    int lookUpKey(@Mixin ClusterOptions cluster, @Mixin KeyOptions key, @Mixin Output output) throws IOException {
        try (FencelogTransport transport = cluster.connectTransport()) {
            RequestId id = key.getRequestId(transport);
            Optional<Verdict> verdict = transport.lookUp(id).join();
            return verdict.isPresent()
                    ? new RecordFormat(transport).printOutcome(output, verdict.orElseThrow())
                    : RecordFormat.printUncommitted(output, id, false);
        }
    }

    @Command(name = "reconcile", description = "Makes shards that have lost history treat absent keys as new again.")
    void reconcileKeys(
            @Mixin ClusterOptions cluster,
            @Mixin ShardOptions shards,
            @Mixin Output output,
            @Option(
                            names = "--abandon-before",
                            paramLabel = "COUNT",
                            defaultValue = "0",
                            description = "Also gives up those of one shard's first COUNT keys that its leader lacks.")
                    long abandonedCount,
            @Option(names = "--yes", description = "Confirms that the lost payments are reconciled.") boolean confirmed)
            throws IOException {
        if (!confirmed) {
            throw new UsageException(
                    "a lost payment is applied again when its key is repeated; add --yes once those are reconciled");
        }
        try (FencelogTransport transport = cluster.connectTransport()) {
            List<Integer> selected =
                    abandonedCount == 0 ? shards.getShards(transport) : List.of(shards.getShard(transport));
            for (int shard : selected) {
                new ClusterAdmin(transport)
                        .reconcileKeys(shard, transport.describe(shard).join().generation(), abandonedCount)
                        .join();
            }
            output.printResult(Map.of("shards", selected), "Absent keys count as new on shards " + selected + ".");
        }
    }
}
