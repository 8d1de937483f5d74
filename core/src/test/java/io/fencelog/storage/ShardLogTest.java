package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.LogEntry;
import io.fencelog.raft.EntryChunk;
import io.fencelog.raft.EntryList;
import java.io.IOException;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class ShardLogTest {
    @Test
    void checkpointRewritesOnlyTheUntruncatedPartOfAChunk() throws IOException {
        StorageFixture fixture = StorageFixture.createWithEntries(0);
        fixture.payloadBytes = OptionalInt.of(8);
        ShardStore store = fixture.getStore();
        EntryList cache = new EntryList();
        EntryChunk chunk;
        do {
            chunk = cache.append(
                    fixture.createApplied(cache.getLastIndex() + 1, 1).entry());
            store.appendLastEntry(chunk);
        } while (chunk.getLastIndex() < chunk.getFirstIndex() + 2);
        long appliedIndex = chunk.getFirstIndex() - 1;
        for (long index = 1; index <= appliedIndex; index++) {
            store.appendApplied(fixture.createApplied(index, 1));
        }
        store.appendEntry(fixture.createApplied(appliedIndex + 2, 2).entry());

        for (long byteCount = 0; byteCount < 4 * fixture.options.walRetainedBytes(); byteCount += 4000) {
            fixture.waitUntilDurable(fixture.storage.putNodeValue(NodeValue.DISK_PROBE, new byte[4000]));
            fixture.runMillis(100);
        }
        fixture.stop();
        StorageFixture.Recovered recovered = fixture.start();

        assertThat(recovered.appliedIndex()).isEqualTo(appliedIndex);
        assertThat(recovered.entries().stream().skip(appliedIndex).map(LogEntry::term))
                .containsExactly(1L, 2L);
    }
}
