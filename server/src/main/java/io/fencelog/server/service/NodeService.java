package io.fencelog.server.service;

import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.security.Caller;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node as seen from other threads. No method blocks, and all of them work during start-up recovery. */
public interface NodeService {
    /**
     * Submits a request under the same authorization and limits as a socket client's.
     *
     * @param callback called once, usually on the node's event loop, so it must neither block nor throw
     */
    void call(int shard, Request request, Caller caller, Consumer<Reply> callback);

    /** Returns the last published status without waiting for the event loop. */
    ServerStatus getStatus();

    /** Starts a disk write on an idle node, so that a later status shows whether the disk hangs. */
    void probeDisk();

    ClusterConfig getConfig();

    NodeConfig getNodeConfig();

    /** Returns null if the node runs without TLS. */
    @Nullable
    TlsContexts getTls();
}
