package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.function.IntSupplier;

/** Runs {@code fencelog} in the test's JVM. */
final class CommandRunner {
    private CommandRunner() {}

    /** Returns the standard output of {@code command}, without its progress messages. */
    static String captureOutput(int expectedExitCode, String command) {
        return captureOutput(expectedExitCode, command, () -> Main.execute(command.split(" ", -1)));
    }

    static String captureOutput(int expectedExitCode, String command, IntSupplier action) {
        PrintStream standardOutput = System.out;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        System.setOut(new PrintStream(output, true, StandardCharsets.UTF_8));
        try {
            assertThat(action.getAsInt()).as("%s: %s", command, output).isEqualTo(expectedExitCode);
        } finally {
            System.setOut(standardOutput);
        }
        return output.toString(StandardCharsets.UTF_8);
    }
}
