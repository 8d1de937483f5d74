package io.fencelog.cli;

import io.fencelog.harness.cluster.ClusterSpec;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.harness.cluster.NodeLayout;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.server.ClusterRestorer;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Endpoints;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        description = "Creates a cluster, or restarts an existing one, and returns when every shard serves.")
final class ClusterUpCommand implements Callable<Integer> {
    private static final int DEFAULT_REPLICAS = 5;
    private static final int DEFAULT_SHARDS = 40;

    @Mixin
    DirectoryOption directory = new DirectoryOption();

    @Mixin
    Output output = new Output();

    @Option(names = "--nodes", paramLabel = "N", description = "The number of processes; 5 by default.")
    @Nullable
    Integer nodes;

    @Option(names = "--shards", paramLabel = "N", description = "The number of shards; 40 by default.")
    @Nullable
    Integer shards;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "Replicas per shard; 5 by default, or fewer with fewer nodes.")
    @Nullable
    Integer replicas;

    @Option(names = "--state-machine", paramLabel = "NAME", description = "ledger (the default), log, or a class name.")
    @Nullable
    String stateMachine;

    @Option(names = "--state-machine-jar", paramLabel = "FILE", description = "The jar that contains the class.")
    @Nullable
    Path stateMachineJar;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            defaultValue = "${env:FENCELOG_BASE_PORT:-7400}",
            description = "Node N uses PORT + 10*N for clients, +1 for HTTP and +2 for peers.")
    int basePort;

    @Option(
            names = "--heap",
            paramLabel = "MIB",
            description = "Each node's heap; 0 sizes it for 12 million accounts. Later, edit DIR/jvm.options.")
    int heapMebibytes;

    @Option(
            names = "--proxy",
            description = "Route client and peer traffic through the fault proxy, which network faults need.")
    @Nullable
    Boolean proxied;

    @Option(
            names = "--machines",
            paramLabel = "M",
            description = "Labels the nodes with machine-1 to machine-M in turn.")
    @Nullable
    Integer machines;

    @Option(
            names = "--zones",
            paramLabel = "N",
            description = "Puts the nodes, or their machines, into zone-1 to zone-N in turn.")
    @Nullable
    Integer zones;

    @Option(
            names = "--zone-delay",
            paramLabel = "MILLIS",
            description = "Delays each direction between two zones, through the fault proxy. Clients are in zone-1.")
    @Nullable
    Integer zoneDelayMillis;

    @Option(names = "--tls", description = "Creates certificates in DIR/certs, and requires mutual TLS.")
    @Nullable
    Boolean tls;

    @Option(
            names = "--restore-from",
            paramLabel = StoreOptions.LABEL,
            description = "Creates the cluster from a backup, whose shards and state machine it takes.")
    @Nullable
    String backupDirectory;

    @Mixin
    StoreOptions stores = new StoreOptions();

    @Mixin
    BackupNumberOption selection = new BackupNumberOption();

    @Override
    public Integer call() throws IOException {
        if (backupDirectory == null && selection.number != null) {
            throw new UsageException("--backup requires --restore-from");
        }
        if (backupDirectory != null && LocalCluster.exists(directory.directory)) {
            throw new UsageException(
                    "--restore-from creates a cluster, but " + directory.directory + " has one; use another --dir");
        }
        LocalCluster cluster =
                LocalCluster.exists(directory.directory) ? directory.openLocalCluster() : createCluster();
        ClusterConfig config = cluster.readConfig();
        checkUnchanged("--nodes", nodes, config.nodes().size());
        checkUnchanged("--shards", shards, config.shards());
        checkUnchanged("--replicas", replicas, config.replicas());
        checkUnchanged("--state-machine", stateMachine, config.stateMachine());
        checkUnchanged("--proxy", proxied, cluster.hasProxy());
        checkUnchanged("--tls", tls, cluster.findAdminTls() != null);
        checkUnchanged("--machines", machines, cluster.readLayout().machineCount());
        checkUnchanged("--zones", zones, cluster.readLayout().zoneCount());
        checkUnchanged("--zone-delay", zoneDelayMillis, cluster.readLayout().delayMillis());
        cluster.startAll();
        Endpoints first = config.nodes().get(0).advertised();
        Map<String, Object> fields = new TreeMap<>(Map.of(
                "directory",
                cluster.getDirectory().toString(),
                "servers",
                cluster.getServers(),
                "shardCount",
                config.shards(),
                "nodes",
                cluster.getNodes()));
        if (backupDirectory != null) {
            fields.put("notice", KeysCommand.CLOSED_NOTICE);
        }
        output.printResult(
                fields,
                "%d nodes serve %d shards from %s%nServers:     %s%nStatus page: http://%s:%d/%nNext:        fencelog status --dir %s%s"
                        .formatted(
                                config.nodes().size(),
                                config.shards(),
                                cluster.getDirectory(),
                                cluster.getServers(),
                                first.host(),
                                first.httpPort(),
                                directory.directory,
                                backupDirectory == null ? "" : "\n" + KeysCommand.CLOSED_NOTICE));
        return ExitCodes.SUCCESS;
    }

    private LocalCluster createCluster() throws IOException {
        try {
            return backupDirectory == null
                    ? LocalCluster.create(directory.directory, createSpec(DEFAULT_SHARDS, LedgerStateMachine.NAME))
                    : restoreCluster(backupDirectory);
        } catch (IllegalArgumentException e) {
            throw new UsageException(e.getMessage());
        }
    }

    private LocalCluster restoreCluster(String location) throws IOException {
        try (ObjectStore store = stores.openStore(location)) {
            ClusterRestorer restorer = new ClusterRestorer(selection.readForRestore(store));
            ClusterMetadata original = restorer.getManifest().metadata();
            ClusterSpec spec = createSpec(original.shardCount(), original.stateMachine());
            return ProgressPrinter.runWithProgress(
                    restorer::describeProgress, () -> LocalCluster.create(directory.directory, spec, restorer));
        }
    }

    private ClusterSpec createSpec(int defaultShards, String defaultStateMachine) {
        int nodeCount = Objects.requireNonNullElse(nodes, DEFAULT_REPLICAS);
        NodeLayout layout = new NodeLayout(
                Objects.requireNonNullElse(machines, 0),
                Objects.requireNonNullElse(zones, 0),
                Objects.requireNonNullElse(zoneDelayMillis, 0));
        return new ClusterSpec(
                nodeCount,
                Objects.requireNonNullElse(shards, defaultShards),
                Objects.requireNonNullElse(replicas, Math.min(nodeCount, DEFAULT_REPLICAS)),
                Objects.requireNonNullElse(stateMachine, defaultStateMachine),
                stateMachineJar == null ? null : stateMachineJar.toAbsolutePath(),
                basePort,
                heapMebibytes,
                Objects.requireNonNullElse(proxied, layout.delayMillis() > 0),
                Objects.requireNonNullElse(tls, false),
                layout);
    }

    private void checkUnchanged(String option, @Nullable Object given, Object existing) {
        if (given != null && !given.equals(existing)) {
            throw new IllegalArgumentException(
                    "%s=%s, but the cluster in %s has %s; use another --dir for a new cluster"
                            .formatted(option, given, directory.directory, existing));
        }
    }
}
