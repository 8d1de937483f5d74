package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.api.Limits;
import io.fencelog.api.RecordView;
import io.fencelog.client.FencelogClient;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.StatelessMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node whose state machine returns the largest result for the smallest record. */
class LargeResultTest {
    private static final int RECORD_COUNT = 300_000;
    private static final int MAX_PENDING_RECORDS = 10_000;

    /** Its {@link #main} runs a node and a client in a JVM with a limited heap. */
    public static final class LargeResultMachine extends StatelessMachine {
        private final byte[] result = new byte[Limits.MAX_RESULT_BYTES];

        @Override
        public byte[] apply(RecordView record) {
            return result;
        }

        public static void main(String[] arguments) throws IOException, InterruptedException {
            AtomicInteger committedCount = new AtomicInteger();
            Semaphore permits = new Semaphore(MAX_PENDING_RECORDS);
            try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                            .nodes(1)
                            .shards(2)
                            .stateMachine(LargeResultMachine.class)
                            .start();
                    FencelogClient client = FencelogClient.builder()
                            .servers(cluster.getServers())
                            .clientId("a")
                            .connect()) {
                for (int index = 0; index < RECORD_COUNT; index++) {
                    permits.acquire();
                    var unused = client.append(new byte[] {(byte) index}, new byte[0])
                            .whenComplete((outcome, failure) -> {
                                committedCount.addAndGet(outcome instanceof Committed ? 1 : 0);
                                permits.release();
                            });
                }
                permits.acquire(MAX_PENDING_RECORDS);
            }
            System.out.println("committedCount=" + committedCount);
        }
    }

    @Test
    void resultsLargerThanTheHeapAreCommitted(@TempDir Path directory) throws Exception {
        List<String> command = List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+ExitOnOutOfMemoryError",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                LargeResultMachine.class.getName());

        assertThat(ExternalProgram.runCommand(directory, "", command)).contains("committedCount=" + RECORD_COUNT);
    }
}
