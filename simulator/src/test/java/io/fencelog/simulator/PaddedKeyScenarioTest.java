package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counters that have the syntax of a ULID. */
class PaddedKeyScenarioTest extends KeyScenario {
    private static final String PADDING = "0".repeat(24);

    @ParameterizedTest
    @CsvSource({"0a, 0A", "AB, ab", "aB, Ab"})
    void otherSpellingDoesNotGetTheOutcomeOfTheFirst(String firstCounter, String secondCounter) {
        KeyedPayment first = new KeyedPayment(createPayment(SHARD), PADDING + firstCounter);
        KeyedPayment second = new KeyedPayment(first.payment(), PADDING + secondCounter);
        settle(first.createAppend());
        saveSnapshot(1);
        trimBefore(getEndOffset());

        assertRefused(second);
        assertDuplicates(List.of(first));
    }

    @ParameterizedTest
    @CsvSource({
        "1000000000000000000000000a, 1000000000000000000000000A",
        "7Zzzzzzzzzzzzzzzzzzzzzzzzz, 7zzzzzzzzzzzzzzzzzzzzzzzzz",
        "0000000000ABCDEFGHJKMNPQRS, 0000000000abcdefghjkmnpqrs"
    })
    void otherSpellingOfAnyLookalikeIsRefusedAlsoAfterARestoration(String firstKey, String secondKey) {
        KeyedPayment first = new KeyedPayment(createPayment(SHARD), firstKey);
        KeyedPayment second = new KeyedPayment(first.payment(), secondKey);
        settle(first.createAppend());
        assertRefused(second);

        loseRuns(ALL_NODE_IDS);
        callWithRetries(createAbandonment(1), SHARD);

        assertRefused(second);
        assertDuplicates(List.of(first));
    }

    @Test
    void lookalikeOfFormat4IsADuplicateInEitherSpellingAlsoAfterARestoration() {
        startCluster(Profile.createFixed(1), Release.FORMAT_4);
        KeyedPayment logged = new KeyedPayment(createPayment(SHARD), "1" + PADDING + "a");
        List<KeyedPayment> spellings = List.of(logged, new KeyedPayment(logged.payment(), "1" + PADDING + "A"));
        settle(logged.createAppend());
        new Upgrade(simulation).finishUpgrade();
        assertDuplicates(spellings);

        loseRuns(ALL_NODE_IDS);
        callWithRetries(createAbandonment(1), SHARD);

        assertDuplicates(spellings);
    }

    @Test
    void paddedKeyOfFormat4KeepsItsSpellingAfterTheUpgrade() {
        startCluster(Profile.createFixed(1), Release.FORMAT_4);
        KeyedPayment logged = new KeyedPayment(createPayment(SHARD), PADDING + "aB");
        settle(logged.createAppend());

        new Upgrade(simulation).finishUpgrade();

        assertRefused(new KeyedPayment(logged.payment(), PADDING + "ab"));
        assertDuplicates(List.of(logged));
    }

    @Test
    void keyOfFormat3IsADuplicateInEitherSpelling() {
        startCluster(Profile.createFixed(1), Release.FORMAT_3);
        KeyedPayment logged = new KeyedPayment(createPayment(SHARD), PADDING + "ab");
        settle(logged.createAppend());

        new Upgrade(simulation).finishUpgrade();

        assertDuplicates(List.of(logged, new KeyedPayment(logged.payment(), PADDING + "AB")));
    }

    private void assertRefused(KeyedPayment payment) {
        for (Request request : List.of(payment.createAppend(), payment.createResolve(), payment.createLookup())) {
            // The checks of a socket's replies allow no INVALID_REQUEST.
            CompletableFuture<Reply> reply = new CompletableFuture<>();
            getReplica(1).serve(request, reply::complete);
            assertThat(awaitAnswer(reply)).isEqualTo(ErrorCode.INVALID_REQUEST);
        }
    }
}
