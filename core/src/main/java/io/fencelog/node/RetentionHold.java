package io.fencelog.node;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.PairRanges;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.HashMap;
import java.util.Map;

/** Suspends retention while any shard is closed: its search for orphans, and then the audit, read the other shards' records. */
final class RetentionHold {
    private final ShardCalls shardCalls;

    /** By shard, the last loss of history after which it is known to have opened. */
    private final Map<Integer, Long> openedGenerations = new HashMap<>();

    private boolean calling;

    RetentionHold(ShardCalls shardCalls) {
        this.shardCalls = shardCalls;
    }

    /** Returns whether every shard is known to have opened since its last loss in {@code metadata}. If not, it asks those shards. */
    boolean checkShardsOpen(ClusterMetadata metadata) {
        for (int shard = 0; metadata.getGeneration() > 0 && shard < metadata.shardCount(); shard++) {
            if (metadata.getLostGeneration(shard) > openedGenerations.getOrDefault(shard, 0L)) {
                fetchStage(shard, metadata);
                return false;
            }
        }
        return true;
    }

    private void fetchStage(int shard, ClusterMetadata metadata) {
        if (calling) {
            return;
        }
        calling = true;
        shardCalls.callShard(shard, new Request.DescribePair(shard), reply -> {
            calling = false;
            PairRanges ranges = reply instanceof Reply.Value ? PairRanges.decode(reply) : null;
            if (ranges != null && ranges.isOpen() && ranges.lostGeneration() >= metadata.getLostGeneration(shard)) {
                openedGenerations.put(shard, ranges.lostGeneration());
                checkShardsOpen(metadata);
            }
        });
    }
}
