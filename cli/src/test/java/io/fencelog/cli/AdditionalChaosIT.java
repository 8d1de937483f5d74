package io.fencelog.cli;

import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scenarios that only {@code .ci/run} enables. As a class of their own, they run in parallel with {@link ChaosIT}. */
class AdditionalChaosIT extends ChaosFixture {
    @ParameterizedTest
    @EnabledIfSystemProperty(named = "fencelog.allScenarios", matches = "true")
    @ValueSource(
            strings = {
                "wiped-disk",
                "old-disk",
                "bit-flips",
                "silent-peer",
                "hung-disk",
                "backup-restore",
                "replayed-client",
                "trimmed-verdicts"
            })
    void additionalScenarioPassesAndDeletesItsCluster(String scenario) throws Exception {
        assertScenarioPasses(scenario);
    }
}
