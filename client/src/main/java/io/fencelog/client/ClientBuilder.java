package io.fencelog.client;

import io.fencelog.api.Limits;
import io.fencelog.api.RequestId;
import io.fencelog.api.Routing;
import io.fencelog.api.TimeoutPolicy;
import io.fencelog.client.core.ClientEpoch;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.client.core.Replies;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.transport.HostResolver;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.protocol.transport.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Configures a {@link FencelogClient} or a {@link FencelogTransport}. Invalid values throw {@link IllegalArgumentException}. */
public final class ClientBuilder {
    private static final long DEFAULT_MAX_BUFFERED_BYTES = 256L << 20;
    private static final int MAX_IO_THREADS = 64;

    private List<ServerAddress> servers = List.of();
    private String clusterId = "";
    private long instanceId;
    private @Nullable String clientId;
    private boolean sessionsOnDemand;
    private int ioThreadCount = 1;
    private long requestTimeoutMillis = ClientOptions.DEFAULT.requestTimeoutMillis();
    private long deadlineMillis = ClientOptions.DEFAULT.deadlineMillis();
    private TimeoutPolicy timeoutPolicy = ClientOptions.DEFAULT.timeoutPolicy();
    private Routing routing = ClientOptions.DEFAULT.routing();
    private @Nullable TlsFiles tlsFiles;
    private @Nullable Executor callbackExecutor;
    private @Nullable Consumer<RequestId> sampledSendListener;
    private HostResolver resolver = HostResolver.SYSTEM;
    private long maxBufferedBytes =
            Math.min(DEFAULT_MAX_BUFFERED_BYTES, Runtime.getRuntime().maxMemory() / 4);

    ClientBuilder() {}

    /** Sets the {@code HOST:PORT} of one or more nodes, which name the others. An argument may be a comma-separated list. */
    public ClientBuilder servers(String... addresses) {
        List<ServerAddress> parsed = new ArrayList<>();
        for (String address : String.join(",", addresses).split(",", -1)) {
            parsed.add(ServerAddress.parse(address));
        }
        servers = List.copyOf(parsed);
        return this;
    }

    /** Refuses servers of any other cluster. By default, connecting fails if the servers belong to two clusters. */
    public ClientBuilder clusterId(String clusterId) {
        Limits.checkName("clusterId", clusterId);
        this.clusterId = clusterId;
        return this;
    }

    /** Refuses servers of any other cluster, even one with the same name. Status shows the ID, as 16 hexadecimal digits. */
    public ClientBuilder instanceId(String instanceId) {
        this.instanceId = ClusterIdentity.parseInstanceId(instanceId);
        return this;
    }

    /** Sets the client ID. Only one process can use an ID at a time: connecting fences the previous one. */
    public ClientBuilder clientId(String clientId) {
        Limits.checkName("clientId", clientId);
        this.clientId = clientId;
        return this;
    }

    /**
     * Makes a client with a new client ID open a session only on the shards that it uses. A short-lived
     * process then leaves far less permanent state. It is off by default, because the first use of each shard takes one
     * more commit and needs the ID's home shard. See journal/state-limit.md.
     */
    public ClientBuilder sessionsOnDemand(boolean onDemand) {
        sessionsOnDemand = onDemand;
        return this;
    }

    /**
     * Sets the number of I/O threads of {@link #connectTransport}; 1 by default. The transport's own calls are divided among them by shard,
     * and each client belongs to one. Every thread adds a connection to each node and makes the frames smaller, so add one only when
     * the others are busy, from about 100,000 calls per second and thread. See journal/client-threads.md.
     */
    public ClientBuilder ioThreads(int threadCount) {
        Limits.checkRange("ioThreads", threadCount, 1, MAX_IO_THREADS);
        ioThreadCount = threadCount;
        return this;
    }

    /** Sets how long one attempt waits for its reply; 2 s by default. A failed node is detected much sooner. */
    public ClientBuilder requestTimeout(Duration timeout) {
        requestTimeoutMillis = timeout.toMillis();
        return this;
    }

