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

/** Zero-padded counters that have the syntax of a ULID. */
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

        for (Request request : List.of(second.createAppend(), second.createResolve(), second.createLookup())) {
            // The checks of a socket's replies allow no INVALID_REQUEST.
            CompletableFuture<Reply> reply = new CompletableFuture<>();
            getReplica(1).serve(request, reply::complete);
            assertThat(awaitAnswer(reply)).isEqualTo(ErrorCode.INVALID_REQUEST);
        }
        assertDuplicates(List.of(first));
    }

    @Test
    void keyOfFormat3IsADuplicateInEitherSpelling() {
        startCluster(Profile.createFixed(1), Release.FORMAT_3);
        KeyedPayment logged = new KeyedPayment(createPayment(SHARD), PADDING + "ab");
        settle(logged.createAppend());

        new Upgrade(simulation).finishUpgrade();

        assertDuplicates(List.of(logged, new KeyedPayment(logged.payment(), PADDING + "AB")));
    }
}
