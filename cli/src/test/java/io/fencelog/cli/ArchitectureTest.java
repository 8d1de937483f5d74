package io.fencelog.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;

/** Enforces the layers, and that replication code cannot deadlock because it has no lock and never waits. */
class ArchitectureTest {
    /** A layer depends only on layers after it. */
    private static final List<String> LAYERS = List.of(
            "cli",
            "harness",
            "s3",
            "checker",
            "testkit",
            "server",
            "backup",
            "node",
            "replica",
            "storage",
            "raft",
            "ledger",
            "client",
            "protocol",
            "api");

    private static final String[] DETERMINISTIC_PACKAGES =
            getPackages(List.of("raft", "replica", "node", "backup", "client.core"));
    private static final String[] LOCK_FREE_PACKAGES =
            getPackages(List.of("raft", "replica", "node", "storage", "server.net", "protocol", "client.core", "api"));
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("/shaded/"))
            .importPackages("io.fencelog");

    @Test
    void dependenciesPointDownTheLayers() {
        for (int index = 1; index < LAYERS.size(); index++) {
            forbidDependencies(LAYERS.get(index), LAYERS.subList(0, index));
        }
    }

    @Test
    void packagesFormNoCycle() {
        slices().matching("io.fencelog.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void replicaHidesConsensusStateFromNode() {
        noClasses()
                .that()
                .resideInAPackage("io.fencelog.node..")
                .should()
                .accessClassesThat()
                .haveNameMatching("io\\.fencelog\\.raft\\.(Raft|RaftLog|Leader)")
                .check(CLASSES);
    }

    @Test
    void checkerSharesNoCodeWithTheSystem() {
        forbidDependencies("checker", LAYERS.subList(LAYERS.indexOf("testkit"), LAYERS.size()));
    }

    @Test
    void deterministicCodeHasNoThreadsFilesOrSockets() {
        noClasses()
                .that()
                .resideInAnyPackage(DETERMINISTIC_PACKAGES)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(
                        "java\\.lang\\.Thread|java\\.(net|nio\\.file|nio\\.channels)\\..*|java\\.io\\.File.*|io\\.netty\\..*")
                .check(CLASSES);
    }

    @Test
    void deterministicCodeNeitherBlocksNorReadsAClock() {
        Pattern forbidden =
                Pattern.compile("java\\.lang\\.System\\.(nanoTime|currentTimeMillis)|java\\.lang\\.Object\\.wait"
                        + "|java\\.util\\.concurrent\\.\\w+\\.(join|get|await|take|put|acquire|sleep)"
                        + "|io\\.fencelog\\.api\\.internal\\.Futures\\.await");
        DescribedPredicate<JavaMethodCall> isForbidden = DescribedPredicate.describe(
                "blocks or reads a clock",
                call -> forbidden
                        .matcher(call.getTargetOwner().getName() + "." + call.getName())
                        .matches());
        // ReplicaLoader runs before the event loop starts.
        noClasses()
                .that()
                .resideInAnyPackage(DETERMINISTIC_PACKAGES)
                .and()
                .doNotHaveSimpleName("ReplicaLoader")
                .should()
                .callMethodWhere(isForbidden)
                .check(CLASSES);
    }

    @Test
    void replicationCodeUsesNoLockClass() {
        noClasses()
                .that()
                .resideInAnyPackage(LOCK_FREE_PACKAGES)
                .should()
                .dependOnClassesThat()
                .haveNameMatching("java\\.util\\.concurrent\\.(locks\\..*|Semaphore|\\w*Blocking\\w*)")
                .check(CLASSES);
    }

    /** ArchUnit does not see synchronized blocks, so this reads the bytecode. */
    @Test
    void replicationCodeHasNoMonitor() {
        assertThat(hasMonitor(StringBuffer.class.getName())).isTrue();
        List<String> classNames = CLASSES.that(JavaClass.Predicates.resideInAnyPackage(LOCK_FREE_PACKAGES)).stream()
                .map(JavaClass::getName)
                .toList();
        assertThat(classNames).contains("io.fencelog.raft.Leader").noneMatch(ArchitectureTest::hasMonitor);
    }

    private static boolean hasMonitor(String className) {
        StringWriter bytecode = new StringWriter();
        PrintWriter output = new PrintWriter(bytecode);
        String location = ClassLoader.getSystemResource(className.replace('.', '/') + ".class")
                .toString();
        assertThat(ToolProvider.findFirst("javap").orElseThrow().run(output, output, "-p", "-c", location))
                .isZero();
        return bytecode.toString().contains("monitorenter")
                || bytecode.toString().contains(" synchronized ");
    }

    private static void forbidDependencies(String layer, List<String> forbiddenLayers) {
        noClasses()
                .that()
                .resideInAnyPackage(getPackages(List.of(layer)))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(getPackages(forbiddenLayers))
                .check(CLASSES);
    }

    private static String[] getPackages(List<String> layers) {
        return layers.stream().map(layer -> "io.fencelog." + layer + "..").toArray(String[]::new);
    }
}
