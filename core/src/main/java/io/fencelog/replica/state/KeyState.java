package io.fencelog.replica.state;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.storage.keys.KeyBuffer;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.keys.KeyLookup;
import java.io.DataInput;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's log determines about its idempotency keys, except their verdicts, which go to the {@link KeyIndex}. Apply
 * does not look keys up: a leader proposes a record or a fence only for a key that is absent.
 */
public final class KeyState {
    private final KeyBuffer unindexedKeys = new KeyBuffer();
    private final KeyTimeState times = new KeyTimeState();
    private long count;
    private long contentHash;
    private long clockMillis;
    private long horizonMillis;
    private long reconciledGeneration;

    // Snapshots and the state hash have the following two fields from format 4 on.
    private boolean hasFormat4;
    private long retentionMillis;
    private long spellingScanIndex;

    /** See {@link Command.OpenShard}. Unless it is 0, a snapshot has it, and the complement of {@link #retentionMillis}. */
    private long newKeysSinceMillis;

    /** Returns the number of keys that were ever settled, which is the ordinal of the next one. */
    public long getCount() {
        return count;
    }

    /** Returns the result of {@link #extendIdHash} over the IDs of all ordinals, from 0. */
    public long getIdHash() {
        return contentHash;
    }

    public static long extendIdHash(long idHash, KeyId id) {
        return Hashing.combine(idHash, id.lowBits());
    }

    /** See {@link Command.ExpireKeys}. */
    public long getClockMillis() {
        return clockMillis;
    }

    public long getHorizonMillis() {
        return horizonMillis;
    }

    public KeyTimeState getTimes() {
        return times;
    }

    /** See {@link Command.AdvanceSpellingScan}. */
    public long getSpellingScanIndex() {
        return spellingScanIndex;
    }

    public boolean isReconciled(long lostGeneration) {
        return reconciledGeneration >= lostGeneration;
    }

    /** Passes on what was applied since the last call. It precedes every reply and lookup that follows those entries. */
    public void updateIndex(KeyIndex index) {
        index.setHorizonMillis(horizonMillis);
        index.addKeys(unindexedKeys);
        unindexedKeys.clear();
    }

    /** Replaces {@link #updateIndex} in a copy of the state that has no index. */
    public void discardUnindexedKeys() {
        unindexedKeys.clear();
    }

    /** Returns {@code KEY_EXPIRED} if the time of an absent key is below the horizon, or null. */
    Reply.@Nullable Failure findExpiry(long timeMillis) {
        return KeyTimes.isExpired(timeMillis, horizonMillis) ? createExpiry(timeMillis) : null;
    }

    public static Reply.Failure createExpiry(long timeMillis) {
        return new Reply.Failure(
                ErrorCode.KEY_EXPIRED,
                describeTime(timeMillis)
                        + ", which is older than idempotencyKeyRetentionMillis; it may have committed, and cannot commit now");
    }

    /** Begins the message of a refusal that a key's time causes. */
    public static String describeTime(long timeMillis) {
        return "the idempotency key has time=%s, from createdAtMillis or because it reads as a ULID or UUIDv7"
                .formatted(Instant.ofEpochMilli(timeMillis));
    }

    /**
     * Returns a refusal if an absent key may have been settled before a generation that release 0.4.0 started, or
     * null. Such a shard is open without {@link Command.ReconcileKeys}. The time in a key proves nothing,
     * because its caller's clock may be ahead.
     */
    public Reply.@Nullable Failure findUnreconciledLoss(long lostGeneration) {
        if (isReconciled(lostGeneration)) {
            return null;
        }
        return new Reply.Failure(
                ErrorCode.UNAVAILABLE,
                "the idempotency key may have committed in the history that the shard lost at generation=%d; reconcile the lost payments, then run `fencelog keys reconcile`"
                        .formatted(lostGeneration),
                new FailureDetails.ClosedShard());
    }

    /**
     * Returns {@code HISTORY_LOST} if the time of an absent key shows that the lost history may have settled or
     * expired it, or null.
     */
    public Reply.@Nullable Failure findPossibleLoss(long timeMillis, long lostGeneration, long recoveryMillis) {
        long minTimeMillis = newKeysSinceMillis == 0 ? recoveryMillis : newKeysSinceMillis;
        if (lostGeneration == 0 || timeMillis == KeyTimes.NO_TIME || timeMillis >= minTimeMillis) {
            return null;
        }
        return new Reply.Failure(
                ErrorCode.HISTORY_LOST,
                "%s, and the shard may have lost requests from before %s; it has no verdict until an administrator replays it, or runs `fencelog keys reconcile --new-keys-since`"
                        .formatted(describeTime(timeMillis), Instant.ofEpochMilli(minTimeMillis)));
    }

    /** Returns a refusal if the applied {@link Command.OpenShard} with {@code timeMillis} has left an earlier time in effect, or null. */
    public Reply.@Nullable Failure findIgnoredTime(int shard, long timeMillis) {
        if (newKeysSinceMillis == 0 || timeMillis <= newKeysSinceMillis) {
            return null;
        }
        return new Reply.Failure(
                ErrorCode.INVALID_REQUEST,
                "shard=%d is open, and already counts absent keys since %s as new; that time cannot be raised to %s, so replay the lost requests in between"
                        .formatted(shard, Instant.ofEpochMilli(newKeysSinceMillis), Instant.ofEpochMilli(timeMillis)));
    }

    /** Within a generation the time only decreases, so a delayed command changes nothing. */
    void acceptKeysSince(long timeMillis) {
        if (timeMillis != 0 && (newKeysSinceMillis == 0 || timeMillis < newKeysSinceMillis)) {
            newKeysSinceMillis = timeMillis;
        }
    }

