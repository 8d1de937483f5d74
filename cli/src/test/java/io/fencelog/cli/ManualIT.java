package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.harness.cluster.ClusterSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the commands of the manual from the server archive, and compares their output with the page. A test resource continues each page with further checks. */
class ManualIT {
    private static final Pattern EXAMPLE =
            Pattern.compile("^\\$ ([^\\n]+)\\n(.*?)^(?=\\$ |```)", Pattern.MULTILINE | Pattern.DOTALL);

    @Test
    void commandsPrintWhatTheManualShows(@TempDir Path temporaryDirectory) throws Exception {
        try (Installation installation = new Installation(temporaryDirectory)) {
            installation.runCommand("share-classes");
            // With -Xshare:on, the JVM fails unless it can map the class archive.
            assertThat(installation
                            .runCommand("FENCELOG_JAVA_OPTS='-Xshare:on -Xlog:class+load' fencelog --version")
                            .output())
                    .contains("io.fencelog.cli.Main source: shared objects file");
            runExamples(installation, "cli.md");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup.md", "recovery.md"})
    void disasterDrillPrintsWhatTheManualShows(String page, @TempDir Path temporaryDirectory) throws Exception {
        try (Installation installation = new Installation(temporaryDirectory)) {
            runExamples(installation, page);
        }
    }

    private static void runExamples(Installation installation, String page) throws Exception {
        String manual = Files.readString(Path.of("../docs", page))
                + Files.readString(Path.of("src/test/resources/manual", page));
        List<MatchResult> examples = EXAMPLE.matcher(manual).results().toList();
        assertThat(examples)
                .isNotEmpty()
                .hasSameSizeAs(
                        manual.lines().filter(line -> line.startsWith("$ ")).toList());
        for (MatchResult example : examples) {
            String command =
                    example.group(1).replace("--base-port 7500", "--base-port " + ClusterSpec.reserveBasePort(1));
            assertThat(installation.runCommand(command).output()).as(command).matches(toPattern(example.group(2)));
        }
    }

    private static Pattern toPattern(String expectedOutput) {
        return Pattern.compile(
                Stream.of(expectedOutput.split("\\.{3,}", -1))
                        .map(Pattern::quote)
                        .collect(Collectors.joining(".*")),
                Pattern.DOTALL);
    }
}
