package io.fencelog.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeferredTasksTest {
    private static final long TASK_NANOS = DeferredTasks.MIN_SLICE_NANOS / 4;

    private final List<Integer> runCountsAtFlush = new ArrayList<>();
    private long nowNanos;
    private int runCount;
    private final DeferredTasks tasks = new DeferredTasks(() -> nowNanos, () -> runCountsAtFlush.add(runCount));

    @Test
    void sliceGrowsWithTheWaitButNotWithIdleTime() {
        nowNanos += 1000 * TASK_NANOS;
        for (int index = 0; index < 30; index++) {
            tasks.addTask(() -> {
                nowNanos += TASK_NANOS;
                runCount++;
            });
        }

        tasks.runSlice();
        nowNanos += 40 * TASK_NANOS;
        for (int slice = 0; slice < 4; slice++) {
            tasks.runSlice();
        }

        assertThat(runCountsAtFlush).containsExactly(4, 24, 28, 30);
    }
}
