package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The JVM options with which {@code fencelog server} starts. */
class LauncherIT {
    private static Installation installation;

    @BeforeAll
    static void unpackArchive(@TempDir Path directory) throws Exception {
        installation = new Installation(directory);
    }

    @ParameterizedTest
    @CsvSource({
        "-XX:+UnlockExperimentalVMOptions -XX:MaxRAM=8g, -XX:MaxHeapSize=1258291200",
        "-XX:MaxRAM=500m, -XX:MaxHeapSize=314572800",
        "-XX:MaxRAM=8g -XX:MaxRAMPercentage=25, -XX:MaxHeapSize=2147483648",
        "-Xmx256m, -XX:InitialHeapSize=268435456",
        "-XX:+UseG1GC -XX:ActiveProcessorCount=1, -XX:+UseG1GC",
        "-XX:FreqInlineSize=325, -XX:FreqInlineSize=325"
    })
    void prefersTheUsersOptions(String userOptions, String expectedFlag) throws Exception {
        for (String variable : List.of("FENCELOG_JAVA_OPTS", "JAVA_TOOL_OPTIONS")) {
            assertThat(printFlags(variable + "='" + userOptions + "'")).contains(expectedFlag);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Shenandoah", "ShenandoahPacing"})
    void startsOnAJvmWithout(String feature) throws Exception {
        Path java = Files.createDirectories(installation.getDirectory().resolve(feature + "/bin"))
                .resolve("java");
        Files.writeString(
                java,
                "#!/usr/bin/env bash\n[[ $* != *%s* ]] && exec '%s/bin/java' \"$@\"\n"
                        .formatted(feature, System.getProperty("java.home")));
        assertThat(java.toFile().setExecutable(true)).isTrue();

        assertThat(printFlags("JAVA_HOME=$PWD/" + feature))
                .contains("-XX:+ExitOnOutOfMemoryError")
                .doesNotContain(feature);
    }

    private static String printFlags(String variable) throws Exception {
        return installation
                .runCommand(
                        variable
                                + " JDK_JAVA_OPTIONS='-XX:+PrintCommandLineFlags -XX:-AlwaysPreTouch -XX:-UseTransparentHugePages' fencelog server --help")
                .output();
    }
}
