package io.fencelog.replica.state;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.Limits;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import io.fencelog.api.internal.MachineFailures;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.messages.Outbox;
import io.fencelog.replica.messages.ShardMessages;
import io.fencelog.storage.keys.KeyLookup;
import io.fencelog.storage.segment.SequenceRows;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The section of the state machine. It applies the records of appends and of messages, and runs the machine's checks. */
final class RecordApplier implements StateSection {
    private final StateMachine machine;
    private final Versions versions;
    private final LogPosition position;
    private final SessionTable sessions;
    private final KeyState keys;
    private final ShardMessages messages;
    private final RecordBatch batch = new RecordBatch();
    private final MutableRecordView view = new MutableRecordView();
    private final RecordPrefetcher prefetcher;
    private final ResultBuffer results = new ResultBuffer();
    private final SequenceRows sequenceRows = new SequenceRows();
    private long entryFirstOffset;

    /** Read after each entry, so that an exception in the machine halts only this shard. */
    private long machineBytes;

    private long lastSentBytes;

    RecordApplier(
            StateMachine machine,
            Versions versions,
            LogPosition position,
            SessionTable sessions,
            KeyState keys,
            ShardMessages messages) {
        this.machine = machine;
        this.versions = versions;
        this.position = position;
        this.sessions = sessions;
        this.keys = keys;
        this.messages = messages;
        prefetcher = new RecordPrefetcher(machine, view);
    }

    long getMachineBytes() {
        return machineBytes;
    }

    long getLastSentBytes() {
        return lastSentBytes;
    }

    @Override
    public StateMachine.Snapshot snapshot() {
        return machine.snapshot();
    }

    @Override
    public void restore(DataInputStream input) throws IOException {
        view.setFormatVersion(versions.getFormatVersion());
        machine.restore(input);
        machineBytes = machine.getHeapBytes();
    }

    @Override
    public long extendHash(long hash) {
        return Hashing.combine(hash, machine.getStateHash());
    }

    @Override
    public void addCommands(CommandTable commands) {
        commands.add(Command.ChangeMachine.class, command -> changeMachine(command.change()));
        commands.add(Command.Administer.class, command -> applyChange(command.change(), machine::apply));
    }

    @Override
    public void onVersionsRaised(int previousFormatVersion, int previousMachineVersion) {
        view.setFormatVersion(versions.getFormatVersion());
    }

    /** Precedes the {@code commands} of {@code entry}, and does not move that cursor. */
    void beginEntry(LogEntry entry, CommandCursor commands) {
        entryFirstOffset = position.getEndOffset();
        view.getLinks().beginEntry(entryFirstOffset);
        view.setOutbox(messages.getOutbox());
        if (EntryCompression.isCompressed(entry)) {
            // Other entries have few commands for their size, and so few cache misses in these tables.
            sessions.prefetchRows(EntryCompression.countRecords(entry));
            messages.prefetchPairs(EntryCompression.countRecords(entry));
        }
        prefetcher.startEntry(commands.copyRemaining());
    }

    /** Returns the records and results since {@link #beginEntry}. */
    AppliedEntry finishEntry(LogEntry entry) {
        machineBytes = machine.getHeapBytes();
        lastSentBytes = view.getEntrySentBytes();
        view.setOutbox(null);
        int linksLength = view.getLinks().finishEntry();
        if (linksLength > 0) {
            position.hashResults(view.getLinks().getArray(), 0, linksLength);
        }
        AppliedEntry applied = new AppliedEntry(
                entry,
                entryFirstOffset,
                (int) (position.getEndOffset() - entryFirstOffset),
                results.copyWithSuffix(view.getLinks().getArray(), linksLength),
                sequenceRows.takeRows());
        results.clear();
        releaseEntry();
        return messages.getOutbox().finishEntry(applied, position.getTimestampMillis(), lastSentBytes);
    }

    /** No budget counts an entry that the log has evicted, so no cursor of an idle shard may refer to it. */
    private void releaseEntry() {
        batch.releaseArray();
        view.releaseArray();
        prefetcher.releaseEntry();
        messages.getInbox().releaseEntry();
    }

    void applyMessageCommand(CommandCursor command) {
        if (command.getType() != CommandCursor.BATCH_TYPE) {
            messages.apply(command);
        } else if (view.getEntrySentBytes() < Outbox.MAX_SENT_BYTES_BEFORE_DELIVERY) {
            applyBatch(command, messages.apply(command), Outbox.MAX_SENT_BYTES_BEFORE_DELIVERY);
        } else {
            applyBatch(command, 0, 0);
            messages.getInbox().deferRecords(batch, 0);
        }
    }

