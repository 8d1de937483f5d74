package io.fencelog.harness.cluster;

import io.fencelog.api.internal.Futures;
import io.fencelog.client.ClientBuilder;
import io.fencelog.client.FencelogClient;
import io.fencelog.harness.proxy.ProxyClient;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.transport.TlsFiles;
import io.fencelog.server.ClusterInitializer;
import io.fencelog.server.ClusterRestorer;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.recovery.OnlineRecovery;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CallerRole;
import io.fencelog.server.security.CertificateAuthority;
import io.fencelog.server.status.StatusClient;
import io.fencelog.server.status.StatusReport;
import io.fencelog.testkit.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * A cluster in one directory, with one background process per node. All state is in the directory, so any process can
 * control the cluster: {@code cluster.yaml}, {@code jvm.options}, {@code certs}, {@code layout.json}, and {@code node-N} with data, pid and server.log.
 */
public final class LocalCluster {
    public static final String CONFIG_FILE = "cluster.yaml";
    private static final String LOCK_FILE = "cluster.lock";
    private static final String JVM_OPTIONS_FILE = "jvm.options";
    private static final Duration MOVE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final String CERTIFICATE_DIRECTORY = "certs";
    private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(3650);
    private static final Caller ADMIN = new Caller("admin", CallerRole.ADMIN);

    /** One shutdown hook restarts the killed nodes while another destroys their cluster. No process may start in between. */
    private static final ReadWriteLock DESTRUCTION_LOCK = new ReentrantReadWriteLock();

    private final Path directory;

    private LocalCluster(Path directory) throws IOException {
        this.directory = directory.toRealPath();
    }

    public static boolean exists(Path directory) {
        return Files.exists(directory.resolve(CONFIG_FILE));
    }

    /** Formats a new cluster without starting it. */
    public static LocalCluster create(Path directory, ClusterSpec spec) throws IOException {
        return create(directory, spec, null);
    }

    /** With a {@code restorer}, the new cluster continues from its backup. */
    public static LocalCluster create(Path directory, ClusterSpec spec, @Nullable ClusterRestorer restorer)
            throws IOException {
        ClusterConfig config = spec.createConfig(directory.toAbsolutePath());
        List<Integer> nodeIds = config.nodes().stream().map(NodeConfig::id).toList();
        if (restorer == null) {
            ClusterInitializer.initialize(config, nodeIds);
        } else {
            restorer.restoreNodes(config, nodeIds);
        }
        if (spec.tls()) {
            CertificateAuthority.create(directory.resolve(CERTIFICATE_DIRECTORY), "fencelog-ca", CERTIFICATE_VALIDITY)
                    .issueCertificate(ADMIN, List.of(), CERTIFICATE_VALIDITY);
            List<NodeConfig> nodes = new ArrayList<>();
            for (NodeConfig node : config.nodes()) {
                nodes.add(addCertificate(directory.toAbsolutePath(), node));
            }
            config = config.withNodes(nodes);
        }
        Files.write(
                directory.resolve(JVM_OPTIONS_FILE),
                spec.createJvmOptions(Runtime.getRuntime().availableProcessors()));
        spec.layout().write(directory);
        ConfigFile.save(config, directory.toAbsolutePath().resolve(CONFIG_FILE));
        return new LocalCluster(directory);
    }

    public static LocalCluster open(Path directory) throws IOException {
        if (!exists(directory)) {
            throw new IOException(
                    "no cluster in " + directory + "; run `fencelog cluster up`, or pass --dir or --servers");
        }
        return new LocalCluster(directory);
    }

    public Path getDirectory() {
        return directory;
    }

