package io.fencelog.server.config;

import io.fencelog.api.Limits;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.transport.TlsFiles;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one node.
 *
 * @param advertised where clients and peers connect
 * @param listen where the node binds; differs from {@code advertised} behind a proxy or NAT
 * @param zone the failure domain above the machine; may be empty
 * @param machine the failure domain that several nodes can share; empty if that is the advertised host
 * @param probePort where probes and metrics are served without TLS, on the host of {@code listen}; 0 for nowhere
 */
public record NodeConfig(
        int id,
        Endpoints advertised,
        Endpoints listen,
        String zone,
        String machine,
        Path dataDirectory,
        @Nullable TlsFiles tls,
        int probePort) {
    public NodeConfig {
        Limits.checkRange("id", id, 1, Integer.MAX_VALUE);
        Limits.checkRange("probePort", probePort, 0, Limits.MAX_PORT);
        if (!zone.isEmpty()) {
            Limits.checkName("zone", zone);
        }
        if (!machine.isEmpty()) {
            Limits.checkName("machine", machine);
        }
    }

    /** Returns a node without a zone or TLS that listens on its advertised addresses. */
    public static NodeConfig of(int id, Endpoints advertised, Path dataDirectory) {
        return new NodeConfig(id, advertised, advertised, "", "", dataDirectory, null, 0);
    }

    public NodeConfig withListen(Endpoints listen) {
        return new NodeConfig(id, advertised, listen, zone, machine, dataDirectory, tls, probePort);
    }

    public NodeConfig withDomains(String zone, String machine) {
        return new NodeConfig(id, advertised, listen, zone, machine, dataDirectory, tls, probePort);
    }

    public NodeConfig withDataDirectory(Path dataDirectory) {
        return new NodeConfig(id, advertised, listen, zone, machine, dataDirectory, tls, probePort);
    }

    public NodeConfig withTls(@Nullable TlsFiles tls) {
        return new NodeConfig(id, advertised, listen, zone, machine, dataDirectory, tls, probePort);
    }

    public NodeConfig withProbePort(int probePort) {
        return new NodeConfig(id, advertised, listen, zone, machine, dataDirectory, tls, probePort);
    }

    /** Returns the control file that {@link ClusterConfig#faultInjection()} enables. */
    public Path getDiskDelayFile() {
        return dataDirectory.resolveSibling("disk-delay-millis");
    }

    /** Like {@link #getDiskDelayFile}, for a limit of the written bytes per second. */
    public Path getDiskBandwidthFile() {
        return dataDirectory.resolveSibling("disk-bytes-per-second");
    }

    public NodeInfo toNodeInfo() {
        return new NodeInfo(
                id,
                advertised.host(),
                advertised.clientPort(),
                advertised.httpPort(),
                advertised.peerPort(),
                zone,
                machine,
                false);
    }
}
