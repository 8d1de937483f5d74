package io.fencelog.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.testkit.EmbeddedCluster;
import java.io.File;
import java.lang.module.Configuration;
import java.lang.module.ModuleFinder;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the README's program on the packaged jars, behind Netty 4.1 and Agrona 2 and without the versions that fencelog
 * is built with. The property {@code fencelog.javaHomes} lists further JDKs to run it on.
 */
class ConflictingLibrariesIT {
    private static final String CLIENT_JARS = "fencelog-(api|protocol|client|ledger|ledger-client)";

    @TempDir
    Path directory;

    static Stream<Path> listJavaHomes() {
        return Stream.of((System.getProperty("java.home") + " " + System.getProperty("fencelog.javaHomes", ""))
                        .strip()
                        .split(" +", -1))
                .distinct()
                .map(Path::of);
    }

    @ParameterizedTest
    @MethodSource("listJavaHomes")
    void runsTheClientWithoutUnsafe(Path javaHome) throws Exception {
        ManualProgram program = ManualProgram.readPage("../README.md");
        try (EmbeddedCluster cluster =
                EmbeddedCluster.builder().nodes(1).stateMachine("ledger").start()) {
            String sourceFile =
                    new ManualProgram(program.code() + """
                    try (FencelogTransport transport = FencelogClient.builder().servers("localhost:7410").connectTransport()) {
                        new io.fencelog.client.admin.ClusterAdmin(transport).transferLeader(0, 1).join();
                    }
                    """).writeSource(directory, "\"" + cluster.getServer(1) + "\"");
            program.assertOutput(new JavaProcess(
                    javaHome,
                    selectClassPath(CLIENT_JARS),
                    directory,
                    List.of("--limit-modules=java.se,jdk.compiler,jdk.zipfs", sourceFile)));
        }
    }

    @ParameterizedTest
    @MethodSource("listJavaHomes")
    void runsTheEmbeddedClusterBesideTheClient(Path javaHome) throws Exception {
        ManualProgram program = new ManualProgram(
                "try (var cluster = io.fencelog.testkit.EmbeddedCluster.builder().nodes(1).stateMachine(\"ledger\").start()) {\n"
                        + ManualProgram.readPage("../README.md").code() + "}");
        String classPath = selectClassPath(CLIENT_JARS + "|fencelog-testkit-shaded|slf4j-api|jna");
        program.assertOutput(new JavaProcess(
                javaHome, classPath, directory, List.of(program.writeSource(directory, "cluster.getServers()"))));
    }

    @Test
    void resolvesAsNamedModules() {
        ModuleFinder finder = ModuleFinder.of(
                findJars(CLIENT_JARS + "|fencelog-testkit-shaded").toArray(Path[]::new));
        Configuration configuration = ModuleLayer.boot()
                .configuration()
                .resolve(finder, ModuleFinder.of(), List.of("io.fencelog.ledger.client"));
        assertThat(configuration.modules())
                .hasSize(6)
                .allMatch(module -> module.name().startsWith("io.fencelog."));
    }

    private static String selectClassPath(String artifactPattern) {
        assertThat(Path.of("target/conflicting-libraries")).isNotEmptyDirectory();
        return findJars(artifactPattern)
                .map(Path::toString)
                .collect(Collectors.joining(
                        File.pathSeparator, "target/conflicting-libraries/*" + File.pathSeparator, ""));
    }

    private static Stream<Path> findJars(String artifactPattern) {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(Path::of)
                .filter(path -> path.getFileName().toString().matches("(" + artifactPattern + ")-[0-9.]+\\.jar"));
    }
}
