package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Runs a program from the PATH. */
public final class ExternalProgram {
    private static final int TIMEOUT_SECONDS = 120;

    /** Marks tests that need more than a JDK. {@code .ci/run} installs their programs and enables them. */
    @Retention(RetentionPolicy.RUNTIME)
    @EnabledIfSystemProperty(named = "fencelog.externalPrograms", matches = "true")
    public @interface Required {}

    private ExternalProgram() {}

    /** Returns standard output and standard error, and fails unless the exit code is 0. */
    static String runCommand(Path temporaryDirectory, String input, List<String> command)
            throws IOException, InterruptedException {
        Path inputFile = Files.writeString(temporaryDirectory.resolve("input"), input);
        Path outputFile = temporaryDirectory.resolve("output");
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectInput(inputFile.toFile())
                .redirectOutput(outputFile.toFile())
                .redirectErrorStream(true);
        Process process = builder.start();
        try {
            assertThat(process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS))
                    .as("%s ended", command)
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }
        String output = Files.readString(outputFile);
        assertThat(process.exitValue())
                .as("exit code of %s, which printed: %s", command, output)
                .isZero();
        return output;
    }
}
