package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.RequestId;
import io.fencelog.protocol.KeyId;
import org.junit.jupiter.api.Test;

class RecordFormatTest {
    @Test
    void nextStepOfAKeyedRequestNamesTheKeyToUse() {
        RequestId id = KeyId.of(new byte[] {1}, "rent").toRequestId(0);

        assertThat(RecordFormat.describeNextStep(id, true)).contains("new idempotency key");
        assertThat(RecordFormat.describeNextStep(id, false)).contains("same idempotency key");
    }
}
