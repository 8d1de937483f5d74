package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The main scenarios, and the options and interruption of {@code fencelog chaos}. */
class ChaosIT extends ChaosFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {"ghost-write", "paused-leader", "lock-stall", "compaction-race", "random --seed 1 --duration 20"
            })
    void scenarioPassesAndDeletesItsCluster(String scenario) throws Exception {
        assertScenarioPasses(scenario);
    }

    @Test
    void interruptionEndsEveryProcessAndDeletesTheCluster() throws Exception {
        Process process = installation
                .createProcessBuilder("exec fencelog chaos paused-leader" + SMALL_OPTIONS)
                .redirectErrorStream(true)
                .start();
        List<ProcessHandle> children;
        try {
            assertThat(process.inputReader().lines().anyMatch(line -> line.startsWith("fault started: pause")))
                    .isTrue();
            children = process.children().toList();
        } finally {
            process.toHandle().destroy();
        }

        assertThat(process.waitFor(60, TimeUnit.SECONDS)).isTrue();
        // A zombie has no command, and may never be reaped in a container.
        assertThat(children)
                .hasSizeGreaterThan(5)
                .allMatch(child -> child.info().command().isEmpty());
        assertThat(clusterParent).isEmptyDirectory();
    }

    @Test
    void rejectsInvalidOptionsBeforeStartingACluster() throws Exception {
        assertThat(installation
                        .runCommand(2, "fencelog chaos ghost" + SMALL_OPTIONS)
                        .errorOutput())
                .contains("ghost-write");
        assertThat(installation
                        .runCommand(2, "fencelog chaos random --nodes 3" + SMALL_OPTIONS)
                        .errorOutput())
                .contains("nodes=3");
        assertThat(clusterParent).doesNotExist();
    }
}
