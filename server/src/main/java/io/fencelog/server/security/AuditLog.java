package io.fencelog.server.security;

import io.fencelog.api.internal.text.Texts;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file in which a node records each administrative action, durably, before it executes it. Thread-safe. */
public final class AuditLog {
    public static final String FILE_NAME = "audit.log";
    /** Holds disk space for the log, because the actions that free a full disk must be recorded too. */
    private static final String RESERVE_FILE_NAME = "audit.reserve";

    private static final Logger LOG = LoggerFactory.getLogger("io.fencelog.audit");
    private static final LimitedLogger DENIAL_LOG = new LimitedLogger(LOG::warn);
    private static final int MAX_ACTION_LENGTH = 1024;
    private static final int RESERVE_BYTES = 64 << 10;
    private static final int MAX_QUEUED_ACTIONS = 16_384;
    /** A later action is not executed: its caller may have given up and made other changes since. */
    private static final int TIMEOUT_MILLIS = 4000;

    private final Path file;
    private final Path reserveFile;
    private final Executor writer;
    private final BlockingQueue<PendingLine> queue = new LinkedBlockingQueue<>(MAX_QUEUED_ACTIONS);

    /** {@code writer} runs one task at a time, and may block. */
    public AuditLog(Path dataDirectory, Executor writer) {
        file = dataDirectory.resolve(FILE_NAME);
        reserveFile = dataDirectory.resolve(RESERVE_FILE_NAME);
        this.writer = writer;
    }

    /** Records a command that is about to change the directory of a stopped node. Blocks. */
    public static void recordOfflineAction(Path dataDirectory, String action) throws IOException {
        new AuditLog(dataDirectory, Runnable::run)
                .appendLines(formatLine(
                        "administrative action offline: user=" + System.getProperty("user.name") + " " + action));
    }

    /** Logs a refused attempt. It stays out of the file, so that a caller without rights cannot fill the disk. */
    public static void logDenial(Caller caller, int shard, String action) {
        DENIAL_LOG.logLine(describeAttempt("denied", caller, shard, action));
    }

    /** Returns a future that completes once the action is fsynced. If it fails, the action must not be executed. */
    public CompletableFuture<Void> recordAction(Caller caller, int shard, String action) {
        PendingLine line =
                new PendingLine(describeAttempt("authorized", caller, shard, action), new CompletableFuture<>());
        if (!queue.offer(line)) {
            return CompletableFuture.failedFuture(
                    new IOException(MAX_QUEUED_ACTIONS + " actions are waiting for " + file));
        }
        writer.execute(this::writeQueuedLines);
        return line.recorded().orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void writeQueuedLines() {
        List<PendingLine> lines = new ArrayList<>();
        queue.drainTo(lines);
        lines.removeIf(line -> line.recorded().isDone());
        if (lines.isEmpty()) {
            return;
        }
        try {
            appendLines(lines.stream().map(line -> formatLine(line.text())).collect(Collectors.joining()));
            for (PendingLine line : lines) {
                line.recorded().complete(null);
                LOG.info("{}", line.text());
            }
        } catch (IOException e) {
            lines.forEach(line -> line.recorded().completeExceptionally(e));
        }
    }

    private void appendLines(String lines) throws IOException {
        byte[] bytes = lines.getBytes(StandardCharsets.UTF_8);
        try {
            appendDurably(bytes);
        } catch (IOException e) {
            if (!Files.deleteIfExists(reserveFile)) {
                throw e;
            }
            try {
                appendDurably(bytes);
            } finally {
                fillReserve();
            }
        }
    }

    /** Opens the file each time, so that renaming it rotates the log. */
    private void appendDurably(byte[] bytes) throws IOException {
        try (FileChannel channel = openForAppend(file)) {
            long previousSize = channel.size();
            try {
                Channels.newOutputStream(channel).write(bytes);
                channel.force(false);
            } catch (IOException e) {
                channel.truncate(previousSize);
                throw e;
            }
            if (previousSize == 0) {
                try (FileChannel directory =
                        FileChannel.open(file.toAbsolutePath().resolveSibling(""))) {
                    directory.force(true);
                }
            }
        }
    }

    /** Allocates what it can of the reserve. Blocks. The data directory must exist and be locked. */
    public void fillReserve() {
        try (FileChannel channel = openForAppend(reserveFile)) {
            Channels.newOutputStream(channel).write(new byte[(int) Math.max(0, RESERVE_BYTES - channel.size())]);
        } catch (IOException e) {
            LOG.warn("cannot allocate all of {}: {}", reserveFile, e.toString());
        }
    }

    private static FileChannel openForAppend(Path path) throws IOException {
        return FileChannel.open(
                path,
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    private static String describeAttempt(String decision, Caller caller, int shard, String action) {
        return "administrative action %s: identity=%s role=%s shard=%d %s"
                .formatted(
                        decision,
                        caller.identity(),
                        caller.role(),
                        shard,
                        Texts.replaceControlCharacters(
                                action.substring(0, Math.min(action.length(), MAX_ACTION_LENGTH))));
    }

    private static String formatLine(String text) {
        return Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + Texts.replaceControlCharacters(text) + "\n";
    }

    private record PendingLine(String text, CompletableFuture<Void> recorded) {}
}
