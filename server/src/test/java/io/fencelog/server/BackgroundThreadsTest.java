package io.fencelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BackgroundThreadsTest {
    @Test
    void closeAwaitsARunningTaskOfARepeatingThread() throws InterruptedException {
        CountDownLatch started = new CountDownLatch(1);
        CompletableFuture<Boolean> slowWrite = new CompletableFuture<>();
        try (BackgroundThreads threads = new BackgroundThreads(1, slowWrite::completeExceptionally)) {
            Executor executor = threads.repeatTask("tls", () -> {}, 60_000);
            executor.execute(() -> {
                started.countDown();
                slowWrite.completeOnTimeout(true, 500, TimeUnit.MILLISECONDS).join();
            });
            started.await();
        }

        assertThat(slowWrite).isCompletedWithValue(true);
    }
}
