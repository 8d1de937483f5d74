package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.generation.GenerationPlanner.Plan;
import io.fencelog.protocol.Generation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsedGenerationsTest {
    @Test
    void repeatedSecondGetsTheNextGenerationAndWaitsForIt(@TempDir Path directory) {
        for (int skippedCount = 0; skippedCount < 3; skippedCount++) {
            assertThat(new UsedGenerations(directory.resolve("state")).reserveGeneration(createPlan(0)))
                    .isEqualTo(createPlan(skippedCount));
        }
    }

    @Test
    void unwritableDirectoryKeepsThePlan(@TempDir Path directory) throws IOException {
        assertThat(new UsedGenerations(Files.createFile(directory.resolve("file"))).reserveGeneration(createPlan(0)))
                .isEqualTo(createPlan(0));
    }

    private static Plan createPlan(int skippedCount) {
        return new Plan(Generation.MIN + skippedCount, 1000L * skippedCount, true, List.of(), Map.of(), List.of());
    }
}
