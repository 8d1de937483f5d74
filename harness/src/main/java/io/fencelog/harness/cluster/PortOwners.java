package io.fencelog.harness.cluster;

import io.fencelog.server.config.Endpoints;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.status.StatusClient;
import io.fencelog.server.status.StatusReport;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Tells a local cluster's nodes from those of its copy or original, which differ only in their data directories. */
final class PortOwners {
    /** Covers the time for which an exiting process still holds its ports. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private PortOwners() {}

    /** Throws {@link IllegalStateException} if the ports of {@code node} are in use, but not for its data directory. */
    static void checkOwner(String clusterId, NodeConfig node, BackgroundJvm process) {
        if (!Polling.pollCondition(
                () -> process.findProcess().isPresent() || !isListening(node.listen()) || isServingDataDirectory(node),
                TIMEOUT)) {
            throw new IllegalStateException(
                    "httpPort=%d is in use by another process; expected clusterId=%s with dataDirectory=%s; if the original or a copy of this cluster is running, stop it first"
                            .formatted(node.listen().httpPort(), clusterId, node.dataDirectory()));
        }
    }

    /** Returns whether {@code report} names the data directory of {@code node}. */
    static boolean hasDataDirectory(StatusReport report, NodeConfig node) {
        try {
            return report.dataDirectory() != null
                    && Files.isSameFile(Path.of(report.dataDirectory()), node.dataDirectory());
        } catch (IOException missingDirectory) {
            return false;
        }
    }

    /** Recognizes a node that {@code fencelog server} runs, which has no pid file. */
    private static boolean isServingDataDirectory(NodeConfig node) {
        List<StatusReport> reports = new StatusClient(node.tls(), TIMEOUT).fetchReachable(List.of(node.toNodeInfo()));
        return reports.stream().anyMatch(report -> hasDataDirectory(report, node));
    }

    private static boolean isListening(Endpoints endpoints) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(endpoints.host(), endpoints.httpPort()), (int) TIMEOUT.toMillis());
            return true;
        } catch (IOException e) {
            // The backlog of a paused process may be full.
            return e instanceof SocketTimeoutException;
        }
    }
}
