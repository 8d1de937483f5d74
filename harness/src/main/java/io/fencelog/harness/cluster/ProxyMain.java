package io.fencelog.harness.cluster;

import io.fencelog.harness.proxy.FaultProxy;
import io.fencelog.harness.proxy.ProxyClient;
import io.fencelog.harness.proxy.ProxyRoute;
import io.fencelog.harness.proxy.ProxyTls;
import io.fencelog.server.security.NativeCryptography;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The entry point of a local cluster's fault proxy. */
public final class ProxyMain {
    static final List<String> JVM_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "-Dsun.misc.unsafe.memory.access=allow",
            "-Dio.netty.leakDetection.level=disabled",
            "-XX:+UseShenandoahGC",
            "-Xmx512m",
            "-XX:MaxDirectMemorySize=4g",
            "-XX:+PerfDisableSharedMem");

    private ProxyMain() {}

    /** Takes the proxy's directory and the cluster's directory. */
    public static void main(String[] arguments) {
        try {
            LocalCluster cluster = LocalCluster.open(Path.of(arguments[1]));
            ProxyClient control = cluster.getProxy();
            ProxyTls tls = null;
            if (cluster.findAdminTls() != null) {
                NativeCryptography.install();
                tls = new ProxyTls(LocalCluster.openAuthority(cluster.getDirectory()));
            }
            try (FaultProxy proxy = new FaultProxy(
                    control.clusterId(),
                    control.controlPort(),
                    tls,
                    () -> readRoutes(cluster),
                    () -> cluster.readLayout().createRules(cluster.getNodes()))) {
                proxy.serveControlPort();
            }
        } catch (IOException e) {
            System.err.println("error: " + e.getMessage());
            System.exit(1);
        }
    }

    private static List<ProxyRoute> readRoutes(LocalCluster cluster) {
        return cluster.readConfig().nodes().stream()
                .flatMap(node -> Stream.of(
                        new ProxyRoute(
                                node.id(),
                                node.advertised().clientPort(),
                                node.listen().clientPort()),
                        new ProxyRoute(
                                node.id(),
                                node.advertised().peerPort(),
                                node.listen().peerPort())))
                .toList();
    }
}
