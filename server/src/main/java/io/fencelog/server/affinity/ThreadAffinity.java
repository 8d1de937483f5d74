package io.fencelog.server.affinity;

import com.sun.jna.LastErrorException;
import com.sun.jna.Platform;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Confines each thread of this process, the JVM's own included, to a {@link ProcessorSet}. Otherwise Linux often wakes a
 * thread on a processor that is busy for milliseconds, while others are idle. See journal/tail-latency.md.
 */
public final class ThreadAffinity implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadAffinity.class);
    /** With fewer, a set can be saturated while another is idle. */
    private static final int MIN_PROCESSORS_PER_PROCESS = 4;

    private static final int SCAN_INTERVAL_SECONDS = 1;

    private final ScheduledExecutorService scanner =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("affinity", true));
    private Map<Integer, ProcessorSet> setsByThreadId = Map.of();
    private @Nullable BitSet allowed;

    private boolean stopped;

    ThreadAffinity() {}

    /**
     * Assigns present and future threads, if this is Linux with enough processors for the nodes and one client.
     *
     * @param nodeCount the nodes on this machine
     * @param selector receives the first 15 characters of a thread's name
     */
    public static ThreadAffinity start(int nodeCount, Function<String, ProcessorSet> selector) {
        ThreadAffinity affinity = new ThreadAffinity();
        if (Platform.isLinux()
                && !Boolean.getBoolean("fencelog.disableAffinity")
                && Runtime.getRuntime().availableProcessors()
                        >= MIN_PROCESSORS_PER_PROCESS * (Math.max(1, nodeCount) + 1)) {
            affinity.scanner.scheduleWithFixedDelay(
                    () -> affinity.scanThreads(selector), 0, SCAN_INTERVAL_SECONDS, TimeUnit.SECONDS);
        }
        return affinity;
    }

    /** Lets every thread use all processors again. */
    @Override
    public void close() {
        if (!scanner.isShutdown()) {
            CompletableFuture.runAsync(
                            () -> {
                                if (allowed != null) {
                                    scanThreads(name -> ProcessorSet.ALL);
                                }
                                stopped = true;
                            },
                            scanner)
                    .join();
            scanner.shutdown();
        }
    }

    /** Affinity only shortens waits, so a failure ends the scans and not the process. */
    void scanThreads(Function<String, ProcessorSet> selector) {
        if (stopped) {
            return;
        }
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            if (allowed == null) {
                allowed = AffinityMasks.readMask((int) ProcessHandle.current().pid());
            }
            Map<Integer, ProcessorSet> previous = setsByThreadId;
            setsByThreadId = new HashMap<>();
            for (Path thread : threads) {
                try {
                    int threadId = Integer.parseInt(thread.getFileName().toString());
                    ProcessorSet set =
                            selector.apply(Files.readString(thread.resolve("comm"), StandardCharsets.ISO_8859_1));
                    if (previous.get(threadId) != set) {
                        AffinityMasks.writeMask(threadId, set.selectFrom(allowed));
                    }
                    setsByThreadId.put(threadId, set);
                } catch (IOException | LastErrorException e) {
                    LOG.debug("skipping {}, which has ended or may not be moved", thread, e);
                }
            }
        } catch (IOException | LastErrorException | LinkageError e) {
            stopped = true;
            LOG.warn("cannot assign threads to processors: {}", e.toString());
        }
    }
}
