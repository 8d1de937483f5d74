package io.fencelog.client;

import io.fencelog.api.RequestId;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.protocol.transport.HostResolver;
import io.fencelog.protocol.transport.TlsContexts;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The validated settings of one transport. A null {@code callbackExecutor} selects the transport's own pool, and an empty {@code clusterId} accepts any cluster, as does an {@code instanceId} of 0. */
record TransportConfig(
        List<ServerAddress> servers,
        String clusterId,
        long instanceId,
        ClientOptions options,
        @Nullable TlsContexts tls,
        @Nullable Executor callbackExecutor,
        @Nullable Consumer<RequestId> sampledSendListener,
        long maxBufferedBytes,
        HostResolver resolver) {

    /** Returns a copy that accepts only the given cluster. */
    TransportConfig withCluster(String foundClusterId, long foundInstanceId) {
        return new TransportConfig(
                servers,
                foundClusterId,
                foundInstanceId,
                options,
                tls,
                callbackExecutor,
                sampledSendListener,
                maxBufferedBytes,
                resolver);
    }
}
