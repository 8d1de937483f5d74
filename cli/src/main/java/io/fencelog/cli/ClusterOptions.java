package io.fencelog.cli;

import io.fencelog.client.ClientBuilder;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.transport.TlsFiles;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.security.NativeCryptography;
import io.fencelog.server.status.ExpectedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of every command that talks to a cluster. */
final class ClusterOptions extends DirectoryOption {
    @Option(
            names = "--servers",
            paramLabel = "HOST:PORT,...",
            description = "The client addresses of some nodes; overrides --dir.")
    private @Nullable String servers;

    @Option(
            names = "--instance-id",
            paramLabel = "ID",
            description = "Refuses every cluster with another instanceId in its status.")
    private @Nullable String instanceId;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command = CommandSpec.create();

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "10s",
            description = "The deadline of each call.")
    Duration timeout = Duration.ZERO;

    @Option(
            names = "--tls-ca",
            paramLabel = "FILE",
            defaultValue = "${env:FENCELOG_TLS_CA}",
            description = "The trusted CA certificates.")
    private @Nullable Path tlsCa;

    @Option(
            names = "--tls-cert",
            paramLabel = "FILE",
            defaultValue = "${env:FENCELOG_TLS_CERT}",
            description = "This client's certificate.")
    private @Nullable Path tlsCertificate;

    @Option(
            names = "--tls-key",
            paramLabel = "FILE",
            defaultValue = "${env:FENCELOG_TLS_KEY}",
            description = "The private key of --tls-cert.")
    private @Nullable Path tlsKey;

    private @Nullable LocalCluster checkedCluster;

    /** Returns the local cluster, or null if {@code --servers} is given. */
    @Nullable
    LocalCluster findLocalCluster() throws IOException {
        return findRemoteServers() == null ? openLocalCluster() : null;
    }

    /** A copy of a local cluster has the ports and the identity of its original, which would execute the command. */
    @Override
    LocalCluster openLocalCluster() throws IOException {
        if (checkedCluster == null) {
            LocalCluster cluster = super.openLocalCluster();
            cluster.checkPortOwners();
            checkedCluster = cluster;
        }
        return checkedCluster;
    }

    /** Returns {@code --instance-id} as status shows it, or null. */
    @Nullable
    String findInstanceId() {
        return instanceId == null ? null : HexFormat.of().toHexDigits(ClusterIdentity.parseInstanceId(instanceId));
    }

    String getServers() throws IOException {
        String remoteServers = findRemoteServers();
        return remoteServers == null ? openLocalCluster().getServers() : remoteServers;
    }

    /** An explicit {@code --dir} overrides FENCELOG_SERVERS, so a command for a local cluster never reaches another. */
    @Nullable
    String findRemoteServers() {
        return servers != null || isGiven("--dir") ? servers : System.getenv("FENCELOG_SERVERS");
    }

    /** A local cluster's own settings override FENCELOG_TLS_*, which belong to FENCELOG_SERVERS, but not explicit options. */
    @Nullable
    TlsFiles getTls() throws IOException {
        LocalCluster local = findLocalCluster();
        TlsFiles tls = local == null
                        || Stream.of("--tls-ca", "--tls-cert", "--tls-key").anyMatch(this::isGiven)
                ? getTlsOptions()
                : local.findAdminTls();
        if (tls != null) {
            NativeCryptography.install();
        }
        return tls;
    }

    private boolean isGiven(String option) {
        return command.commandLine().getParseResult().hasMatchedOption(option);
    }

    private @Nullable TlsFiles getTlsOptions() {
        if (tlsCa != null && tlsCertificate != null && tlsKey != null) {
            return new TlsFiles(tlsCa, tlsCertificate, tlsKey);
        }
        if (tlsCa != null || tlsCertificate != null || tlsKey != null) {
            throw new UsageException("--tls-ca, --tls-cert and --tls-key must be given together");
        }
        return null;
    }

    ClientBuilder createBuilder() throws IOException {
        LocalCluster local = findLocalCluster();
        ClientBuilder builder =
                local == null ? FencelogClient.builder().servers(getServers()) : local.createClientBuilder();
        builder.deadline(timeout);
        if (instanceId != null) {
            builder.instanceId(instanceId);
        }
        TlsFiles tls = getTls();
        return tls == null ? builder : builder.tls(tls.ca(), tls.certificate(), tls.key());
    }

    FencelogTransport connectTransport() throws IOException {
        return createBuilder().connectTransport();
    }

    record Members(ExpectedCluster expectedCluster, List<NodeInfo> nodes) {}

    Members findMembers() throws IOException {
        LocalCluster local = findLocalCluster();
        if (local != null) {
            ClusterConfig config = local.readConfig();
            return new Members(
                    new ExpectedCluster(config.clusterId(), findInstanceId()),
                    config.nodes().stream().map(NodeConfig::toNodeInfo).toList());
        }
        try (FencelogTransport transport = connectTransport()) {
            return new Members(
                    new ExpectedCluster(transport.getMetadata().clusterId(), findInstanceId()),
                    transport.getMetadata().nodes());
        }
    }
}
