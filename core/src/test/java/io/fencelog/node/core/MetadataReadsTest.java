package io.fencelog.node.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.core.ReplicaHost;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MetadataReadsTest {
    private final List<Consumer<Reply>> calls = new ArrayList<>();
    private final MetadataReads reads = new MetadataReads(createHost());

    @Test
    void uninitializedMetadataShardFailsOnlyTheCallersThatPrecededTheRead() {
        List<@Nullable ClusterMetadata> results = new ArrayList<>();
        reads.readMetadata(results::add);
        reads.tick();
        reads.readMetadata(results::add);
        reads.tick();

        calls.get(0).accept(new Reply.Value(new byte[0]));
        reads.tick();

        assertThat(results).hasSize(1).containsOnlyNulls();
        assertThat(calls).hasSize(2);
    }

    @SuppressWarnings("unchecked")
    private ReplicaHost createHost() {
        return (ReplicaHost) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicaHost.class},
                (proxy, method, arguments) -> calls.add((Consumer<Reply>) arguments[2]));
    }
}
