package io.fencelog.harness.bench.context;

import io.fencelog.client.ClientBuilder;
import io.fencelog.client.FencelogClient;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.transport.TlsFiles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster under load.
 *
 * @param servers comma-separated {@code HOST:PORT} addresses
 * @param localCluster null for a remote cluster, on which bench can neither inject faults nor measure processes
 */
public record BenchTarget(
        String servers, @Nullable TlsFiles tls, @Nullable LocalCluster localCluster) {
    public static BenchTarget of(LocalCluster cluster) {
        return new BenchTarget(cluster.getServers(), null, cluster);
    }

    /** Returns this target at the addresses of {@code nodes}, which may have replaced all of the original ones. */
    public BenchTarget withNodes(List<NodeInfo> nodes) {
        return new BenchTarget(LocalCluster.formatServers(nodes), tls, localCluster);
    }

    public ClientBuilder createClientBuilder() {
        ClientBuilder builder =
                localCluster == null ? FencelogClient.builder().servers(servers) : localCluster.createClientBuilder();
        return tls == null ? builder : builder.tls(tls.ca(), tls.certificate(), tls.key());
    }

    public LocalCluster requireLocalCluster() {
        if (localCluster == null) {
            throw new IllegalArgumentException(
                    "a workload with faults needs a local cluster; use --dir, not --servers");
        }
        return localCluster;
    }
}