    /** Settles the key of the current record of {@code batch} without allocation. See {@link KeyBuffer#addRecord}. */
    void settleRecord(
            RecordBatch batch,
            int formatVersion,
            long offset,
            byte[] results,
            int resultIndex,
            long createdAtMillis,
            long expiryMillis) {
        unindexedKeys.addRecord(batch, formatVersion, offset, results, resultIndex, createdAtMillis, expiryMillis);
        countKey(KeyId.getTimeMillis(batch), KeyId.getLowBits(batch), createdAtMillis, expiryMillis);
    }

    private void settleKey(KeyId id, KeyLookup.Settled verdict) {
        unindexedKeys.addVerdict(id, verdict);
        countKey(id.timeMillis(), id.lowBits(), verdict.createdAtMillis(), verdict.expiryMillis());
    }

    private void countKey(long idTimeMillis, long lowBits, long createdAtMillis, long expiryMillis) {
        times.recordKey(idTimeMillis, createdAtMillis, expiryMillis);
        contentHash = Hashing.combine(contentHash, lowBits);
        count++;
    }

    /** The leader found the key absent while its time was valid, so never holds even if that time has expired since. */
    Reply fenceKey(Command.FenceKey fence, long timestampMillis) {
        settleKey(fence.id(), KeyTimeState.createVerdict(fence, timestampMillis));
        return createNeverReply();
    }

    Reply fenceKey(KeyId id) {
        Reply expiry = findExpiry(id.timeMillis());
        if (expiry != null) {
            return expiry;
        }
        settleKey(id, KeyLookup.Settled.FENCE);
        return createNeverReply();
    }

    private static Reply createNeverReply() {
        return new Reply.Verdicts(false, List.of(RecordVerdict.of(RecordVerdict.Status.NEVER)));
    }

    Reply storeLostKey(KeyId id) {
        if (!id.isExpired(horizonMillis)) {
            settleKey(id, KeyLookup.Settled.LOST);
        }
        return new Reply.Done();
    }

    Reply storeKey(Command.StoreKey command) {
        if (!command.id().isExpired(horizonMillis)) {
            settleKey(command.id(), KeyLookup.Settled.ofCommand(command));
        }
        return new Reply.Done();
    }

    Reply storeTimedKey(Command.StoreTimedKey command) {
        settleKey(command.verdict().id(), KeyLookup.Settled.ofCommand(command));
        return new Reply.Done();
    }

    Reply advanceSpellingScan(Command.AdvanceSpellingScan command) {
        spellingScanIndex = Math.max(spellingScanIndex, command.nextIndex());
        return new Reply.Done();
    }

    /** An earlier snapshot lacks the retention, so every replica continues from one estimate. Only the state hash uses it. */
    void raiseFormat(int formatVersion) {
        if (!hasFormat4 && formatVersion >= ReplicatedFormat.V4) {
            hasFormat4 = true;
            retentionMillis = clockMillis == 0 ? 0 : Math.max(1, clockMillis - horizonMillis);
        }
    }

    Reply expireKeys(Command.ExpireKeys expiry) {
        clockMillis = expiry.clockMillis();
        retentionMillis = expiry.retentionMillis();
        horizonMillis = Math.max(horizonMillis, expiry.clockMillis() - expiry.retentionMillis());
        return new Reply.Done();
    }

    /** Returns the refusal of an operator's command that names another generation or too many keys, or null. */
    public Reply.@Nullable Failure findMismatch(long generation, long abandonedCount, long lostGeneration) {
        if (generation == lostGeneration && abandonedCount <= count) {
            return null;
        }
        return new Reply.Failure(
                ErrorCode.INVALID_REQUEST,
                "generation=%d and abandonedCount=%d do not fit the shard, which has generation=%d and %d keys"
                        .formatted(generation, abandonedCount, lostGeneration, count));
    }

    Reply reconcileKeys(Command.ReconcileKeys reconciliation, long lostGeneration) {
        Reply mismatch = findMismatch(reconciliation.generation(), reconciliation.abandonedCount(), lostGeneration);
        if (mismatch != null) {
            return mismatch;
        }
        if (!isReconciled(lostGeneration)) {
            newKeysSinceMillis = 0;
        }
        reconciledGeneration = lostGeneration;
        return new Reply.Done();
    }

    long getContentHash() {
        return Arrays.stream(getFields()).reduce(0, Hashing::combine);
    }

    StateMachine.Snapshot snapshot() {
        return StateMachine.Snapshot.ofLongs(getFields());
    }

    void restore(DataInput input, int formatVersion) throws IOException {
        count = input.readLong();
        contentHash = input.readLong();
        clockMillis = input.readLong();
        horizonMillis = input.readLong();
        reconciledGeneration = input.readLong();
        hasFormat4 = formatVersion >= ReplicatedFormat.V4;
        if (hasFormat4) {
            retentionMillis = input.readLong();
            spellingScanIndex = input.readLong();
            if (retentionMillis < 0) {
                retentionMillis = ~retentionMillis;
                newKeysSinceMillis = input.readLong();
            }
        }
    }

    private long[] getFields() {
        return LongStream.concat(
                        LongStream.of(count, contentHash, clockMillis, horizonMillis, reconciledGeneration),
                        hasFormat4 ? getFormat4Fields() : LongStream.empty())
                .toArray();
    }

    private LongStream getFormat4Fields() {
        return newKeysSinceMillis == 0
                ? LongStream.of(retentionMillis, spellingScanIndex)
                : LongStream.of(~retentionMillis, spellingScanIndex, newKeysSinceMillis);
    }
}
