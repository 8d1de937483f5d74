package io.fencelog.replica.state;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.keys.KeyLookup;
import java.io.DataInput;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's log determines about its idempotency keys, except their verdicts, which go to the {@link KeyIndex}. Apply
 * does not look keys up: a leader proposes a record or a fence only for a key that is absent.
 */
public final class KeyState {
    private final List<SettledKey> unindexedKeys = new ArrayList<>();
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

    private record SettledKey(KeyId id, KeyLookup.Settled verdict) {}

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
        if (!unindexedKeys.isEmpty()) {
            unindexedKeys.forEach(key -> index.addKey(key.id, key.verdict));
            unindexedKeys.clear();
        }
    }

    /** Replaces {@link #updateIndex} in a copy of the state that has no index. */
    public void discardUnindexedKeys() {
        unindexedKeys.clear();
    }

    /** Returns {@code KEY_EXPIRED} if {@code id} is below the horizon, or null. */
    public Reply.@Nullable Failure findExpiry(KeyId id) {
        return id.isExpired(horizonMillis) ? createExpiry(id) : null;
    }

    public static Reply.Failure createExpiry(KeyId id) {
        return new Reply.Failure(
                ErrorCode.KEY_EXPIRED,
                "the idempotency key reads as a ULID or UUIDv7 with time=%s, which is older than idempotencyKeyRetentionMillis; it may have committed, and cannot commit now"
                        .formatted(Instant.ofEpochMilli(id.timeMillis())));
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
     * Returns {@code HISTORY_LOST} if the time in the absent key {@code id} shows that the lost history may have settled or
     * expired it, or null.
     */
    public Reply.@Nullable Failure findPossibleLoss(KeyId id, long lostGeneration, long recoveryMillis) {
        long minTimeMillis = newKeysSinceMillis == 0 ? recoveryMillis : newKeysSinceMillis;
        if (lostGeneration == 0 || !id.hasTime() || id.timeMillis() >= minTimeMillis) {
            return null;
        }
        return new Reply.Failure(
                ErrorCode.HISTORY_LOST,
                "the idempotency key reads as a ULID or UUIDv7 with time=%s, and the shard may have lost requests from before %s; it has no verdict until an administrator replays it, or runs `fencelog keys reconcile --new-keys-since`"
                        .formatted(Instant.ofEpochMilli(id.timeMillis()), Instant.ofEpochMilli(minTimeMillis)));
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

    void settleKey(KeyId id, KeyLookup.Settled verdict) {
        unindexedKeys.add(new SettledKey(id, verdict));
        contentHash = extendIdHash(contentHash, id);
        count++;
    }

    Reply fenceKey(KeyId id) {
        Reply expiry = findExpiry(id);
        if (expiry != null) {
            return expiry;
        }
        settleKey(id, KeyLookup.Settled.FENCE);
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
            settleKey(command.id(), new KeyLookup.Settled(command.offset(), command.payloadHash(), command.result()));
        }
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
