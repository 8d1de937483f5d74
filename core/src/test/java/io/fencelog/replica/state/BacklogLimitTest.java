package io.fencelog.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.SessionId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The messages that a shard keeps on the heap for a destination that acknowledges nothing. */
class BacklogLimitTest {
    private static final int SHARD_COUNT = 40;
    private static final SessionId SESSION = new SessionId("client", 1);

    @ParameterizedTest
    @CsvSource({"3, 3000000, 4194304", "4, 0, 419430", "5, 0, 419430"})
    void shardKeepsItsShareOfTheClusterLimitFromFormat4On(int formatVersion, long minBytes, long maxBytes)
            throws IOException {
        ShardState state = new ShardState(0, SHARD_COUNT, new BurstMachine(950, 2000));
        applyEntry(state, 1, new Command.RaiseVersion(formatVersion, 1), new Command.Open(SESSION));
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        state.snapshot().writeTo(snapshot);
        ShardState restored = ShardState.restore(
                0, SHARD_COUNT, new BurstMachine(950, 2000), new ByteArrayInputStream(snapshot.toByteArray()));

        for (ShardState replica : List.of(state, restored)) {
            applyEntry(replica, 2, TestShard.createAppend(SESSION, 1, ""));
            applyEntry(replica, 3, TestShard.createAppend(SESSION, 2, ""));
            assertThat(replica.getMessages().getOutbox().getBacklogBytes()).isBetween(minBytes, maxBytes);
        }
    }

    @ParameterizedTest
    @CsvSource({"4, 400000, 419430", "5, 1650000, 1677720"})
    void recordsWithOneSmallMessageMayFillFourSharesFromFormat5On(int formatVersion, long minBytes, long maxBytes) {
        ShardState state = new ShardState(0, SHARD_COUNT, new BurstMachine(1, 400));
        applyEntry(state, 1, new Command.RaiseVersion(formatVersion, 1), new Command.Open(SESSION));
        long peakBytes = 0;

        for (int sequence = 1; sequence <= 10_000; sequence++) {
            applyEntry(state, 1 + sequence, TestShard.createAppend(SESSION, sequence, ""));
            peakBytes = Math.max(peakBytes, state.getMessages().getOutbox().getBacklogBytes());
        }

        assertThat(peakBytes).isBetween(minBytes, maxBytes);
    }

    private static void applyEntry(ShardState state, long index, Command... commands) {
        state.apply(new LogEntry(index, 1, LogEntry.Kind.COMMANDS, EntryBuilder.encode(0, List.of(commands))), null);
    }

    private record BurstMachine(int messageCount, int payloadBytes) implements StateMachine {
        @Override
        public byte[] apply(RecordView record) {
            for (int index = 0; index < messageCount; index++) {
                record.sendMessage(1, new byte[0], new byte[payloadBytes]);
            }
            return new byte[0];
        }

        @Override
        public byte[] query(byte[] query) {
            return query;
        }

        @Override
        public Snapshot snapshot() {
            return Snapshot.ofLongs();
        }

        @Override
        public void restore(InputStream input) {}
    }
}
