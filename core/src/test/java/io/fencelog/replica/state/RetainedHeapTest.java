package io.fencelog.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.SessionId;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.openjdk.jol.info.GraphLayout;

/** A node may have thousands of replicas, so none may keep a large array that no budget counts. */
class RetainedHeapTest {
    private static final SessionId SESSION = new SessionId("client", 1);
    private static final int MAX_UNCOUNTED_BYTES = 48 << 10;

    static {
        // Lets JOL read the fields of lambdas.
        System.setProperty("jol.magicFieldOffset", "true");
    }

    @Test
    void stateKeepsNeitherItsLastEntryNorItsResults() {
        TestShard shard = new TestShard();
        shard.apply(new Command.Open(SESSION));
        long emptyBytes = measureHeapBytes(shard.state);
        String[] payloads = Stream.generate(() -> "x".repeat(1000)).limit(200).toArray(String[]::new);

        shard.apply(TestShard.createAppend(SESSION, 1, payloads));

        assertThat(measureHeapBytes(shard.state) - emptyBytes).isLessThan(MAX_UNCOUNTED_BYTES);
    }

    @Test
    void cacheHoldsAndCountsLargeResultsOnce() {
        LogEntry entry = new LogEntry(1, 1, LogEntry.Kind.COMMANDS, new byte[0]);
        byte[] results = new byte[2 << 20];
        ResultCache cache = new ResultCache(index -> entry);

        cache.add(new AppliedEntry(entry, 0, 1, results));
        assertThat(cache.getByteCount()).isEqualTo(results.length);
        assertThat(measureHeapBytes(cache)).isLessThan(results.length + MAX_UNCOUNTED_BYTES);

        cache.add(new AppliedEntry(new LogEntry(2, 1, LogEntry.Kind.COMMANDS, new byte[0]), 1, 1, new byte[2]));
        assertThat(cache.getEntry(cache.findPosition(0)).results()).isSameAs(results);

        cache.evictThrough(1);
        assertThat(cache.getByteCount()).isEqualTo(2);
        assertThat(measureHeapBytes(cache)).isLessThan(MAX_UNCOUNTED_BYTES);
    }

    private static long measureHeapBytes(Object root) {
        return GraphLayout.parseInstance(root).totalSize();
    }
}
