package io.fencelog.server.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ThreadAffinityTest {
    @Test
    void dividesOnlyTheAllowedProcessors() {
        BitSet allowed = new BitSet();
        allowed.set(4, 8);
        allowed.set(68, 72);

        assertThat(ProcessorSet.BACKGROUND.selectFrom(allowed).stream()).containsExactly(4, 5);
        assertThat(ProcessorSet.LOOP.selectFrom(allowed).stream()).containsExactly(6, 7, 68, 69, 70);
        assertThat(ProcessorSet.WAL.selectFrom(allowed).stream()).containsExactly(71);
        assertThat(ProcessorSet.ALL.selectFrom(allowed)).isEqualTo(allowed);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void confinesAndReleasesAThreadByName() throws Exception {
        int mainThreadId = (int) ProcessHandle.current().pid();
        BitSet allowed = AffinityMasks.readMask(mainThreadId);
        ExecutorService executor = Executors.newSingleThreadExecutor(task -> new Thread(task, "confined"));
        ThreadAffinity affinity = new ThreadAffinity();
        try {
            int threadId = executor.submit(() -> Integer.parseInt(Path.of("/proc/thread-self")
                            .toRealPath()
                            .getFileName()
                            .toString()))
                    .get();
            affinity.assignThreads(
                    NativeThread.listThreads(),
                    allowed,
                    name -> name.equals("confined") ? ProcessorSet.WAL : ProcessorSet.ALL);
            assertThat(AffinityMasks.readMask(threadId)).isEqualTo(ProcessorSet.WAL.selectFrom(allowed));
            assertThat(AffinityMasks.readMask(mainThreadId)).isEqualTo(allowed);

            affinity.assignThreads(
                    NativeThread.listThreads(),
                    allowed,
                    name -> name.equals("confined") ? ProcessorSet.LOOP : ProcessorSet.ALL);
            assertThat(affinity.isLoopConfined()).isTrue();

            affinity.assignThreads(NativeThread.listThreads(), allowed, name -> ProcessorSet.ALL);
            assertThat(affinity.isLoopConfined()).isFalse();
            assertThat(AffinityMasks.readMask(threadId)).isEqualTo(allowed);
        } finally {
            executor.shutdown();
        }
    }
}
