package io.fencelog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.SessionId;
import io.fencelog.raft.LogBase;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.state.EntryBuilder;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class UncommittedRecordCounterTest {
    private final RaftLog log = new RaftLog(null);
    private final UncommittedRecordCounter counter = new UncommittedRecordCounter(log);

    private record TestRecord(byte[] key, byte[] payload) implements RecordBatch.KeyedPayload {}

    @Test
    void followsAppendsAndCommits() {
        restoreEntry(1, 2, false);
        assertThat(counter.countRecords()).isEqualTo(2);
        restoreEntry(1, 3, false);
        assertThat(counter.countRecords()).isEqualTo(5);
        restoreEntry(1, 1, true);
        restoreEntry(1, 4, false);
        assertThat(counter.countRecords()).isEqualTo(4);
    }

    @Test
    void recountsAfterTruncation() {
        restoreEntry(1, 2, false);
        assertThat(counter.countRecords()).isEqualTo(2);
        log.reset(LogBase.EMPTY);
        restoreEntry(2, 3, false);
        assertThat(counter.countRecords()).isEqualTo(3);
        log.reset(LogBase.EMPTY);
        assertThat(counter.countRecords()).isZero();
    }

    private void restoreEntry(long term, int recordCount, boolean committed) {
        byte[] batch = RecordBatch.encode(
                new SessionId("client", 1),
                1,
                Collections.nCopies(recordCount, new TestRecord(new byte[1], new byte[1])));
        byte[] data = EntryBuilder.encode(0, List.of(new Command.Append(batch)));
        log.restore(new LogEntry(log.getLastIndex() + 1, term, LogEntry.Kind.COMMANDS, data), committed);
    }
}
