package io.fencelog.cli;

import io.fencelog.api.Verdict;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.protocol.KeyScope;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "keys", description = "Looks up idempotency keys, and opens shards that have lost history.")
final class KeysCommand {
    static final String CLOSED_NOTICE =
            "The shards are closed: replay the lost payments and cancellations, then run `fencelog keys reconcile`.";

    @Command(
            name = "lookup",
            description = "Prints the verdict of a key without settling it. An absent key exits with 4.",
            footer = "Example: fencelog keys lookup --account 1001 --idempotency-key payment-17")
    int lookUpKey(@Mixin ClusterOptions cluster, @Mixin KeyOptions key, @Mixin Output output) throws IOException {
        try (FencelogTransport transport = cluster.connectTransport()) {
            KeyScope scope = key.getScope();
            byte[] recordKey = scope.key().recordKey();
            Optional<Verdict> verdict = scope.annotateFailure(transport.lookUp(
                            recordKey, scope.key().text(), scope.key().createdAtMillis()))
                    .join();
            RecordFormat format = new RecordFormat(transport).withScope(scope);
            return verdict.isPresent()
                    ? format.printOutcome(output, verdict.orElseThrow())
                    : format.printUncommitted(
                            output,
                            transport.getRequestId(recordKey, scope.key().text()),
                            false);
        }
    }

    @Command(
            name = "reconcile",
            description =
                    "Opens the shards that have lost history. Absent keys then count as new, unless they contain an earlier time.")
    void reconcileKeys(
            @Mixin ClusterOptions cluster,
            @Mixin ShardOptions shards,
            @Mixin Output output,
            @Option(
                            names = "--abandon-before",
                            paramLabel = "COUNT",
                            defaultValue = "0",
                            description =
                                    "Gives up those of one shard's first COUNT keys that its leader lacks. A closed shard stays closed.")
                    long abandonedCount,
            @Option(
                            names = "--skip-orphans",
                            description =
                                    "Allows replays without the orphaned credits that cannot be identified. The shards stay closed.")
                    boolean skipsOrphans,
            @Option(
                            names = "--lost",
                            paramLabel = "NODE",
                            split = ",",
                            showDefaultValue = Visibility.NEVER,
                            description =
                                    "The nodes whose data is gone. A shard waits for the lost keys on all other nodes.")
                    @Nullable
                    Set<Integer> lostNodeIds,
            @Option(
                            names = "--new-keys-since",
                            paramLabel = "TIME",
                            showDefaultValue = Visibility.NEVER,
                            description =
                                    "An absent UUIDv7 or ULID counts as new from this time on, such as 2026-05-04T12:00:00Z, instead of from the recovery.")
                    @Nullable
                    Instant newKeysSince,
            @Option(names = "--yes", description = "Confirms that the lost payments and cancellations are replayed.")
                    boolean confirmed)
            throws IOException {
        if (skipsOrphans && abandonedCount != 0) {
            throw new UsageException("--skip-orphans and --abandon-before exclude each other");
        }
        if ((skipsOrphans || abandonedCount != 0) && (lostNodeIds != null || newKeysSince != null)) {
            throw new UsageException("--lost and --new-keys-since exclude --skip-orphans and --abandon-before");
        }
        if (skipsOrphans) {
            skipOrphans(cluster, shards, output, confirmed);
            return;
        }
        if (!confirmed) {
            throw new UsageException(
                    "a lost payment is applied again when its key is repeated; add --yes once the lost payments and cancellations are replayed");
        }
        try (FencelogTransport transport = cluster.connectTransport()) {
            if (abandonedCount == 0) {
                new ShardOpening(transport, shards.getShards(transport))
                        .openShards(newKeysSince, lostNodeIds == null ? Set.of() : lostNodeIds, output);
                return;
            }
            int shard = shards.getShard(transport);
            new ClusterAdmin(transport)
                    .reconcileKeys(shard, transport.describe(shard).join().generation(), abandonedCount)
                    .join();
            output.printResult(
                    Map.of("shards", List.of(shard)),
                    "The missing keys are restored or abandoned on shards " + List.of(shard)
                            + ". Unless the log held them all, absent keys get HISTORY_LOST until you set acceptedKeyLossMillis to the current time.");
        }
    }

    private static void skipOrphans(ClusterOptions cluster, ShardOptions shards, Output output, boolean confirmed)
            throws IOException {
        if (!confirmed) {
            throw new UsageException(
                    "replayed transfers to a shard with skipped orphans get HISTORY_LOST, and you must check their payees; add --yes to accept that");
        }
        try (FencelogTransport transport = cluster.connectTransport()) {
            List<Integer> selected = shards.getShards(transport);
            for (int shard : selected) {
                new ClusterAdmin(transport)
                        .skipOrphans(shard, transport.describe(shard).join().generation())
                        .join();
            }
            output.printResult(Map.of("shards", selected), "Shards " + selected + " accept replays.");
        }
    }
}