    void applyAppend(CommandCursor command, @Nullable List<@Nullable Reply> replies) {
        long firstOffset = position.getEndOffset();
        int resultIndex = results.getLength();
        batch.wrap(command.getData(), command.getBodyIndex());
        boolean isKeyed = KeyId.isKeyEpoch(batch.getEpoch());
        Reply refusal = isKeyed ? findKeyedApplyRefusal(command) : null;
        boolean isDeferred = view.getEntrySentBytes() >= Outbox.MAX_SENT_BYTES_BEFORE_APPEND;
        int newCount = 0;
        if (refusal == null && !isDeferred) {
            newCount = isKeyed ? 1 : sessions.commitBatch(batch);
        }
        applyBatch(command, newCount, Outbox.MAX_SENT_BYTES_BEFORE_APPEND);
        if (isKeyed && newCount > 0) {
            settleKey(command, resultIndex);
        }
        if (replies != null && (isDeferred || position.getEndOffset() - firstOffset < newCount)) {
            replies.add(ShardState.DEFERRED);
        } else if (replies != null) {
            replies.add(
                    position.getEndOffset() - firstOffset == batch.getRecordCount()
                            ? new Reply.Applied(firstOffset, results.copyFrom(resultIndex))
                            : refusal);
        }
    }

    /** Returns why the keyed record of {@link #batch} is skipped, which settles nothing, or null. */
    private @Nullable Reply findKeyedApplyRefusal(CommandCursor command) {
        batch.next();
        int senderIndex = KeyedBatch.findSenderIndex(batch, command.getBodyIndex() + command.getBodyLength());
        if (versions.hasFormat(ReplicatedFormat.V5)
                && senderIndex != KeyedBatch.NO_SENDER
                && sessions.hasSenderEnded(command.getData(), senderIndex)) {
            return sessions.findFence(KeyedBatch.decodeSender(command.getData(), senderIndex));
        }
        return keys.findExpiry(KeyTimes.selectEarlierTime(KeyId.getTimeMillis(batch), getCreatedAtMillis(command)));
    }

    /** Follows the application of the keyed record at which {@link #batch} and {@link #view} are. */
    private void settleKey(CommandCursor command, int resultIndex) {
        long createdAtMillis = getCreatedAtMillis(command);
        keys.settleRecord(
                batch,
                versions.getFormatVersion(),
                view.getOffset(),
                results.getArray(),
                resultIndex,
                createdAtMillis,
                versions.hasFormat(ReplicatedFormat.V5)
                        ? computeExpiryMillis(batch, createdAtMillis)
                        : KeyTimes.NO_TIME);
    }

    /** Returns {@code verdict} with the times that apply gave it. {@code records} is at its record, which format 5 has applied. */
    KeyLookup.Settled addKeyTimes(KeyLookup.Settled verdict, AppliedRecordCursor records, int machineVersion) {
        view.setContext(records.getBatch().getArray(), records.getTimestampMillis(), machineVersion);
        view.setRecord(records.getOffset(), records.getBatch());
        long createdAtMillis = records.getCreatedAtMillis();
        return verdict.withTimes(createdAtMillis, computeExpiryMillis(records.getBatch(), createdAtMillis));
    }

    /** {@link #view} is at the current record of {@code record}. */
    private long computeExpiryMillis(RecordBatch record, long createdAtMillis) {
        return keys.getTimes()
                .computeExpiryMillis(
                        KeyId.getTimeMillis(record),
                        createdAtMillis,
                        view.getOffset(),
                        view.getTimestampMillis(),
                        machine.getKeyDeadlineMillis(view));
    }

    private long getCreatedAtMillis(CommandCursor command) {
        return versions.hasFormat(ReplicatedFormat.V5)
                ? KeyedBatch.getCreatedAtMillis(batch, command.getBodyIndex() + command.getBodyLength())
                : KeyTimes.NO_TIME;
    }

