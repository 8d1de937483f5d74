package io.fencelog.replica.state;

import io.fencelog.api.ShardMessage;
import io.fencelog.api.StateMachine;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.ReplicatedFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;

/** Asks a machine for the messages of records that it is not applying. */
public final class MessageFinder {
    private final StateMachine machine;
    private final long timestampMillis;
    private final int machineVersion;
    private final int formatVersion;
    private final MachineVersionHistory machineVersions;
    private final MutableRecordView view = new MutableRecordView();

    MessageFinder(
            StateMachine machine,
            long timestampMillis,
            int machineVersion,
            int formatVersion,
            MachineVersionHistory machineVersions) {
        this.machineVersions = machineVersions;
        this.machine = machine;
        this.timestampMillis = timestampMillis;
        this.machineVersion = machineVersion;
        this.formatVersion = formatVersion;
    }

    /** Passes each result of {@link StateMachine#predictMessages} with the index of its record in a valid batch. */
    public void predictMessages(byte[] records, ObjIntConsumer<ShardMessage> consumer) {
        view.setFormatVersion(formatVersion);
        view.setContext(records, timestampMillis, machineVersion);
        RecordBatch batch = new RecordBatch().wrap(records, 0);
        for (int index = 0; batch.next(); index++) {
            for (ShardMessage message : machine.predictMessages(view.setRecord(-1, batch))) {
                consumer.accept(message, index);
            }
        }
    }

    /** Passes the results of {@link StateMachine#recoverMessages} for each record of {@code entry}. */
    public void recoverMessages(AppliedEntry entry, Consumer<ShardMessage> consumer) {
        recoverMessages(entry, offset -> true, consumer);
    }

    /** As {@link #recoverMessages(AppliedEntry, Consumer)}, for the records that {@code offsetFilter} accepts. */
    public void recoverMessages(AppliedEntry entry, LongPredicate offsetFilter, Consumer<ShardMessage> consumer) {
        for (AppliedRecordCursor records = new AppliedRecordCursor(entry); records.next(); ) {
            if (!offsetFilter.test(records.getOffset())) {
                continue;
            }
            // Format 2 omits the request ID. An orphan must not count as identified by an ID that a retry may not look
            // up.
            view.setFormatVersion(hasCaseSensitiveId(records.getBatch()) ? ReplicatedFormat.V2 : formatVersion);
            int recordVersion = machineVersions.findVersion(records.getOffset(), machineVersion);
            boolean isVersionKnown = recordVersion != MachineVersionHistory.UNKNOWN_VERSION;
            view.setContext(
                    records.getBatch().getArray(),
                    records.getTimestampMillis(),
                    isVersionKnown ? recordVersion : machineVersion);
            List<ShardMessage> messages = machine.recoverMessages(
                    view.setRecord(records.getOffset(), records.getBatch()), records.copyResult());
            // A skipped message is reported, whereas one that differs from the original would not be.
            if (isVersionKnown || !view.wasMachineVersionRead()) {
                messages.forEach(consumer);
            }
        }
    }

    private static boolean hasCaseSensitiveId(RecordBatch batch) {
        return KeyId.isKeyEpoch(batch.getEpoch())
                && !KeyedBatch.decodeKey(batch).getId().equals(KeyId.of(batch));
    }
}
