package io.fencelog.replica.serve;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.replica.state.KeySpellings;
import io.fencelog.storage.keys.KeyLookup;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySearchTest {
    private final List<KeyLookup> verdicts = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "NORMALIZED, 01ARZ3NDEKTSV4RRFFQ69G5fav, 1",
        "CASE_SENSITIVE_IDS, 01ARZ3NDEKTSV4RRFFQ69G5fav, 1",
        "CASE_SENSITIVE_ENTRIES, Rent, 1",
        "CASE_SENSITIVE_ENTRIES, 01ARZ3NDEKTSV4RRFFQ69G5FAV, 2",
        "CASE_SENSITIVE_ENTRIES, 01ARZ3NDEKTSV4RRFFQ69G5fav, 3"
    })
    void looksUpOnlySpellingsThatTheIndexMayHold(KeySpellings spellings, String text, int expectedLookupCount) {
        List<KeyId> ids = new ArrayList<>();

        createSearch(text, spellings)
                .findVerdict(
                        (id, callback) -> {
                            ids.add(id);
                            callback.accept(KeyLookup.Missing.ABSENT);
                        },
                        verdicts::add);

        assertThat(ids).hasSize(expectedLookupCount).doesNotHaveDuplicates();
        assertThat(verdicts).containsExactly(KeyLookup.Missing.ABSENT);
    }

    @Test
    void fenceOfAnotherSpellingIsNoVerdictWhileTheThirdIsUnknown() {
        Iterator<KeyLookup> lookups = List.<KeyLookup>of(
                        KeyLookup.Missing.ABSENT, KeyLookup.Settled.FENCE, KeyLookup.Missing.UNKNOWN)
                .iterator();

        createSearch("01ARZ3NDEKTSV4RRFFQ69G5fav", KeySpellings.CASE_SENSITIVE_ENTRIES)
                .findVerdict((id, callback) -> callback.accept(lookups.next()), verdicts::add);

        assertThat(verdicts).containsExactly(KeyLookup.Missing.UNKNOWN);
    }

    private static KeySearch createSearch(String text, KeySpellings spellings) {
        IdempotencyKey key = new IdempotencyKey(new byte[] {'1'}, text);
        return KeySearch.of(key.getId(), key, spellings);
    }
}
