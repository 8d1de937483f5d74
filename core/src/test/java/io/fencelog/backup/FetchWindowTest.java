package io.fencelog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.TimeSource;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchWindowTest implements TimeSource {
    private long nowMillis;
    private int startedCount;

    @ParameterizedTest
    @CsvSource({"256, 400, 5", "256, 600, 4", "1024, 900, 5", "1, 0, 4", "256, 2100, 2"})
    void windowGrowsAfterAChunkThatShowsBandwidth(int chunkKibibytes, int fetchMillis, int expectedWindowSize) {
        FetchWindow window = new FetchWindow(this);
        window.submitFetch(() -> {
                    nowMillis += fetchMillis;
                    return CompletableFuture.completedFuture(Chunk.of(1, 1, null, new byte[chunkKibibytes << 10]));
                })
                .join();

        for (int index = 0; index < BackupJob.CONCURRENT_SHARDS; index++) {
            assertThat(window.submitFetch(this::startPendingFetch)).isNotDone();
        }

        assertThat(startedCount).isEqualTo(expectedWindowSize);
    }

    private CompletableFuture<Chunk> startPendingFetch() {
        startedCount++;
        return new CompletableFuture<>();
    }

    @Override
    public long getMonotonicNanos() {
        return nowMillis * 1_000_000;
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }
}
