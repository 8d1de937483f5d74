package io.fencelog.server.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ThreadAffinityTest {
    @Test
    void dividesOnlyTheAllowedProcessors() {
        BitSet allowed = new BitSet();
        allowed.set(4, 8);
        allowed.set(68, 72);

        assertThat(ProcessorSet.BACKGROUND.selectFrom(allowed).stream()).containsExactly(4, 5);
        assertThat(ProcessorSet.LOOP.selectFrom(allowed).stream()).containsExactly(6, 7, 68, 69);
        assertThat(ProcessorSet.WAL.selectFrom(allowed).stream()).containsExactly(70, 71);
        assertThat(ProcessorSet.ALL.selectFrom(allowed)).isEqualTo(allowed);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    @Timeout(60)
    void confinesAThreadByNameUntilClosed() throws Exception {
        int mainThreadId = (int) ProcessHandle.current().pid();
        BitSet allowed = AffinityMasks.readMask(mainThreadId);
        ExecutorService executor = Executors.newSingleThreadExecutor(task -> new Thread(task, "confined"));
        ThreadAffinity affinity = ThreadAffinity.startWithMinimum(
                1, name -> name.startsWith("confined") ? ProcessorSet.WAL : ProcessorSet.ALL);
        try {
            int threadId = executor.submit(() -> Integer.parseInt(Path.of("/proc/thread-self")
                            .toRealPath()
                            .getFileName()
                            .toString()))
                    .get();
            awaitMask(threadId, ProcessorSet.WAL.selectFrom(allowed));
            assertThat(AffinityMasks.readMask(mainThreadId)).isEqualTo(allowed);

            affinity.close();
            awaitMask(threadId, allowed);
        } finally {
            affinity.close();
            executor.shutdown();
        }
    }

    private static void awaitMask(int threadId, BitSet expected) throws InterruptedException {
        while (!AffinityMasks.readMask(threadId).equals(expected)) {
            Thread.sleep(10);
        }
    }
}
