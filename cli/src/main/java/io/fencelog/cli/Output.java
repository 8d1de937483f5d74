package io.fencelog.cli;

import io.fencelog.server.http.JsonIntegers;
import picocli.CommandLine.Option;

/** The {@code --json} option, and the printing of a command's result. */
final class Output {
    private static final String WRITE_FAILURE = "cannot write to standard output";

    @Option(names = "--json", description = "Print the result as one JSON object.")
    boolean json;

    static void printProgress(String line) {
        System.err.println(line);
    }

    /** Throws if any write to standard output has failed, which {@link java.io.PrintStream} itself never does. */
    static void checkStandardOutput() {
        if (System.out.checkError()) {
            throw new IllegalStateException(WRITE_FAILURE + ", so the output is incomplete");
        }
    }

    /** Prints {@code value} as JSON, or else {@code text}. */
    void printResult(Object value, String text) {
        System.out.println(formatResult(value, text));
        checkStandardOutput();
    }

    /** Prints a request's outcome. The exit code must report that outcome, so a write error does not fail the command. */
    void printOutcome(Object value, String text) {
        System.out.println(formatResult(value, text));
        if (System.out.checkError()) {
            printProgress("error: " + WRITE_FAILURE + "; the outcome is: " + text);
        }
    }

    private String formatResult(Object value, String text) {
        return json ? JsonIntegers.MAPPER.writeValueAsString(value) : text;
    }
}
