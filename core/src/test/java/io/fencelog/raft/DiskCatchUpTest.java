package io.fencelog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.LogEntry;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DiskCatchUpTest {
    private static final int CHUNK_BYTES = 256 << 10;

    private final List<Object[]> readArguments = new ArrayList<>();
    private final RaftLog log = new RaftLog(null);
    private DiskCatchUp catchUp;

    @BeforeEach
    void evictEntries() {
        RaftOwner owner = (RaftOwner) Proxy.newProxyInstance(
                RaftOwner.class.getClassLoader(),
                new Class<?>[] {RaftOwner.class},
                (proxy, method, arguments) -> readArguments.add(arguments));
        addEntries(log, 10);
        log.evict(Long.MAX_VALUE, 10);
        RaftContext node = new RaftContext(1, () -> 0, null, null, 150, 500, 8 << 20, CHUNK_BYTES, 256 << 20);
        catchUp = new DiskCatchUp(new ShardContext(0, 1, node, owner, log, null, null));
    }

    @Test
    void readForAGrowingLagTakesTheWholeShareWithoutGrowthDuringTheLastRead() {
        addEntries(log, 4000);
        catchUp.setLagGrowing(true);
        catchUp.pollEntries(1);

        int cachedBytes = (int) log.getBytesBetween(log.getBaseIndex(), log.getLastIndex());
        assertThat((int) readArguments.get(0)[1]).isEqualTo(CHUNK_BYTES + cachedBytes / 8);
    }

    @Test
    @SuppressWarnings("unchecked")
    void readAfterASlowOneTakesOnlyTheShardsShareOfFourWindows() {
        catchUp.pollEntries(1);

        addEntries(log, 4000);
        ((Consumer<List<LogEntry>>) readArguments.get(0)[2]).accept(List.of(createEntry(1), createEntry(2)));
        catchUp.pollEntries(1);

        int cachedBytes = (int) log.getBytesBetween(log.getBaseIndex(), log.getLastIndex());
        assertThat((int) readArguments.get(1)[1]).isBetween(2 * CHUNK_BYTES, CHUNK_BYTES + cachedBytes / 8);
    }

    private static void addEntries(RaftLog log, int entryCount) {
        for (int count = 0; count < entryCount; count++) {
            log.restore(createEntry(log.getLastIndex() + 1), true);
        }
    }

    private static LogEntry createEntry(long index) {
        return new LogEntry(index, 1, LogEntry.Kind.COMMANDS, new byte[1024]);
    }
}
