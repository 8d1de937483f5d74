package io.fencelog.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.RecordView;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardMessage;
import io.fencelog.api.StateMachine;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.ReplicatedFormat;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class MessageFinderTest {
    private static final String LOWER_CASE_KEY = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f";
    private static final LedgerOperation TRANSFER = new LedgerOperation.Transfer(4, 1, 10);
    private static final int REQUEST_ID_FIELD = LedgerOperation.Credit.BYTES + 4 * Long.BYTES;

    @Test
    void rebuiltCreditHasOnlyARequestIdThatEveryRetryLooksUp() {
        assertThat(RequestId.decode(0, rebuildCredit(LOWER_CASE_KEY), REQUEST_ID_FIELD))
                .isEqualTo(KeyId.of(TRANSFER.getKey(), LOWER_CASE_KEY).toRequestId(0));
        assertThat(rebuildCredit(LOWER_CASE_KEY.toUpperCase(Locale.ROOT))).hasSize(REQUEST_ID_FIELD);
    }

    @Test
    void recordIsRecoveredWithItsOwnMachineVersion() throws IOException {
        assertThat(recoverVersions(ReplicatedFormat.V4)).containsExactly(1, 2);
    }

    @Test
    void messageThatDependsOnAnUnknownMachineVersionIsNotRecovered() throws IOException {
        assertThat(recoverVersions(ReplicatedFormat.V3)).isEmpty();
    }

    /** Applies one record under each of two machine versions, and returns the versions in their recovered messages. */
    private static List<Integer> recoverVersions(int formatVersion) throws IOException {
        ShardState state = new ShardState(0, 2, new VersionedMachine());
        List<Command> commands = List.of(
                new Command.RaiseVersion(formatVersion, 1),
                createFormat2Append(TRANSFER, "first"),
                new Command.RaiseVersion(formatVersion, 2),
                createFormat2Append(TRANSFER, "second"),
                new Command.RaiseVersion(ReplicatedFormat.V4, 2));
        AppliedEntry entry =
                state.apply(new LogEntry(1, 1, LogEntry.Kind.COMMANDS, EntryBuilder.encode(0, commands)), null);
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        state.snapshot().writeTo(snapshot);
        List<Integer> versions = new ArrayList<>();
        ShardState.restore(0, 2, new VersionedMachine(), new ByteArrayInputStream(snapshot.toByteArray()))
                .createMessageFinder()
                .recoverMessages(entry, message -> versions.add((int) message.payload()[0]));
        return versions;
    }

    private static final class VersionedMachine implements StateMachine {
        @Override
        public int getSupportedVersion() {
            return 2;
        }

        @Override
        public List<ShardMessage> recoverMessages(RecordView record, byte[] result) {
            return List.of(new ShardMessage(
                    1, record.getOffset() + 1, record.copyKey(), new byte[] {(byte) record.getMachineVersion()}));
        }

        @Override
        public byte[] apply(RecordView record) {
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

    /** Applies a transfer in format 2, and returns the payload that format 3 rebuilds for it. */
    private static byte[] rebuildCredit(String idempotencyKey) {
        LedgerStateMachine ledger = new LedgerStateMachine();
        ledger.initialize(0, 2);
        ShardState state = new ShardState(0, 2, ledger);
        List<Command> commands = List.of(
                new Command.RaiseVersion(ReplicatedFormat.V2, 1),
                createFormat2Append(new LedgerOperation.Deposit(4, 10), "funding"),
                createFormat2Append(TRANSFER, idempotencyKey),
                new Command.RaiseVersion(ReplicatedFormat.V3, 1));
        AppliedEntry entry =
                state.apply(new LogEntry(1, 1, LogEntry.Kind.COMMANDS, EntryBuilder.encode(0, commands)), null);
        List<ShardMessage> messages = new ArrayList<>();
        state.createMessageFinder().recoverMessages(entry, messages::add);
        return messages.get(0).payload();
    }

    private static Command createFormat2Append(LedgerOperation operation, String idempotencyKey) {
        KeyId id = new IdempotencyKey(operation.getKey(), idempotencyKey)
                .listSpellingIds()
                .get(0);
        return KeyedBatch.createAppend(id, operation.getKey(), operation.encode(), idempotencyKey);
    }
}
