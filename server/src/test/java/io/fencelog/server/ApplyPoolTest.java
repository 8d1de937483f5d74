package io.fencelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.replica.core.ApplyWorkers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ApplyPoolTest {
    @AutoClose
    private final BackgroundThreads threads = new BackgroundThreads(1, failure -> {});

    private final Semaphore wakeUps = new Semaphore(0);
    private final ApplyPool pool = ApplyPool.create(threads, 5, wakeUps::release);

    @Test
    void workerCountFollowsEntryBytesAndProcessors() {
        List<Runnable> starts = new ArrayList<>();
        ApplyPool recordingPool = new ApplyPool(Collections.nCopies(3, starts::add), () -> {});

        recordingPool.startTasks(1, false);
        assertThat(starts).hasSize(1);
        recordingPool.startTasks(100L * ApplyPool.BYTES_PER_WORKER, false);
        assertThat(starts).hasSize(1 + 3);
        assertThat(ApplyPool.create(threads, 2, () -> {})).isNull();
    }

    @Test
    void startedTaskRunsOnAWorker() {
        CompletableFuture<Thread> runner = new CompletableFuture<>();
        pool.queueTask(() -> runner.complete(Thread.currentThread()), false);
        pool.startTasks(1, false);

        assertThat(runner.join().getName()).startsWith("apply");
    }

    @Test
    void loopIsWokenAfterEachKindOfTask() throws InterruptedException {
        for (boolean isAwaited : List.of(true, false)) {
            ApplyWorkers.Task task = pool.queueTask(() -> {}, isAwaited);
            pool.startTasks(1, isAwaited);
            wakeUps.acquire();

            assertThat(task.isDone()).isTrue();
        }
    }

    @Test
    void awaitedTaskPrecedesTheQueuedOnes() {
        List<String> names = new ArrayList<>();
        ApplyPool directPool = new ApplyPool(List.of(Runnable::run), () -> {});
        directPool.queueTask(() -> names.add("other"), false);
        directPool.queueTask(() -> names.add("awaited"), true);

        directPool.startTasks(1, false);

        assertThat(names).containsExactly("awaited", "other");
    }

    @Test
    void everyTaskHasRunOnceWhenItIsJoined() {
        int[] runCounts = new int[40];
        for (int roundCount = 1; roundCount <= 500; roundCount++) {
            List<ApplyWorkers.Task> tasks = IntStream.range(0, runCounts.length)
                    .mapToObj(index -> pool.queueTask(() -> runCounts[index]++, index % 2 == 0))
                    .toList();
            pool.startTasks(Integer.MAX_VALUE, false);
            tasks.forEach(ApplyWorkers.Task::join);
            assertThat(runCounts).containsOnly(roundCount);
        }
    }

    @Test
    void joinRunsATaskThatNoWorkerStartedAndThrowsItsError() {
        Error error = new OutOfMemoryError("injected");
        ApplyWorkers.Task task = pool.queueTask(
                () -> {
                    throw error;
                },
                false);

        assertThatThrownBy(task::join).hasRootCause(error);
    }
}
