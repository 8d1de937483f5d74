package io.fencelog.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.SessionId;
import java.io.InputStream;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The hash by which voters confirm a leader's results and messages. */
class OutputHashTest {
    private static final SessionId SESSION = new SessionId("client", 1);

    @ParameterizedTest
    @CsvSource({"3, false, true", "3, true, true", "4, false, false", "4, true, false"})
    void outputsThatEndWithTheirChecksumDifferFromFormat4On(int formatVersion, boolean isMessage, boolean isEqual) {
        long hash = computeHash(formatVersion, new ChecksumMachine(0, isMessage));

        assertThat(computeHash(formatVersion, new ChecksumMachine(0, isMessage)))
                .isEqualTo(hash);
        assertThat(computeHash(formatVersion, new ChecksumMachine(100, isMessage)) == hash)
                .isEqualTo(isEqual);
    }

    private static long computeHash(int formatVersion, StateMachine machine) {
        ShardState state = new ShardState(0, 2, machine);
        applyEntry(state, 1, new Command.RaiseVersion(formatVersion, 1), new Command.Open(SESSION));
        applyEntry(state, 2, TestShard.createAppend(SESSION, 1, ""));
        return state.getOutputHash();
    }

    private static void applyEntry(ShardState state, long index, Command... commands) {
        state.apply(new LogEntry(index, 1, LogEntry.Kind.COMMANDS, EntryBuilder.encode(0, List.of(commands))), null);
    }

    private record ChecksumMachine(long value, boolean isMessage) implements StateMachine {
        @Override
        public byte[] apply(RecordView record) {
            byte[] output = new byte[Long.BYTES + Integer.BYTES];
            LittleEndian.putLong(output, 0, value);
            CRC32C checksum = new CRC32C();
            checksum.update(output, 0, Long.BYTES);
            LittleEndian.putInt(output, Long.BYTES, (int) checksum.getValue());
            if (isMessage) {
                record.sendMessage(1, new byte[0], output);
            }
            return isMessage ? new byte[0] : output;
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
