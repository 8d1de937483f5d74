package io.fencelog.examples;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A child JVM that by default has the test's JDK and class path. Closing it sends SIGKILL. */
final class JavaProcess implements AutoCloseable {
    private static final int TIMEOUT_SECONDS = 120;

    private final Process process;
    private final BufferedReader output;
    private final Path errorFile;

    JavaProcess(Path temporaryDirectory, String... arguments) throws IOException {
        this(
                Path.of(System.getProperty("java.home")),
                System.getProperty("java.class.path"),
                temporaryDirectory,
                List.of(arguments));
    }

    JavaProcess(Path javaHome, String classPath, Path temporaryDirectory, List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                javaHome.resolve("bin/java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Djava.io.tmpdir=" + temporaryDirectory,
                "-cp",
                classPath));
        command.addAll(arguments);
        errorFile = Files.createTempFile(temporaryDirectory, "stderr", ".txt");
        process = new ProcessBuilder(command).redirectError(errorFile.toFile()).start();
        output = process.inputReader(StandardCharsets.UTF_8);
        CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS).execute(process::destroyForcibly);
    }

    /** Returns the next line, and fails if the process has ended. */
    String readLine() throws IOException {
        String line = output.readLine();
        if (line == null) {
            throw new AssertionError("the process ended early: " + Files.readString(errorFile));
        }
        return line;
    }

    /** Returns the remaining lines, and fails unless the exit code is 0. */
    List<String> awaitSuccess() throws IOException, InterruptedException {
        List<String> lines = output.lines().toList();
        assertThat(process.waitFor()).as(Files.readString(errorFile)).isZero();
        return lines;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
