package io.fencelog.replica.history;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.replica.state.KeyTimeState;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.keys.KeyLookup;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Finds the idempotency keys that a log entry settles. */
public final class LoggedKeys {
    private LoggedKeys() {}

    /** Passes on, in the order of the commands, each verdict that applying the entry produced, or would have produced for a key that had not expired. */
    public static void visitVerdicts(
            AppliedEntry applied, ShardState state, BiConsumer<KeyId, KeyLookup.Settled> visitor) {
        Map<KeyId, KeyLookup.Settled> recordVerdicts = new HashMap<>();
        for (AppliedRecordCursor records = new AppliedRecordCursor(applied); records.next(); ) {
            if (KeyId.isKeyEpoch(records.getBatch().getEpoch())) {
                recordVerdicts.put(KeyId.of(records.getBatch()), state.createKeyVerdict(records));
            }
        }
        RecordBatch batch = new RecordBatch();
        for (CommandCursor commands = new CommandCursor(applied.entry()); commands.next(); ) {
            if (wrapKeyedBatch(commands, batch)) {
                KeyId id = KeyId.of(batch);
                KeyLookup.Settled verdict = recordVerdicts.get(id);
                if (verdict != null) {
                    visitor.accept(id, verdict);
                }
            } else {
                visitControlVerdict(commands, visitor);
            }
        }
    }

    /** Passes on the ID of each key that {@code entry} may have settled. That of a record is the one that its retry has today. */
    public static void visitIds(LogEntry entry, Consumer<KeyId> visitor) {
        visitIds(entry, batch -> KeyedBatch.decodeKey(batch).getId(), visitor);
    }

    /** Like {@link #visitIds}, with the ID under which applying {@code entry} stores each record. */
    public static void visitStoredIds(LogEntry entry, Consumer<KeyId> visitor) {
        visitIds(entry, KeyId::of, visitor);
    }

    private static void visitIds(LogEntry entry, Function<RecordBatch, KeyId> idFunction, Consumer<KeyId> visitor) {
        RecordBatch batch = new RecordBatch();
        for (CommandCursor commands = new CommandCursor(entry); commands.next(); ) {
            if (wrapKeyedBatch(commands, batch) && batch.next()) {
                visitor.accept(idFunction.apply(batch));
            } else {
                visitControlVerdict(commands, (id, verdict) -> visitor.accept(id));
            }
        }
    }

    /** Returns whether {@code entry} has a {@link Command.StoreKey}, which no release before format 4 has logged. */
    public static boolean hasStoreKey(LogEntry entry) {
        for (CommandCursor commands = new CommandCursor(entry); commands.next(); ) {
            CommandType type = CommandType.findById(commands.getType());
            if (type == CommandType.STORE_KEY || type == CommandType.STORE_TIMED_KEY) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the current command is an append with an idempotency key, which {@code batch} then holds. */
    private static boolean wrapKeyedBatch(CommandCursor commands, RecordBatch batch) {
        return commands.getType() == CommandCursor.BATCH_TYPE
                && KeyId.isKeyEpoch(
                        batch.wrap(commands.getData(), commands.getBodyIndex()).getEpoch());
    }

    private static void visitControlVerdict(CommandCursor commands, BiConsumer<KeyId, KeyLookup.Settled> visitor) {
        CommandType type = CommandType.findById(commands.getType());
        if (type == null || type == CommandType.APPEND) {
            return;
        }
        Command command = type.decodeBody(commands.getData(), commands.getBodyIndex(), commands.getBodyLength());
        if (command instanceof Command.Resolve resolve && resolve.session().isKeyed()) {
            visitor.accept(KeyId.of(resolve.session(), resolve.firstSequence()), KeyLookup.Settled.FENCE);
        } else if (command instanceof Command.StoreLostKey lost) {
            visitor.accept(lost.id(), KeyLookup.Settled.LOST);
        } else if (command instanceof Command.StoreKey stored) {
            visitor.accept(stored.id(), KeyLookup.Settled.ofCommand(stored));
        } else if (command instanceof Command.StoreTimedKey stored) {
            visitor.accept(stored.verdict().id(), KeyLookup.Settled.ofCommand(stored));
        } else if (command instanceof Command.FenceKey fence) {
            visitor.accept(fence.id(), KeyTimeState.createVerdict(fence, commands.getTimestampMillis()));
        }
    }
}