    /** Sets how long a call is retried; 10 s by default. An append is unknown one request timeout later. */
    public ClientBuilder deadline(Duration deadline) {
        deadlineMillis = deadline.toMillis();
        return this;
    }

    /** Sets what follows the request timeout of an append; {@link TimeoutPolicy#RETRY} by default. */
    public ClientBuilder onTimeout(TimeoutPolicy policy) {
        timeoutPolicy = Objects.requireNonNull(policy, "policy");
        return this;
    }

    /** Sets the choice of node; {@link Routing#LEADER} by default. */
    public ClientBuilder routing(Routing routing) {
        this.routing = Objects.requireNonNull(routing, "routing");
        return this;
    }

    /** Enables mutual TLS with PEM files. They are read again every second, and for each new connection. */
    public ClientBuilder tls(Path caFile, Path certificateFile, Path keyFile) {
        tlsFiles = new TlsFiles(caFile, certificateFile, keyFile);
        return this;
    }

    /**
     * Sets where futures complete and subscription listeners run; a pool owned by the transport by default. {@code
     * Runnable::run} selects the I/O thread, which saves a hand-off; callbacks must then never block.
     */
    public ClientBuilder callbackExecutor(Executor executor) {
        callbackExecutor = executor;
        return this;
    }

    /**
     * For measuring how long appends wait in the client: {@code listener} runs whenever a record of one append in 16 is transmitted. It
     * runs on the I/O thread, and must neither block nor throw.
     */
    public ClientBuilder sampledSendListener(Consumer<RequestId> listener) {
        sampledSendListener = listener;
        return this;
    }

    /**
     * Limits the memory of a transport's unsettled appends, each counted as its key, its payload and 256 bytes, and about 550
     * more with an idempotency key. The
     * default is 256 MiB, or a quarter of the heap if that is less.
     */
    public ClientBuilder maxBufferedBytes(long byteCount) {
        Limits.checkRange("maxBufferedBytes", byteCount, AppendBudget.RECORD_OVERHEAD_BYTES, Long.MAX_VALUE);
        maxBufferedBytes = byteCount;
        return this;
    }

    /**
     * Blocks until the client has a new epoch, which is open on every reachable shard.
     *
     * @throws io.fencelog.api.FencelogException if no server accepts the connection, the epoch is not granted before the deadline, or the thread is interrupted
     */
    public FencelogClient connect() {
        String id = clientId;
        if (id == null) {
            throw new IllegalArgumentException("clientId is not set; connectTransport() connects without one");
        }
        IoLoops loops = startLoops(1);
        IoLoop loop = loops.getFirstLoop();
        CompletableFuture<ClientEpoch> epoch = new CompletableFuture<>();
        loop.submit(core -> core.connectClient(
                id,
                sessionsOnDemand,
                epoch::complete,
                failure -> epoch.completeExceptionally(Replies.toException(failure))));
        return new FencelogClient(loops, loop, loop.awaitConnection(epoch), true);
    }

    /**
     * Blocks until one server has answered. The transport has no client ID; any number of clients can share it.
     *
     * @throws io.fencelog.api.FencelogException if no server accepts the connection
     */
    public FencelogTransport connectTransport() {
        return new FencelogTransport(startLoops(ioThreadCount), sessionsOnDemand);
    }

    ClientBuilder resolver(HostResolver resolver) {
        this.resolver = resolver;
        return this;
    }

    private IoLoops startLoops(int threadCount) {
        if (servers.isEmpty()) {
            throw new IllegalArgumentException("servers is not set; expected at least one HOST:PORT");
        }
        ClientOptions options = new ClientOptions(requestTimeoutMillis, deadlineMillis, timeoutPolicy, routing);
        try {
            TlsContexts tls = tlsFiles == null ? null : TlsContexts.load(tlsFiles);
            return IoLoops.start(
                    new TransportConfig(
                            servers,
                            clusterId,
                            instanceId,
                            options,
                            tls,
                            callbackExecutor,
                            sampledSendListener,
                            maxBufferedBytes,
                            resolver),
                    threadCount);
        } catch (IOException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }
}
