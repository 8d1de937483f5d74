package io.fencelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.replica.core.ApplyWorkers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ApplyPoolTest {
    @AutoClose
    private final BackgroundThreads threads = new BackgroundThreads(1, failure -> {});

    private final ApplyPool pool = ApplyPool.create(threads, 5);

    @Test
    void workerCountFollowsEntryBytesAndProcessors() {
        List<Runnable> wakeUps = new ArrayList<>();
        ApplyPool recordingPool = new ApplyPool(Collections.nCopies(3, wakeUps::add));

        recordingPool.startTasks(1);
        assertThat(wakeUps).hasSize(1);
        recordingPool.startTasks(100L * ApplyPool.BYTES_PER_WORKER);
        assertThat(wakeUps).hasSize(1 + 3);
        assertThat(ApplyPool.create(threads, 2)).isNull();
    }

    @Test
    void startedTaskRunsOnAWorker() {
        CompletableFuture<Thread> runner = new CompletableFuture<>();
        pool.queueTask(() -> runner.complete(Thread.currentThread()));
        pool.startTasks(1);

        assertThat(runner.join().getName()).startsWith("apply");
    }

    @Test
    void everyTaskHasRunOnceWhenItIsJoined() {
        int[] runCounts = new int[40];
        for (int roundCount = 1; roundCount <= 500; roundCount++) {
            List<ApplyWorkers.Task> tasks = IntStream.range(0, runCounts.length)
                    .mapToObj(index -> pool.queueTask(() -> runCounts[index]++))
                    .toList();
            pool.startTasks(Integer.MAX_VALUE);
            tasks.forEach(ApplyWorkers.Task::join);
            assertThat(runCounts).containsOnly(roundCount);
        }
    }

    @Test
    void joinRunsATaskThatNoWorkerStartedAndThrowsItsError() {
        Error error = new OutOfMemoryError("injected");
        ApplyWorkers.Task task = pool.queueTask(() -> {
            throw error;
        });

        assertThatThrownBy(task::join).hasRootCause(error);
    }
}
