package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.LookalikeKey;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.state.KeySpellings;
import io.fencelog.storage.keys.KeyLookup;
import io.fencelog.storage.keys.PayloadHash;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The lookups that find the verdict of one idempotency key. Only a shard with keys of replicated format 2 needs more than one.
 *
 * @param id what the request reserves and settles. No other spelling can gain an entry, so none needs a reservation
 * @param spellingIds what the index may hold, starting with the spelling as sent
 * @param provesAbsence false if the caller gave only a request ID, and the key may have another one
 * @param lookalikeKey null unless another spelling of the key may be another request
 * @param createdAtMillis the time that the call states, or {@link KeyTimes#NO_TIME}
 */
public record KeySearch(
        KeyId id,
        List<KeyId> spellingIds,
        boolean provesAbsence,
        @Nullable LookalikeKey lookalikeKey,
        long createdAtMillis) {
    public KeySearch(KeyId id, List<KeyId> spellingIds, boolean provesAbsence) {
        this(id, spellingIds, provesAbsence, null, KeyTimes.NO_TIME);
    }

    static KeySearch of(KeyId id, @Nullable IdempotencyKey key, KeySpellings spellings) {
        return of(id, key, spellings, key == null ? KeyTimes.NO_TIME : key.createdAtMillis());
    }

    private static KeySearch of(KeyId id, @Nullable IdempotencyKey key, KeySpellings spellings, long createdAtMillis) {
        return new KeySearch(
                id,
                key != null && spellings == KeySpellings.CASE_SENSITIVE_ENTRIES ? key.listSpellingIds() : List.of(id),
                key != null || spellings == KeySpellings.NORMALIZED,
                key == null ? null : LookalikeKey.parseKey(key.text()),
                createdAtMillis);
    }

    public static KeySearch ofBatch(byte[] keyedBatch, KeySpellings spellings) {
        RecordBatch batch = new RecordBatch().wrap(keyedBatch, 0);
        batch.next();
        KeyId id = KeyId.of(batch);
        long createdAtMillis = KeyedBatch.getCreatedAtMillis(batch, keyedBatch.length);
        return spellings == KeySpellings.CASE_SENSITIVE_ENTRIES
                ? of(id, KeyedBatch.decodeKey(batch), spellings, createdAtMillis)
                : new KeySearch(id, List.of(id), true, LookalikeKey.findInRecord(batch), createdAtMillis);
    }

    /** Returns the earlier of the time in the key and {@link #createdAtMillis}, or {@link KeyTimes#NO_TIME}. */
    long getTimeMillis() {
        return KeyTimes.selectEarlierTime(id.timeMillis(), createdAtMillis);
    }

    /** Returns a refusal if {@code lookup} is the verdict of a record that may belong to another request, or null. */
    Reply.@Nullable Failure findSpellingRefusal(KeyLookup lookup) {
        return lookalikeKey != null
                        && lookup instanceof KeyLookup.Settled settled
                        && PayloadHash.hasOtherSpelling(settled.payloadHash(), lookalikeKey)
                ? new Reply.Failure(
                        ErrorCode.INVALID_REQUEST,
                        "idempotencyKey reads as a ULID, and the record at offset=%d has it in another letter case, so this spelling cannot commit; use that spelling for the same request, or add a prefix to the key for another"
                                .formatted(settled.offset()))
                : null;
    }

    /** Returns the search for the {@linkplain KeyId#toReplayMarker replay markers} of this key. */
    KeySearch toMarkerSearch() {
        return new KeySearch(id, spellingIds.stream().map(KeyId::toReplayMarker).toList(), provesAbsence);
    }

    /**
     * The spelling as sent keeps its own verdict, which was final. Of the other two, a record outranks a fence, because after
     * never the caller would pay again.
     */
    public void findVerdict(BiConsumer<KeyId, Consumer<KeyLookup>> index, Consumer<KeyLookup> callback) {
        lookUpSpelling(index, 0, KeyLookup.Missing.ABSENT, callback);
    }

    private void lookUpSpelling(
            BiConsumer<KeyId, Consumer<KeyLookup>> index,
            int position,
            KeyLookup previous,
            Consumer<KeyLookup> callback) {
        index.accept(spellingIds.get(position), lookup -> {
            boolean isAbsent = lookup == KeyLookup.Missing.ABSENT;
            boolean isOtherFence = position > 0 && lookup instanceof KeyLookup.Settled settled && settled.isFence();
            KeyLookup best = isAbsent ? previous : lookup;
            if ((isAbsent || isOtherFence) && position + 1 < spellingIds.size()) {
                lookUpSpelling(index, position + 1, best, callback);
            } else {
                callback.accept(best);
            }
        });
    }
}
