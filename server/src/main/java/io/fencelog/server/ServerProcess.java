package io.fencelog.server;

import com.sun.jna.LastErrorException;
import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.Health;
import io.fencelog.server.affinity.ProcessorSet;
import io.fencelog.server.affinity.ThreadAffinity;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.security.NativeCryptography;
import io.fencelog.storage.objects.StoreOpener;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/** Runs one node, or all nodes of a machine, as the owner of this process. */
public final class ServerProcess {
    /** Marks the line that a process writes before it halts. */
    public static final String FATAL_ERROR_MARKER = " FATAL error on thread ";

    /** Bounds a shutdown that waits for a hung disk. Stopping early loses nothing that was acknowledged. */
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 10;

    private ServerProcess() {}

    /**
     * Starts the nodes, each with an equal share of the heap and the processors, and blocks. SIGTERM and SIGINT stop them gracefully; a fatal
     * error of any halts the JVM with status 1.
     */
    public static void run(Path configFile, Function<ClusterConfig, List<NodeConfig>> nodeSelector, StoreOpener stores)
            throws IOException {
        // Loading the classes of the logging backend takes as long as parsing the configuration.
        CompletableFuture<Void> logging = CompletableFuture.runAsync(
                LoggerFactory::getILoggerFactory, task -> new Thread(task, "start-logging").start());
        ClusterConfig config = ConfigFile.load(configFile);
        List<NodeConfig> nodes = nodeSelector.apply(config);
        for (NodeConfig node : nodes) {
            FileSystemCheck.checkDataDirectory(config, node);
        }
        if (nodes.stream().anyMatch(node -> node.tls() != null)) {
            NativeCryptography.install();
        }
        logging.join();

        Thread.setDefaultUncaughtExceptionHandler((thread, cause) -> haltProcess(cause));
        List<FencelogServer> servers = startServers(config, nodes, stores);
        // Recovery has used every processor; from here on, latency matters more.
        int localNodeCount = (int) config.nodes().stream()
                .filter(other -> other.advertised()
                        .host()
                        .equals(nodes.get(0).advertised().host()))
                .count();
        ThreadAffinity affinity = ThreadAffinity.start(localNodeCount, ServerProcess::selectProcessors);
        servers.forEach(server -> server.allowPollingWhile(affinity::isLoopConfined));
        Thread heapPages = new Thread(() -> populateHeap(servers), "heap-pages");
        heapPages.setDaemon(true);
        heapPages.start();
        CompletableFuture<Void> stopped = new CompletableFuture<>();
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> {
                            CompletableFuture.allOf(servers.stream()
                                            .map(server -> CompletableFuture.runAsync(
                                                    server::close, task -> new Thread(task, "stop").start()))
                                            .toArray(CompletableFuture[]::new))
                                    .completeOnTimeout(null, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                                    .join();
                            stopped.complete(null);
                        },
                        "shutdown"));
        stopped.join();
    }

    /** Starts the nodes in parallel. A failure ends the process, and with it the others. */
    private static List<FencelogServer> startServers(ClusterConfig config, List<NodeConfig> nodes, StoreOpener stores)
            throws IOException {
        Runtime runtime = Runtime.getRuntime();
        ServerOptions options = new ServerOptions(
                runtime.maxMemory() / nodes.size(),
                Math.max(1, Math.round((float) runtime.availableProcessors() / nodes.size())),
                nodes.size(),
                ServerProcess::haltProcess,
                reply -> true,
                stores);
        return BackgroundThreads.awaitResult(Futures.collectResults(nodes.stream()
                .map(node -> BackgroundThreads.runStep(
                        () -> FencelogServer.start(config, node, options),
                        task -> new Thread(task, "start-" + node.id()).start()))
                .toList()));
    }

    /** Takes up to a processor second per GiB, so it waits until no election or catch-up needs the processors. */
    private static void populateHeap(List<FencelogServer> servers) {
        try {
            while (servers.stream()
                    .anyMatch(server -> server.getService().getStatus().health() != Health.NORMAL)) {
                TimeUnit.SECONDS.sleep(1);
            }
            HeapPages.populatePages(Runtime.getRuntime().totalMemory());
        } catch (IOException | InterruptedException | LastErrorException e) {
            LoggerFactory.getLogger(ServerProcess.class)
                    .info("the heap's pages are mapped at their first use: {}", e.toString());
        }
    }

    private static ProcessorSet selectProcessors(String threadName) {
        if (threadName.startsWith("loop-") || threadName.startsWith("io-") || threadName.startsWith("http-call-")) {
            return ProcessorSet.LOOP;
        }
        if (threadName.startsWith("apply-")) {
            return ProcessorSet.ALL;
        }
        return threadName.startsWith("wal-") ? ProcessorSet.WAL : ProcessorSet.BACKGROUND;
    }

    /** Writes to standard error, because the asynchronous log would lose the cause. Runs no shutdown hook. */
    private static void haltProcess(Throwable cause) {
        try {
            System.err.println(
                    Instant.now() + FATAL_ERROR_MARKER + Thread.currentThread().getName() + "; halting");
            cause.printStackTrace();
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}
