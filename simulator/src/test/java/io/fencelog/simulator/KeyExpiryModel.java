package io.fencelog.simulator;

import io.fencelog.api.LogRecord;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.SessionId;
import java.util.HashMap;
import java.util.Map;

/** Until when a shard must keep each idempotency key, by its committed log. It shares no logic with the apply rules. */
final class KeyExpiryModel {
    private final RecordHistory history;
    private final Map<KeyId, Long> expiriesById = new HashMap<>();
    private boolean requiresTime;

    KeyExpiryModel(RecordHistory history) {
        this.history = history;
    }

    /** Returns whether the entry of {@code id}, if it has one, may be gone at {@code horizonMillis}. */
    boolean isExpired(KeyId id, long horizonMillis) {
        Long expiryMillis = expiriesById.get(id);
        return expiryMillis == null ? id.isExpired(horizonMillis) : expiryMillis < horizonMillis;
    }

    /** Follows {@link RecordHistory#addEntry}. {@code formatVersion} is that before the entry. */
    void addEntry(AppliedEntry applied, int formatVersion) {
        AppliedRecordCursor records = new AppliedRecordCursor(applied);
        boolean hasRecord = records.next();
        boolean hasTimes = formatVersion >= ReplicatedFormat.V5;
        for (CommandCursor commands = new CommandCursor(applied.entry()); commands.next(); ) {
            int endIndex = commands.getBodyIndex() + commands.getBodyLength();
            for (; hasRecord && records.getBatch().getKeyIndex() <= endIndex; hasRecord = records.next()) {
                if (hasTimes) {
                    addRecord(history.getRecord(records.getOffset()));
                }
            }
            CommandType type = CommandType.findById(commands.getType());
            if (type == null || type == CommandType.APPEND) {
                continue;
            }
            Command command = type.decodeBody(commands.getData(), commands.getBodyIndex(), commands.getBodyLength());
            if (command instanceof Command.RequireKeyTime requirement) {
                requiresTime = requirement.isRequired();
            } else if (command instanceof Command.FenceKey fence
                    && requiresTime
                    && !fence.id().hasTime()) {
                expiriesById.put(fence.id(), Math.max(fence.createdAtMillis(), commands.getTimestampMillis()));
            }
        }
    }

    private void addRecord(LogRecord record) {
        if (record.idempotencyKey() == null) {
            return;
        }
        KeyId id = KeyId.of(SessionId.of(record.requestId()), record.requestId().sequence());
        long expiryMillis = id.timeMillis();
        if (!id.hasTime()) {
            expiryMillis = requiresTime && record.createdAtMillis() != 0
                    ? Math.max(record.createdAtMillis(), record.timestampMillis())
                    : Long.MAX_VALUE;
        }
        if (LedgerOperation.decode(record.payload()) instanceof LedgerOperation.Hold hold) {
            expiryMillis = Math.max(expiryMillis, record.timestampMillis() + hold.timeoutMillis());
        }
        expiriesById.put(id, expiryMillis);
    }
}
