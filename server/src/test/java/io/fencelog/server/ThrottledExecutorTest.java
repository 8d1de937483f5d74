package io.fencelog.server;

import static io.fencelog.server.ThrottledExecutor.MAX_UNCONSUMED_TASKS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ThrottledExecutorTest {
    @Test
    void waitsForTheLoopUntilItHalts() throws InterruptedException {
        BlockingQueue<Runnable> loopTasks = new LinkedBlockingQueue<>();
        AtomicBoolean halted = new AtomicBoolean();
        Semaphore finishedTasks = new Semaphore(0);
        ExecutorService worker = Executors.newSingleThreadExecutor();
        // The worker asks before each attempt to take a permit, so a repeated count shows an attempt that failed.
        BlockingQueue<Integer> finishedCounts = new LinkedBlockingQueue<>();
        Executor executor = new ThrottledExecutor(worker, loopTasks::add, () -> {
            finishedCounts.add(finishedTasks.availablePermits());
            return halted.get();
        });
        try {
            for (int index = 0; index < MAX_UNCONSUMED_TASKS + 3; index++) {
                executor.execute(finishedTasks::release);
            }
            assertThat(awaitRepeatedCount(finishedCounts, 0)).isEqualTo(MAX_UNCONSUMED_TASKS);
            loopTasks.take().run();
            assertThat(awaitRepeatedCount(finishedCounts, MAX_UNCONSUMED_TASKS + 1))
                    .isEqualTo(MAX_UNCONSUMED_TASKS + 1);
        } finally {
            halted.set(true);
            worker.shutdown();
        }
        assertThat(finishedTasks.tryAcquire(MAX_UNCONSUMED_TASKS + 3, 30, SECONDS))
                .isTrue();
    }

    private static int awaitRepeatedCount(BlockingQueue<Integer> counts, int minimum) throws InterruptedException {
        Set<Integer> seenCounts = new HashSet<>();
        while (true) {
            int count = counts.take();
            if (count >= minimum && !seenCounts.add(count)) {
                return count;
            }
        }
    }
}
