package io.fencelog.server.http;

import io.fencelog.api.Sharding;
import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * The epochs of a client ID. A recovery of its home shard may have discarded grants whose sessions continue on other shards.
 *
 * @param grantedEpoch the last epoch that the home shard knows
 * @param latestEpoch the highest epoch of the home shard and of the other shards that answered
 */
record ClientEpochs(long grantedEpoch, long latestEpoch) {
    /** An opening that also waits for a pending shard still ends before the usual client timeout of 2 s. */
    private static final long SHARD_TIMEOUT_MILLIS = 500;

    /** Returns whether this node knows of a recovery of the home shard after the grant of {@code epoch}. */
    static boolean mayHaveLostGrants(Gateway gateway, String clientId, long epoch) {
        return Generation.of(epoch) < gateway.getLocalMetadata().getLostGeneration(getHomeShard(gateway, clientId));
    }

    static CompletableFuture<ClientEpochs> readEpochs(Gateway gateway, String clientId) {
        int homeShard = getHomeShard(gateway, clientId);
        return fetchEpoch(gateway, homeShard, clientId).thenCompose(grantedEpoch -> {
            if (!mayHaveLostGrants(gateway, clientId, grantedEpoch)) {
                return CompletableFuture.completedFuture(new ClientEpochs(grantedEpoch, grantedEpoch));
            }
            ClusterMetadata metadata = gateway.getLocalMetadata();
            return Futures.collectShards(
                            metadata.shardCount(),
                            shard -> metadata.getLostGeneration(shard) < metadata.getLostGeneration(homeShard)
                                    ? fetchEpochOrZero(gateway, shard, clientId)
                                    : CompletableFuture.completedFuture(grantedEpoch))
                    .thenApply(epochs -> new ClientEpochs(grantedEpoch, Collections.max(epochs)));
        });
    }

    private static int getHomeShard(Gateway gateway, String clientId) {
        return Sharding.getHomeShard(clientId, gateway.getShardCount());
    }

    private static CompletableFuture<Long> fetchEpoch(Gateway gateway, int shard, String clientId) {
        return gateway.call(shard, new Request.GetEpoch(clientId), Reply.Epoch.class)
                .thenApply(Reply.Epoch::epoch);
    }

    /** An opening needs only the home shard, so another shard's failure or silence must not end it. */
    private static CompletableFuture<Long> fetchEpochOrZero(Gateway gateway, int shard, String clientId) {
        CompletableFuture<Long> epoch = fetchEpoch(gateway, shard, clientId).exceptionally(failure -> 0L);
        Future<?> timeout =
                gateway.getEventLoop().schedule(() -> epoch.complete(0L), SHARD_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        return epoch.whenComplete((unused, failure) -> timeout.cancel(false));
    }
}
