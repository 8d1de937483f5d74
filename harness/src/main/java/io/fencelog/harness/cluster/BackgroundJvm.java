package io.fencelog.harness.cluster;

import io.fencelog.server.ServerProcess;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A JVM that outlives its starter. Any process finds it again through the {@code pid} file in its directory. */
public final class BackgroundJvm {
    private static final Duration PROCESS_TIMEOUT = Duration.ofSeconds(60);
    private static final int LOG_TAIL_LINES = 5;
    private static final List<String> CRASH_MARKERS = List.of(
            ServerProcess.FATAL_ERROR_MARKER,
            "Terminating due to java.lang.OutOfMemoryError",
            "# A fatal error has been detected",
            "# There is insufficient memory");

    private final Path directory;

    /** {@code directory} is a real path, because the process is recognized by it. */
    public BackgroundJvm(Path directory) {
        this.directory = directory;
    }

    /** Runs {@code mainClass} on this process's class path, with the directory and then {@code arguments} as arguments. */
    public void start(List<String> jvmOptions, Class<?> mainClass, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(JvmOptions.getJavaCommand());
        // Set by bin/fencelog. The archive is valid because the child has the same JVM and class path.
        Optional.ofNullable(System.getProperty("fencelog.classArchive"))
                .ifPresent(archive -> command.add("-XX:SharedArchiveFile=" + archive));
        command.addAll(JvmOptions.selectUsable(jvmOptions));
        command.addAll(List.of(mainClass.getName(), directory.toString()));
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
        // The JDK reports only the first page of a command line, which a class path would fill.
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        try {
            Files.createDirectories(directory);
            Process process = builder.start();
            Files.writeString(directory.resolve("pid"), process.pid() + "\n");
            // The kernel publishes the arguments at the end of exec, and until then the process would count as exited.
            Polling.waitUntil(
                    PROCESS_TIMEOUT,
                    () -> "process " + process.pid() + " to start",
                    () -> !process.isAlive() || findProcess().isPresent());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start a process in " + directory + ": " + e, e);
        }
    }

    /** Returns the live process. The arguments are compared, so a stale file never selects an unrelated process. */
    public Optional<ProcessHandle> findProcess() {
        try {
            return ProcessHandle.of(Long.parseLong(
                            Files.readString(directory.resolve("pid")).strip()))
                    .filter(process -> List.of(process.info().arguments().orElse(new String[0]))
                            .contains(directory.toString()));
        } catch (IOException | NumberFormatException e) {
            return Optional.empty();
        }
    }

    /** Sends SIGKILL, and waits until the process has ended. */
    public void kill() {
        findProcess().ifPresent(process -> {
            process.destroyForcibly();
            awaitExit(process);
        });
    }

    /** Sends SIGTERM, and waits until the process has ended. */
    public void stop() {
        findProcess().ifPresent(process -> {
            sendSignal("CONT");
            process.destroy();
            awaitExit(process);
        });
    }

    /** Sends a signal such as STOP or CONT, if the process runs. */
    public void sendSignal(String signal) {
        findProcess().ifPresent(process -> runTool("kill", "-" + signal, Long.toString(process.pid())));
    }

    /** Throws {@link IllegalStateException} with the end of the log unless the process runs. */
    public void checkRunning() {
        if (findProcess().isPresent()) {
            return;
        }
        try {
            List<String> lines = Files.readAllLines(getLogFile());
            throw new IllegalStateException(directory.getFileName() + " has exited; " + getLogFile() + " ends with:\n"
                    + String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size())));
        } catch (IOException e) {
            throw new UncheckedIOException(directory.getFileName() + " is not running: " + e, e);
        }
    }

    /** Returns the number of log lines in which the server or its JVM announced a crash. */
    public long countCrashes() {
        if (Files.notExists(getLogFile())) {
            return 0;
        }
        // A kill can cut a line within a UTF-8 sequence.
        try (Stream<String> lines = Files.lines(getLogFile(), StandardCharsets.ISO_8859_1)) {
            return lines.filter(line -> CRASH_MARKERS.stream().anyMatch(line::contains))
                    .count();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + getLogFile() + ": " + e, e);
        }
    }

    Path getLogFile() {
        return directory.resolve("server.log");
    }

    /** A zombie with no thread left has released its ports and locks. In a container it may never be reaped. */
    private static void awaitExit(ProcessHandle process) {
        Polling.waitUntil(
                PROCESS_TIMEOUT,
                () -> "process " + process.pid() + " to exit",
                () -> !process.isAlive()
                        || runTool("ps", "-o", "stat=", "-p", Long.toString(process.pid()))
                                .matches("Z[^l]*"));
    }

    private static String runTool(String... command) {
        try (InputStream output = new ProcessBuilder(command).start().getInputStream()) {
            return new String(output.readAllBytes(), StandardCharsets.UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot run " + command[0] + ": " + e.getMessage(), e);
        }
    }
}