    /** Applies the last {@code newCount} records of a batch until the entry has sent {@code maxSentBytes}, and skips the others. */
    private void applyBatch(CommandCursor command, int newCount, int maxSentBytes) {
        int resultIndex = results.getLength();
        batch.wrap(command.getData(), command.getBodyIndex());
        view.setContext(command.getData(), position.getTimestampMillis(), versions.getMachineVersion());
        skipRecords(batch.getRecordCount() - newCount);
        int remainingCount = newCount;
        for (; view.getEntrySentBytes() < maxSentBytes && batch.next(); remainingCount--) {
            prefetcher.advanceRecord(position.getEndOffset());
            results.addResult(machine.apply(view.setRecord(position.allocateOffset(), batch)));
            sequenceRows.addRecord(batch);
        }
        if (remainingCount > 0) {
            deferRecords(remainingCount);
        }
        if (newCount > 0) {
            position.hashResults(results.getArray(), resultIndex, results.getLength() - resultIndex);
        }
    }

    private void deferRecords(int recordCount) {
        if (MessageStream.isStreamEpoch(batch.getEpoch())) {
            messages.getInbox().deferRecords(batch, recordCount);
        } else {
            sessions.deferRecords(batch, recordCount);
        }
        skipRecords(recordCount);
    }

    private void skipRecords(int recordCount) {
        for (int index = 0; index < recordCount; index++) {
            batch.next();
            prefetcher.advanceRecord(position.getEndOffset());
            results.addSkipped();
        }
    }

    private Reply changeMachine(byte[] change) {
        try {
            return applyChange(change, machine::applyChange);
        } catch (IllegalArgumentException refusal) {
            return new Reply.Failure(ErrorCode.INVALID_REQUEST, String.valueOf(refusal.getMessage()));
        }
    }

    private Reply applyChange(byte[] change, Function<RecordView, byte[]> method) {
        view.setContext(change, position.getTimestampMillis(), versions.getMachineVersion());
        byte[] result = method.apply(view.setRecord(position.getEndOffset(), 0, 0, change.length))
                .clone();
        position.hashResults(result, 0, result.length);
        return new Reply.Value(result);
    }

    /** Returns the indexes in a valid batch for which {@link StateMachine#growsState} holds or throws. */
    BitSet findGrowingRecords(byte[] records) {
        BitSet growing = new BitSet();
        view.setContext(records, position.getTimestampMillis(), versions.getMachineVersion());
        batch.wrap(records, 0);
        for (int index = 0; batch.next(); index++) {
            try {
                growing.set(index, machine.growsState(view.setRecord(-1, batch)));
            } catch (Throwable exception) {
                MachineFailures.rethrowIfFatal(exception);
                growing.set(index);
            }
        }
        return growing;
    }

    /**
     * Passes each result of {@link StateMachine#findPrerequisiteKey} with the index of its record in a valid batch. Returns why the
     * machine refuses the batch, or null.
     */
    Reply.@Nullable Failure findPrerequisiteKeys(byte[] records, ObjIntConsumer<IdempotencyKey> consumer) {
        view.setContext(records, position.getTimestampMillis(), versions.getMachineVersion());
        batch.wrap(records, 0);
        return runMachineCheck(() -> {
            for (int index = 0; batch.next(); index++) {
                String key =
                        machine.findPrerequisiteKey(view.setRecord(-1, batch)).orElse(null);
                if (key != null) {
                    long createdAtMillis = Limits.checkKeyTime(
                            "createdAtMillis of the prerequisite", machine.getPrerequisiteCreatedAtMillis(view));
                    consumer.accept(
                            new IdempotencyKey(view.copyKey(), Limits.checkIdempotencyKey(key), createdAtMillis),
                            index);
                }
            }
        });
    }

    /** Returns why the machine refuses the record of a valid keyed batch, or null. */
    Reply.@Nullable Failure findKeyedRefusal(byte[] records, boolean isReplay) {
        view.setContext(records, position.getTimestampMillis(), versions.getMachineVersion());
        batch.wrap(records, 0).next();
        return runMachineCheck(() -> {
            machine.checkKeyedRecord(view.setRecord(-1, batch));
            machine.checkRecordKey(view.copyKey());
            if (isReplay) {
                machine.checkReplay(view);
            }
        });
    }

    /** Returns why {@link StateMachine#checkRecordKey} refuses {@code recordKey}, or null. */
    Reply.@Nullable Failure findRecordKeyRefusal(byte[] recordKey) {
        return runMachineCheck(() -> machine.checkRecordKey(recordKey));
    }

    private static Reply.@Nullable Failure runMachineCheck(Runnable check) {
        try {
            check.run();
            return null;
        } catch (Throwable exception) {
            MachineFailures.rethrowIfFatal(exception);
            return new Reply.Failure(
                    ErrorCode.INVALID_REQUEST,
                    Objects.requireNonNullElseGet(exception.getMessage(), exception::toString));
        }
    }
}
