package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.storage.file.StorageOptions;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class CrashRecoveryTest {
    @Test
    void recoversPrefixOfWritesAfterCrashBeforeEveryDiskOperation() throws IOException {
        int operationCount = 0;
        while (crashesAt(operationCount, StorageFixture.OPTIONS)) {
            operationCount++;
        }
        assertThat(operationCount).isGreaterThan(400);
    }

    @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
    void recoversPrefixOfWritesAfterRepeatedCrashes(
            @ForAll long seed, @ForAll @IntRange(min = 25, max = 500) int meanOperationCount) throws IOException {
        RandomGenerator random = new SplittableRandom(seed);
        new CrashWorkload(seed, StorageFixture.OPTIONS, operation -> random.nextInt(meanOperationCount) == 0)
                .runSteps(800);
    }

    @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
    void recoversSegmentsOfAnySizeAfterRepeatedCrashes(
            @ForAll long seed,
            @ForAll @IntRange(min = 25, max = 1000) int meanOperationCount,
            @ForAll @IntRange(min = 4 << 10, max = 64 << 10) int segmentBytes)
            throws IOException {
        RandomGenerator random = new SplittableRandom(seed);
        StorageOptions options = StorageFixture.createOptions(segmentBytes);
        new CrashWorkload(seed, options, operation -> random.nextInt(meanOperationCount) == 0).runSteps(800);
    }

    private static boolean crashesAt(int crashPoint, StorageOptions options) throws IOException {
        return new CrashWorkload(7, options, operation -> operation == crashPoint).runSteps(220) > 0;
    }
}
