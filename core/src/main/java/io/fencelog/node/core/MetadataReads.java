package io.fencelog.node.core;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.codec.MetadataCodec;
import io.fencelog.replica.core.ReplicaHost;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the metadata linearizably for the shards of one node. The callers of one tick share a read. */
public final class MetadataReads {
    private final ReplicaHost host;
    private final List<Consumer<@Nullable ClusterMetadata>> waitingCallbacks = new ArrayList<>();
    private boolean isReading;

    public MetadataReads(ReplicaHost host) {
        this.host = host;
    }

    /** See {@link ReplicaHost#readMetadata}. A read in progress may precede a change, so {@code callback} waits for the next. */
    public void readMetadata(Consumer<@Nullable ClusterMetadata> callback) {
        waitingCallbacks.add(callback);
    }

    public void tick() {
        if (isReading || waitingCallbacks.isEmpty()) {
            return;
        }
        List<Consumer<@Nullable ClusterMetadata>> callbacks = List.copyOf(waitingCallbacks);
        waitingCallbacks.clear();
        isReading = true;
        host.callShard(ClusterMetadata.METADATA_SHARD, new Request.Query(new byte[0]), reply -> {
            isReading = false;
            // The value is empty until the metadata shard has applied InitializeCluster.
            ClusterMetadata metadata = reply instanceof Reply.Value value && value.bytes().length > 0
                    ? MetadataCodec.decode(value.bytes())
                    : null;
            callbacks.forEach(callback -> callback.accept(metadata));
        });
    }
}
