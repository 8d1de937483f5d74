package io.fencelog.replica;

import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.replica.state.KeySpellings;
import io.fencelog.storage.keys.KeyLookup;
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
 */
record KeySearch(KeyId id, List<KeyId> spellingIds, boolean provesAbsence) {
    static KeySearch of(KeyId id, @Nullable IdempotencyKey key, KeySpellings spellings) {
        return new KeySearch(
                id,
                key != null && spellings == KeySpellings.CASE_SENSITIVE_ENTRIES ? key.listSpellingIds() : List.of(id),
                key != null || spellings == KeySpellings.NORMALIZED);
    }

    static KeySearch ofBatch(byte[] keyedBatch, KeySpellings spellings) {
        RecordBatch batch = new RecordBatch().wrap(keyedBatch, 0);
        batch.next();
        return of(KeyId.of(batch), KeyedBatch.decodeKey(batch), spellings);
    }

    /** Returns the search for the {@linkplain KeyId#toReplayMarker replay markers} of this key. */
    KeySearch toMarkerSearch() {
        return new KeySearch(id, spellingIds.stream().map(KeyId::toReplayMarker).toList(), provesAbsence);
    }

    /**
     * The spelling as sent keeps its own verdict, which was final. Of the other two, a record outranks a fence, because after
     * never the caller would pay again.
     */
    void findVerdict(BiConsumer<KeyId, Consumer<KeyLookup>> index, Consumer<KeyLookup> callback) {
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
