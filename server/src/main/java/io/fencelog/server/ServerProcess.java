package io.fencelog.server;

import com.sun.jna.LastErrorException;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/** Runs one node as the owner of this process. */
public final class ServerProcess {
    /** Marks the line that a process writes before it halts. */
    public static final String FATAL_ERROR_MARKER = " FATAL error on thread ";

    /** Bounds a shutdown that waits for a hung disk. Stopping early loses nothing that was acknowledged. */
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 10;

    private ServerProcess() {}

    /** Starts the node and blocks. SIGTERM and SIGINT stop it gracefully; a fatal error halts the JVM with status 1. */
    public static void run(Path configFile, Function<ClusterConfig, NodeConfig> nodeSelector, StoreOpener stores)
            throws IOException {
        // Loading the classes of the logging backend takes as long as parsing the configuration.
        CompletableFuture<Void> logging = CompletableFuture.runAsync(
                LoggerFactory::getILoggerFactory, task -> new Thread(task, "start-logging").start());
        ClusterConfig config = ConfigFile.load(configFile);
        NodeConfig node = nodeSelector.apply(config);
        FileSystemCheck.checkDataDirectory(config, node);
        if (node.tls() != null) {
            NativeCryptography.install();
        }
        logging.join();

        Thread.setDefaultUncaughtExceptionHandler((thread, cause) -> haltProcess(cause));
        ServerOptions options =
                new ServerOptions(Runtime.getRuntime().maxMemory(), ServerProcess::haltProcess, reply -> true, stores);
        FencelogServer server = FencelogServer.start(config, node, options);
        // Recovery has used every processor; from here on, latency matters more.
        int localNodeCount = (int) config.nodes().stream()
                .filter(other ->
                        other.advertised().host().equals(node.advertised().host()))
                .count();
        ThreadAffinity affinity = ThreadAffinity.start(localNodeCount, ServerProcess::selectProcessors);
        server.allowPollingWhile(affinity::isLoopConfined);
        Thread heapPages = new Thread(() -> populateHeap(server), "heap-pages");
        heapPages.setDaemon(true);
        heapPages.start();
        CompletableFuture<Void> stopped = new CompletableFuture<>();
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> {
                            CompletableFuture.runAsync(server::close, task -> new Thread(task, "stop").start())
                                    .completeOnTimeout(null, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                                    .join();
                            stopped.complete(null);
                        },
                        "shutdown"));
        stopped.join();
    }

    /** Takes up to a processor second per GiB, so it waits until no election or catch-up needs the processors. */
    private static void populateHeap(FencelogServer server) {
        try {
            while (server.getService().getStatus().health() != Health.NORMAL) {
                TimeUnit.SECONDS.sleep(1);
            }
            HeapPages.populatePages(Runtime.getRuntime().totalMemory());
        } catch (IOException | InterruptedException | LastErrorException e) {
            LoggerFactory.getLogger(ServerProcess.class)
                    .info("the heap's pages are mapped at their first use: {}", e.toString());
        }
    }

    private static ProcessorSet selectProcessors(String threadName) {
        if (threadName.startsWith("loop-") || threadName.startsWith("http-call-")) {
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
