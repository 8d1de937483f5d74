package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InvalidKeyCallScenarioTest extends LostKeyScenario {
    @ParameterizedTest
    @ValueSource(strings = {"00", "+", " "})
    void anotherSpellingOfAnAccountHasNoVerdict(String prefix) {
        KeyedPayment payment = commitPayment();
        String account = new String(payment.payment().key(), StandardCharsets.US_ASCII);
        IdempotencyKey key =
                new IdempotencyKey((prefix + account).getBytes(StandardCharsets.US_ASCII), payment.idempotencyKey());

        for (Request request : List.of(
                key.createLookup(),
                key.createResolve(),
                KeyedBatch.createAppend(key.getId(), key.recordKey(), new byte[0], key.text()))) {
            assertInvalid(request, "expected key=" + account);
        }
    }

    @Test
    void replayCannotAbandonRecords() {
        assertInvalid(new Request.Replay(new Command.AbandonRecords(1, 2, 0, 1)), "a replay needs");
    }

    private void assertInvalid(Request request, String expectedMessage) {
        assertThat(checker.awaitReply(SHARD, request)).isInstanceOfSatisfying(Reply.Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_REQUEST);
            assertThat(failure.message()).contains(expectedMessage);
        });
    }
}
