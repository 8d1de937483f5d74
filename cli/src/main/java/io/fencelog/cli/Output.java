package io.fencelog.cli;

import io.fencelog.server.http.JsonIntegers;
import picocli.CommandLine.Option;

/** The {@code --json} option, and the printing of a command's result. */
final class Output {
    @Option(names = "--json", description = "Print the result as one JSON object.")
    boolean json;

    static void printProgress(String line) {
        System.err.println(line);
    }

    /** Prints {@code value} as JSON, or else {@code text}. */
    void printResult(Object value, String text) {
        System.out.println(json ? JsonIntegers.MAPPER.writeValueAsString(value) : text);
    }
}
