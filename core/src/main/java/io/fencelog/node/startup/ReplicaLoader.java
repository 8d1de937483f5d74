package io.fencelog.node.startup;

import io.fencelog.replica.Replica;
import io.fencelog.replica.ReplicaOwner;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.storage.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Recovers the stored replicas in parallel. It is the only class here that blocks, before the event loop starts. */
public final class ReplicaLoader {
    private ReplicaLoader() {}

    public static List<Replica> loadAll(
            ReplicaOwner owner, ReplicaContext context, Storage storage, Executor executor) {
        List<CompletableFuture<Replica>> replicas = new ArrayList<>();
        storage.getShards().forEach((shard, store) -> {
            long bootId = context.raft().random().nextLong();
            replicas.add(CompletableFuture.supplyAsync(
                    () -> new Replica(shard, bootId, owner, context, store, true), executor));
        });
        return replicas.stream().map(CompletableFuture::join).toList();
    }
}
