package io.fencelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ApplyPoolTest {
    @AutoClose
    private final BackgroundThreads threads = new BackgroundThreads(1, failure -> {});

    private final FloodedSockets sockets = new FloodedSockets();
    private final ApplyPool pool = new ApplyPool(ApplyPool.createWorkers(threads, 5), sockets);

    @Test
    void workerCountFollowsEntryBytesAndProcessors() {
        assertThat(pool.selectWorkerCount(4 << 10)).isZero();
        assertThat(pool.selectWorkerCount(1 << 20)).isEqualTo(3);
        assertThat(ApplyPool.createWorkers(threads, 2)).isEmpty();
    }

    @Test
    void everyTaskHasRunOnceWhenTheCallReturns() {
        int[] runCounts = new int[40];
        List<Runnable> tasks = createCountingTasks(runCounts);
        for (int callCount = 1; callCount <= 500; callCount++) {
            pool.runTasks(tasks, 3);
            assertThat(runCounts).containsOnly(callCount);
        }
    }

    @Test
    void callerRunsTheTasksOfWorkersThatNeverStart() {
        Executor stalledWorker = task -> {};
        int[] runCounts = new int[2];
        new ApplyPool(Collections.nCopies(2, stalledWorker), sockets).runTasks(createCountingTasks(runCounts), 2);
        assertThat(runCounts).containsOnly(1);
    }

    @Test
    void socketsAreServedDuringATaskUpToTheReadLimit() {
        pool.runTasks(List.of(sockets.readLimitReached::join), 1);
        assertThat(sockets.writeCount).isEqualTo(1);
        assertThat(sockets.readCount).isEqualTo(ApplyPool.MAX_READ_PASSES);
    }

    @Test
    void errorOfATaskReachesTheCaller() {
        Error error = new OutOfMemoryError("injected");
        Runnable failingTask = () -> {
            throw error;
        };
        assertThatThrownBy(() -> pool.runTasks(List.of(failingTask), 1)).hasCause(error);
    }

    private static List<Runnable> createCountingTasks(int[] runCounts) {
        return IntStream.range(0, runCounts.length)
                .<Runnable>mapToObj(index -> () -> runCounts[index]++)
                .toList();
    }

    private static final class FloodedSockets implements ApplyPool.SocketWork {
        final CompletableFuture<Void> readLimitReached = new CompletableFuture<>();
        int writeCount;
        int readCount;

        @Override
        public void writeSockets() {
            writeCount++;
        }

        @Override
        public boolean readSockets() {
            if (++readCount == ApplyPool.MAX_READ_PASSES) {
                readLimitReached.complete(null);
            }
            return true;
        }
    }
}
