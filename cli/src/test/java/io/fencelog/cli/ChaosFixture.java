package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs small versions of the fault scenarios on real processes. */
abstract class ChaosFixture {
    static final String SMALL_OPTIONS = " --scale 0.005 --shards 2 --temp-dir clusters";

    Installation installation;
    Path clusterParent;

    @BeforeEach
    void unpackArchive(@TempDir Path directory) throws Exception {
        installation = new Installation(directory);
        clusterParent = directory.resolve("clusters");
    }

    final void assertScenarioPasses(String scenario) throws Exception {
        JsonNode result = installation
                .runCommand("fencelog chaos " + scenario + SMALL_OPTIONS + " --json")
                .parseJson();

        assertThat(result.required("passed").asBoolean()).isTrue();
        assertThat(result.required("sizes").size()).isPositive();
        assertThat(result.at("/run/check/operations").asLong()).isPositive();
        assertThat(clusterParent).isEmptyDirectory();
    }
}