    public ClusterConfig readConfig() {
        try {
            return ConfigFile.load(directory.resolve(CONFIG_FILE));
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    public NodeLayout readLayout() {
        return NodeLayout.read(directory);
    }

    public List<NodeInfo> getNodes() {
        return readConfig().nodes().stream().map(NodeConfig::toNodeInfo).toList();
    }

    /** Returns the client addresses of all nodes, separated by commas. */
    public String getServers() {
        return formatServers(getNodes());
    }

    /** Returns the client addresses of {@code nodes}, separated by commas. */
    public static String formatServers(List<NodeInfo> nodes) {
        return nodes.stream().map(node -> node.host() + ":" + node.clientPort()).collect(Collectors.joining(","));
    }

    /** Returns the certificate of the identity {@code admin}, or null if the cluster has no TLS. */
    public @Nullable TlsFiles findAdminTls() {
        return readConfig().nodes().get(0).tls() == null
                ? null
                : openAuthority(directory).getFiles(ADMIN.identity());
    }

    /** Returns a builder whose clients refuse another cluster that uses the same ports. */
    public ClientBuilder createClientBuilder() {
        return FencelogClient.builder()
                .servers(getServers())
                .clusterId(readConfig().clusterId());
    }

    /** Returns the process of a node, which can be killed, stopped and signalled. */
    public BackgroundJvm getProcess(int nodeId) {
        return new BackgroundJvm(directory.resolve("node-" + nodeId));
    }

    /** Throws {@link IllegalStateException} if another cluster, such as a copy of this one, holds the ports of a node. */
    public void checkPortOwners() {
        ClusterConfig config = readConfig();
        config.nodes().forEach(node -> PortOwners.checkOwner(config.clusterId(), node, getProcess(node.id())));
    }

    public boolean hasProxy() {
        NodeConfig first = readConfig().nodes().get(0);
        return first.advertised().peerPort() != first.listen().peerPort();
    }

    /** Returns the control of the fault proxy, for a cluster that {@link #hasProxy has one}. */
    public ProxyClient getProxy() {
        ClusterConfig config = readConfig();
        return new ProxyClient(config.clusterId(), getBasePort(config));
    }

    /** Starts the nodes that are not running, and returns when every shard serves. After a failure it stops them again. */
    public void startAll() {
        checkPortOwners();
        boolean proxyStarted = startProxy();
        List<NodeInfo> nodes = getNodes();
        List<NodeInfo> startedNodes =
                nodes.stream().filter(node -> launchNode(node.id())).toList();
        try {
            nodes.forEach(node -> awaitHttpSuccess(node, "/readyz", this::checkTrustedMajorities));
        } catch (IllegalStateException e) {
            startedNodes.forEach(node -> getProcess(node.id()).kill());
            if (proxyStarted) {
                getProxyProcess().kill();
            }
            throw e;
        }
    }

    /** Starts a node unless it runs, and returns when it answers status. */
    public void startNode(int nodeId) {
        startNodes(List.of(readConfig().getNode(nodeId).toNodeInfo()));
    }

    /** Like {@link #startNode}, in parallel. */
    public void startNodes(List<NodeInfo> nodes) {
        DESTRUCTION_LOCK.readLock().lock();
        try {
            checkPortOwners();
            startProxy();
            nodes.forEach(node -> launchNode(node.id()));
        } finally {
            DESTRUCTION_LOCK.readLock().unlock();
        }
        nodes.forEach(node -> awaitHttpSuccess(node, "/v1/status", client -> {}));
    }

    public void stopAll() {
        List<CompletableFuture<Void>> stops = getNodes().stream()
                .map(node -> CompletableFuture.runAsync(getProcess(node.id())::stop, task -> new Thread(task).start()))
                .toList();
        stops.forEach(Futures::await);
        getProxyProcess().kill();
    }

    /** Deletes the data of a node that is not running. */
    public void wipeNode(int nodeId) throws IOException {
        FileUtils.deleteDirectory(readConfig().getNode(nodeId).dataDirectory().toFile());
    }

    /** Delays each disk write and sync of a node; 0 ends the delay. */
    public void setDiskDelay(int nodeId, int delayMillis) throws IOException {
        Files.writeString(readConfig().getNode(nodeId).getDiskDelayFile(), Integer.toString(delayMillis));
    }

    /** Excludes other processes from changing the configuration file until the result is closed. */
    public Closeable lockConfig() throws IOException {
        FileChannel channel =
                FileChannel.open(directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }

    /** Returns the configuration of a listed node, or else the one that the layout gives a new node with this ID. */
    public NodeConfig planNode(int nodeId) {
        ClusterConfig config = readConfig();
        return config.nodes().stream()
                .filter(node -> node.id() == nodeId)
                .findFirst()
                .orElseGet(
                        () -> ClusterSpec.createNode(directory, getBasePort(config), nodeId, hasProxy(), readLayout()));
    }

    public NodeInfo configureNode(int nodeId) throws IOException {
        return configureNode(planNode(nodeId));
    }

    /** Adds a node to the configuration file unless it is listed. It neither starts the node nor changes the metadata. */
    public NodeInfo configureNode(NodeConfig node) throws IOException {
        ClusterConfig config = readConfig();
        if (config.nodes().stream().noneMatch(other -> other.id() == node.id())) {
            List<NodeConfig> nodes = new ArrayList<>(config.nodes());
            nodes.add(findAdminTls() == null ? node : addCertificate(directory, node));
            ConfigFile.save(config.withNodes(nodes), directory.resolve(CONFIG_FILE));
        }
        return node.toNodeInfo();
    }

    /** Stops a node that has left the cluster, and removes it from the configuration file. Its directory stays. */
    public void unconfigureNode(int nodeId) throws IOException {
        getProcess(nodeId).stop();
        ClusterConfig config = readConfig();
        ConfigFile.save(
                config.withNodes(config.nodes().stream()
                        .filter(node -> node.id() != nodeId)
                        .toList()),
                directory.resolve(CONFIG_FILE));
    }

    /** Kills every process and deletes the whole directory. For temporary clusters. */
    public void destroy() throws IOException {
        DESTRUCTION_LOCK.writeLock().lock();
        try {
            // Without this file, no other thread can launch a node.
            Files.deleteIfExists(directory.resolve(JVM_OPTIONS_FILE));
            getNodes().forEach(node -> getProcess(node.id()).kill());
            getProxyProcess().kill();
            FileUtils.deleteDirectory(directory.toFile());
        } finally {
            DESTRUCTION_LOCK.writeLock().unlock();
        }
    }

    static CertificateAuthority openAuthority(Path directory) {
        return new CertificateAuthority(directory.resolve(CERTIFICATE_DIRECTORY));
    }

    private static NodeConfig addCertificate(Path directory, NodeConfig node) throws IOException {
        Caller holder = new Caller("node-" + node.id(), CallerRole.NODE);
        return node.withTls(openAuthority(directory)
                .issueCertificate(holder, List.of(node.advertised().host()), CERTIFICATE_VALIDITY));
    }

    private static int getBasePort(ClusterConfig config) {
        NodeConfig first = config.nodes().get(0);
        return first.listen().clientPort() - ClusterSpec.PORTS_PER_NODE * first.id();
    }

    private BackgroundJvm getProxyProcess() {
        return new BackgroundJvm(directory.resolve("proxy"));
    }

    /** Makes the proxy, if there is one, listen for every configured node. Returns whether its process was launched. */
    private boolean startProxy() {
        if (!hasProxy()) {
            return false;
        }
        BackgroundJvm process = getProxyProcess();
        if (process.findProcess().isPresent()) {
            getProxy().bindRoutes();
            return false;
        }
        process.start(ProxyMain.JVM_OPTIONS, ProxyMain.class, List.of(directory.toString()));
        try {
            Polling.waitUntil(START_TIMEOUT, () -> "the fault proxy; see its server.log", () -> {
                process.checkRunning();
                try {
                    getProxy().bindRoutes();
                    return true;
                } catch (UncheckedIOException e) {
                    return false;
                }
            });
        } catch (IllegalStateException e) {
            process.kill();
            throw e;
        }
        return true;
    }

    /** Returns false if the node runs already. */
    private boolean launchNode(int nodeId) {
        BackgroundJvm process = getProcess(nodeId);
        if (process.findProcess().isPresent()) {
            return false;
        }
        process.start(
                readJvmOptions(),
                NodeMain.class,
                List.of(directory.resolve(CONFIG_FILE).toString(), Integer.toString(nodeId)));
        return true;
    }

    private List<String> readJvmOptions() {
        try (InputStream defaults = LocalCluster.class.getResourceAsStream("/server-jvm.options")) {
            String options = String.join(
                    "\n",
                    new String(defaults.readAllBytes(), StandardCharsets.UTF_8),
                    Files.readString(directory.resolve(JVM_OPTIONS_FILE)),
                    System.getenv().getOrDefault("FENCELOG_NODE_JAVA_OPTS", "").replace(' ', '\n'));
            return options.replace("\uFEFF", "")
                    .lines()
                    .map(String::strip)
                    .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the JVM options: " + e, e);
        }
    }

    /** A copy on other ports never becomes ready, and its status says why. A moved node soon learns its new ports. */
    private static void checkRegisteredPort(StatusClient client, NodeInfo node, StatusReport status) {
        Predicate<StatusReport> isRegisteredElsewhere = report -> report.nodes().stream()
                .anyMatch(other -> other.id() == node.id() && other.peerPort() != node.peerPort());
        if (isRegisteredElsewhere.test(status)
                && !Polling.pollCondition(
                        () -> client.fetchReachable(List.of(node)).stream().noneMatch(isRegisteredElsewhere),
                        MOVE_TIMEOUT)) {
            throw new IllegalStateException("node " + node.id() + " cannot serve: "
                    + Futures.await(client.fetchStatus(node)).problems().stream()
                            .limit(2)
                            .collect(Collectors.joining("; ")));
        }
    }

    /** Ends a wait that only an operator could end otherwise. */
    private void checkTrustedMajorities(StatusClient client) {
        List<NodeInfo> nodes = getNodes();
        List<StatusReport> reports = client.fetchReachable(nodes);
        if (reports.size() == nodes.size()
                && reports.stream()
                        .allMatch(report -> !report.lacksReplicas()
                                && report.streamReplicas().allMatch(replica -> replica.leader() == NodeInfo.NO_NODE))) {
            Set<Integer> shards = OnlineRecovery.createPlanner(reports).findShardsWithoutTrustedMajority();
            if (!shards.isEmpty()) {
                throw new IllegalStateException(
                        "shards " + shards
                                + " have no trusted majority; if the data directories were copied or restored, see `fencelog confirm-copy`, and otherwise `fencelog unsafe-recover`");
            }
        }
    }

    private void awaitHttpSuccess(NodeInfo node, String path, Consumer<StatusClient> check) {
        ClusterConfig config = readConfig();
        StatusClient client = new StatusClient(config.getNode(node.id()).tls(), Duration.ofSeconds(5));
        Polling.waitUntil(START_TIMEOUT, () -> path + " of node " + node.id() + "; see its server.log", () -> {
            getProcess(node.id()).checkRunning();
            // Another cluster may have taken the port meanwhile, and answer before this node has failed to bind it.
            Optional<StatusReport> status = client.fetchReachable(List.of(node)).stream()
                    .filter(report -> report.clusterId().equals(config.clusterId()))
                    .filter(report -> report.dataDirectory() == null
                            || PortOwners.hasDataDirectory(report, config.getNode(node.id())))
                    .findFirst();
            status.ifPresent(report -> checkRegisteredPort(client, node, report));
            check.accept(client);
            return status.isPresent()
                    && client.fetchBody(node, path)
                            .handle((body, failure) -> failure == null)
                            .join();
        });
    }
}
