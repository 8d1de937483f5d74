package io.fencelog.cli;

import io.fencelog.api.MessagePair;
import io.fencelog.api.ShardDescription;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "messages",
        description = "Shows and resumes the messages between shards, such as the ledger's credits.")
final class MessagesCommand {
    private static final String ROW = "%5s %5s %14s %14s %14s %8s %8s";

    @Command(name = "list", description = "Lists the counts of each shard pair that has carried a message.")
    void listPairs(@Mixin ClusterOptions cluster, @Mixin ShardOptions shards, @Mixin Output output) throws IOException {
        try (FencelogTransport transport = cluster.connectTransport()) {
            Map<Integer, List<MessagePair>> pairsByShard = new TreeMap<>();
            List<String> lines = new ArrayList<>();
            lines.add(ROW.formatted("SHARD", "OTHER", "SENT", "ACKNOWLEDGED", "RECEIVED", "SKIPPED", "ORPHANED"));
            for (int shard : shards.getShards(transport)) {
                List<MessagePair> pairs = transport.describeMessages(shard).join().stream()
                        .filter(pair -> pair.sentCount() > 0 || pair.receivedCount() > 0)
                        .toList();
                pairsByShard.put(shard, pairs);
                pairs.forEach(pair -> lines.add(formatPair(shard, pair)));
            }
            output.printResult(Map.of("shards", pairsByShard), String.join("\n", lines));
        }
    }

    @Command(name = "resume", description = "Makes a shard's stopped pairs continue from where their two ends are.")
    void resumePairs(
            @Mixin ClusterOptions cluster,
            @Mixin ShardOptions shards,
            @Mixin Output output,
            @Option(
                            names = "--trim-before",
                            paramLabel = "OFFSET",
                            defaultValue = "0",
                            description =
                                    "Also trims the shard, and abandons the undelivered messages stored before OFFSET.")
                    long trimBeforeOffset,
            @Option(names = "--yes", description = "Confirms that the differences are accepted.") boolean confirmed)
            throws IOException {
        if (!confirmed) {
            throw new UsageException("a wrong message that was applied stays applied; add --yes to continue after it");
        }
        try (FencelogTransport transport = cluster.connectTransport()) {
            ShardDescription shard = new ClusterAdmin(transport)
                    .resumeMessages(shards.getShard(transport), trimBeforeOffset)
                    .join();
            output.printResult(
                    shard, "Resumed the messages of shard=" + shard.shard() + "; trimOffset=" + shard.trimOffset());
        }
    }

    private static String formatPair(int shard, MessagePair pair) {
        return ROW.formatted(
                shard,
                pair.otherShard(),
                pair.sentCount(),
                pair.acknowledgedCount(),
                pair.receivedCount(),
                pair.skippedCount(),
                pair.orphanedCount());
    }
}
