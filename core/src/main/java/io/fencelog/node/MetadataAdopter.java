package io.fencelog.node;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Message;
import io.fencelog.replica.Replica;
import org.jspecify.annotations.Nullable;

/** Makes a newer version of the metadata this node's own, and creates the replicas that it places here. */
final class MetadataAdopter {
    private final NodeParts parts;

    MetadataAdopter(NodeParts parts) {
        this.parts = parts;
    }

    void adoptMetadata(@Nullable ClusterMetadata metadata) {
        if (metadata != null
                && metadata.version() > parts.metadataStore.getMetadata().version()
                && parts.enrollment.prepareAdoption(metadata)) {
            parts.metadataStore.setMetadata(metadata);
            applyMetadata();
            parts.clients.broadcast(new Message.Topology(metadata));
        }
    }

    void applyMetadata() {
        ClusterMetadata metadata = parts.metadataStore.getMetadata();
        parts.environment.metadataListener().accept(metadata);
        metadata.placement().forEach((shard, nodeIds) -> {
            if (nodeIds.contains(parts.nodeId) && parts.replicas.find(shard) == null) {
                parts.replicas.add(new Replica(
                        shard,
                        parts.environment.random().nextLong(),
                        parts.host,
                        parts.replicaContext,
                        parts.environment.storage().createShard(shard),
                        false));
            }
        });
        parts.replicas
                .getAll()
                .forEach(replica -> replica.observeGeneration(metadata.getLostGeneration(replica.getShard())));
    }
}
