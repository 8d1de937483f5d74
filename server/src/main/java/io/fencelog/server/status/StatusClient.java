package io.fencelog.server.status;

import io.fencelog.api.internal.Futures;
import io.fencelog.node.membership.NodeObservation;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.protocol.transport.TlsFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Sends requests to one node's HTTP port, with no retry through another node. Thread-safe. */
public final class StatusClient {
    /** The request that starts a disk probe. */
    public static final String PROBE_PATH = "/v1/status?probeDisk=1";

    // Plain HTTP uses no Netty class: the first one starts the logging system, which takes a quarter of `fencelog
    // status`.
    private static final Executor EXECUTOR = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "status-client");
        thread.setDaemon(true);
        return thread;
    });

    private final @Nullable SSLSocketFactory socketFactory;
    private final int timeoutMillis;

    /** {@code timeout} applies to connecting and to each read. */
    public StatusClient(@Nullable TlsFiles tls, Duration timeout) {
        socketFactory = tls == null ? null : createSocketFactory(tls);
        timeoutMillis = Math.toIntExact(timeout.toMillis());
    }

    /** Builds the decoder of reports in the background. Its classes take longer to load than the nodes to answer. */
    public static void preloadDecoder() {
        EXECUTOR.execute(() -> StatusReport.createReader());
    }

    public int getTimeoutMillis() {
        return timeoutMillis;
    }

    /** Returns a node's status. The future fails with {@link UncheckedIOException} if the node does not answer. */
    public CompletableFuture<StatusReport> fetchStatus(NodeInfo node) {
        return fetchBody(node, "/v1/status")
                .thenApply(body -> StatusReport.createReader().readValue(body));
    }

    /** Queries all nodes at once, and returns the status of those that answered. Throws {@link IllegalStateException} if they belong to two clusters. */
    public List<StatusReport> fetchReachable(List<NodeInfo> nodes) {
        List<StatusReport> reports = nodes.stream()
                .map(node -> fetchStatus(node)
                        .handle((report, failure) ->
                                Optional.ofNullable(report).filter(answer -> answer.node() == node.id())))
                .toList()
                .stream()
                .flatMap(report -> report.join().stream())
                .toList();
        reports.stream()
                .max(Comparator.comparing(report -> report.instanceId() != null))
                .ifPresent(first -> reports.forEach(report -> checkSameCluster(first, report)));
        return reports;
    }

    /** Makes each node that answers write to its disk, and waits until its status would show a hang. */
    public void probeDisks(List<NodeInfo> nodes) throws InterruptedException {
        Futures.collectResults(
                        nodes.stream().map(node -> fetchBody(node, PROBE_PATH)).toList())
                .exceptionally(failure -> List.of())
                .join();
        Thread.sleep(NodeObservation.PROBE_MILLIS);
    }

    /** Returns the body of a successful response. The future fails for an error status too. */
    public CompletableFuture<byte[]> fetchBody(NodeInfo node, String path) {
        return CompletableFuture.supplyAsync(() -> readBody(createUri(node, path)), EXECUTOR);
    }

    /** Blocks, and throws with the node's reason unless it answers with success. */
    public void postJson(NodeInfo node, String path, Object body) throws IOException {
        HttpURLConnection connection = openConnection(createUri(node, path));
        connection.setDoOutput(true);
        connection.setRequestProperty("Content-Type", "application/json");
        try (OutputStream output = connection.getOutputStream()) {
            output.write(JsonMapper.shared().writeValueAsBytes(body));
        }
        if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
            try (InputStream error = connection.getErrorStream()) {
                throw new IOException("node " + node.id() + " refused POST " + path + ": "
                        + (error == null
                                ? connection.getResponseMessage()
                                : new String(error.readAllBytes(), StandardCharsets.UTF_8)));
            }
        }
        connection.getInputStream().close();
    }

    private URI createUri(NodeInfo node, String path) {
        String host = node.host().contains(":") && !node.host().startsWith("[") ? "[" + node.host() + "]" : node.host();
        return URI.create((socketFactory == null ? "http://" : "https://") + host + ":" + node.httpPort() + path);
    }

    private static void checkSameCluster(StatusReport first, StatusReport second) {
        if (second.isFromOtherCluster(first.clusterId(), first.instanceId())) {
            String format = "node %d has clusterId=%s, instanceId=%s";
            throw new IllegalStateException("the nodes belong to two clusters: "
                    + format.formatted(first.node(), first.clusterId(), first.instanceId()) + ", but "
                    + format.formatted(second.node(), second.clusterId(), second.instanceId()));
        }
    }

    private HttpURLConnection openConnection(URI uri) throws IOException {
        HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        if (connection instanceof HttpsURLConnection secureConnection) {
            secureConnection.setSSLSocketFactory(socketFactory);
        }
        connection.setConnectTimeout(timeoutMillis);
        connection.setReadTimeout(timeoutMillis);
        connection.setInstanceFollowRedirects(false);
        return connection;
    }

    private byte[] readBody(URI uri) {
        try (InputStream body = openConnection(uri).getInputStream()) {
            return body.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException("GET " + uri + " failed: " + e.getMessage(), e);
        }
    }

    private static SSLSocketFactory createSocketFactory(TlsFiles tls) {
        try {
            return TlsContexts.load(tls).getSocketFactory();
        } catch (IOException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }
}
