package io.fencelog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyIdTest {
    private static final byte[] RECORD_KEY = {'1'};

    @ParameterizedTest
    @CsvSource({
        "017F22E2-79B0-7CC3-98C4-DC0C0C07398F, 1645557742000",
        "017f22e2-79b0-7cc3-98c4-dc0c0c07398f, 1645557742000",
        "01FWHE4YDGFK1SHH6W1G60EECF, 1645557742000",
        "017f22e2-79b0-4cc3-98c4-dc0c0c07398f, 0",
        "017f22e2-79b0-7cc3-c8c4-dc0c0c07398f, 0",
        "00000000000000000000012345, 0",
        "payment 17, 0"
    })
    void requestIdHoldsTheTimeAndTheDigest(String key, long expectedMillis) {
        KeyId id = KeyId.of(RECORD_KEY, key);
        RequestId parsed = RequestId.parse(id.toRequestId(3).toString());

        assertThat(id.timeMillis()).isEqualTo(expectedMillis);
        assertThat(KeyId.of(SessionId.of(parsed), parsed.sequence())).isEqualTo(id);
        assertThat(MessageStream.of(parsed)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "017F22E2-79B0-7CC3-98C4-DC0C0C07398F, true",
        "9C5B94B1-35ad-49bb-b118-8e8fc24abf80, true",
        "01ARZ3NDEKTSV4RRFFQ69G5FAV, true",
        "81ARZ3NDEKTSV4RRFFQ69G5FAV, false",
        "01ARZ3NDEKTSV4RRFFQ69G5FAU, false",
        "017F22E2-79B0-7CC3-98C4-DC0C0C07398G, false",
        "pay-017F22E2-79B0-7CC3-98C4-DC0C0C07398F, false",
        "Rent, false"
    })
    void onlyUuidAndUlidIgnoreLetterCase(String key, boolean expectedSameId) {
        assertThat(KeyId.of(RECORD_KEY, key))
                .isEqualTo(KeyId.ofSpelling(RECORD_KEY, expectedSameId ? key.toLowerCase(Locale.ROOT) : key));
    }

    @Test
    void resolveWithTheRequestIdOfAnotherKeyIsRefused() {
        KeyId id = KeyId.of(RECORD_KEY, "a");
        Command resolve =
                new Command.Resolve(id.getSession(), id.getSequence(), 1, new IdempotencyKey(RECORD_KEY, "b"));

        assertThatIllegalArgumentException().isThrownBy(resolve::checkFields);
    }

    @Test
    void boundaryBetweenTheTwoKeysCounts() {
        assertThat(KeyId.of(new byte[] {'2', '3'}, "1")).isNotEqualTo(KeyId.of(new byte[] {'3'}, "12"));
    }

    @Test
    void changeOfAnyByteButThePayloadIsRefused() {
        // This UUIDv7 has no letter, whose case could change.
        String key = "01890000-0000-7001-8000-000000000002";
        Command.Append append = KeyedBatch.createAppend(KeyId.of(RECORD_KEY, key), RECORD_KEY, new byte[0], key);
        append.checkFields();
        for (int bit = 0; bit < Byte.SIZE * append.batch().length; bit++) {
            byte[] changed = append.batch().clone();
            changed[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThatIllegalArgumentException().isThrownBy(new Command.Append(changed)::checkFields);
            assertThatIllegalArgumentException()
                    .isThrownBy(new Command.Append(Arrays.copyOf(append.batch(), bit / Byte.SIZE))::checkFields);
        }
    }

    @Test
    void senderSurvivesTheNormalizationOfTheKey() {
        String key = "017F22E2-79B0-7CC3-98C4-DC0C0C07398F";
        SessionId sender = new SessionId("Engine-A", 7);
        Command.Append append = KeyedBatch.createAppend(KeyId.of(RECORD_KEY, key), RECORD_KEY, new byte[3], key);

        Command.Append stored = KeyedBatch.normalizeCase(KeyedBatch.addSender(append, sender));

        stored.checkFields();
        assertThat(stored.batch())
                .isEqualTo(KeyedBatch.addSender(KeyedBatch.normalizeCase(append), sender)
                        .batch());
        assertThat(KeyedBatch.findSender(stored)).isEqualTo(sender);
        assertThat(KeyedBatch.findSender(append)).isNull();
    }

    @Test
    void malformedSenderIsRefused() {
        KeyId id = KeyId.of(RECORD_KEY, "a");
        Command.Append append = KeyedBatch.createAppend(id, RECORD_KEY, new byte[0], "a");
        byte[] valid = KeyedBatch.addSender(append, new SessionId("engine", 1)).batch();
        List<byte[]> batches = new ArrayList<>();
        for (int length = append.batch().length + 1; length < valid.length; length++) {
            batches.add(Arrays.copyOf(valid, length));
        }
        batches.add(Arrays.copyOf(valid, valid.length + 1));
        batches.add(ByteBuffer.wrap(valid.clone())
                .put(append.batch().length, (byte) 99)
                .array());
        for (SessionId sender : List.of(
                new SessionId("", 1),
                new SessionId("a b", 1),
                new SessionId("engine", 0),
                id.getSession(),
                SessionId.of(new MessageStream(0, 0)))) {
            batches.add(KeyedBatch.addSender(append, sender).batch());
        }

        batches.forEach(
                batch -> assertThatIllegalArgumentException().isThrownBy(new Command.Append(batch)::checkFields));
    }
}
