package io.fencelog.replica.state;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.Reply;
import io.fencelog.storage.keys.KeyLookup;
import java.io.DataInput;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;

/** What a shard's log determines about {@code createdAtMillis}: which keys expire by it, and whether one has. From format 5 on. */
public final class KeyTimeState {
    /** The largest time that an index entry can store. */
    private static final long MAX_EXPIRY_MILLIS = (1L << 47) - 1;

    /** The ascending offsets from which the requirement was alternately on and off. A restored key needs that of its record. */
    private long[] switchOffsets = {};

    private long metadataVersion;

    /** The lowest expiry that was ever stored for an ID without a time. */
    private long minExpiryMillis = KeyTimes.NO_TIME;

    private long maxCreatedAtMillis = KeyTimes.NO_TIME;

    /** Returns the applied value of the setting {@code requireKeyTime}. */
    public boolean isRequired() {
        return switchOffsets.length % 2 == 1;
    }

    /** Returns the version of the metadata from which {@link #isRequired} was taken, or 0. */
    public long getMetadataVersion() {
        return metadataVersion;
    }

    public long getMaxCreatedAtMillis() {
        return maxCreatedAtMillis;
    }

    /** Returns whether a key without a time of its own is absent at {@code horizonMillis}, although it was settled. */
    public boolean hasExpiredKeys(long horizonMillis) {
        return KeyTimes.isExpired(minExpiryMillis, horizonMillis);
    }

    /** Returns the verdict that {@code fence} stores at the logged time {@code timestampMillis}. */
    public static KeyLookup.Settled createVerdict(Command.FenceKey fence, long timestampMillis) {
        return KeyLookup.Settled.FENCE.withTimes(
                fence.createdAtMillis(),
                fence.canExpire() ? Math.max(fence.createdAtMillis(), timestampMillis) : KeyTimes.NO_TIME);
    }

    /**
     * Returns the {@link KeyLookup.Settled#expiryMillis} of the record at {@code offset}.
     *
     * @param deadlineMillis see {@link io.fencelog.api.StateMachine#getKeyDeadlineMillis}
     */
    long computeExpiryMillis(
            long idTimeMillis, long createdAtMillis, long offset, long timestampMillis, long deadlineMillis) {
        long minMillis = Math.min(deadlineMillis, MAX_EXPIRY_MILLIS);
        if (idTimeMillis != KeyTimes.NO_TIME) {
            return minMillis > idTimeMillis ? minMillis : KeyTimes.NO_TIME;
        }
        return createdAtMillis != KeyTimes.NO_TIME && wasRequiredAt(offset)
                ? Math.max(Math.max(createdAtMillis, timestampMillis), minMillis)
                : KeyTimes.NO_TIME;
    }

    void recordKey(long idTimeMillis, long createdAtMillis, long expiryMillis) {
        maxCreatedAtMillis = Math.max(maxCreatedAtMillis, createdAtMillis);
        if (idTimeMillis == KeyTimes.NO_TIME) {
            minExpiryMillis = KeyTimes.selectEarlierTime(minExpiryMillis, expiryMillis);
        }
    }

    /** {@code endOffset} is that of the next record. */
    Reply setRequirement(Command.RequireKeyTime command, long endOffset) {
        if (command.metadataVersion() > metadataVersion) {
            metadataVersion = command.metadataVersion();
            if (command.isRequired() != isRequired()) {
                int count = switchOffsets.length;
                switchOffsets = count > 0 && switchOffsets[count - 1] == endOffset
                        ? Arrays.copyOf(switchOffsets, count - 1)
                        : LongStream.concat(Arrays.stream(switchOffsets), LongStream.of(endOffset))
                                .toArray();
            }
        }
        return new Reply.Done();
    }

    /** Returns what a snapshot and the state hash have. */
    LongStream getFields() {
        return LongStream.concat(
                LongStream.of(metadataVersion, minExpiryMillis, maxCreatedAtMillis, switchOffsets.length),
                Arrays.stream(switchOffsets));
    }

    void restore(DataInput input) throws IOException {
        metadataVersion = input.readLong();
        minExpiryMillis = input.readLong();
        maxCreatedAtMillis = input.readLong();
        switchOffsets = new long[Math.toIntExact(input.readLong())];
        for (int index = 0; index < switchOffsets.length; index++) {
            switchOffsets[index] = input.readLong();
        }
    }

    private boolean wasRequiredAt(long offset) {
        int count = switchOffsets.length;
        while (count > 0 && switchOffsets[count - 1] > offset) {
            count--;
        }
        return count % 2 == 1;
    }
}
