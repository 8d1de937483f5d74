package io.fencelog.replica.messages;

import static org.assertj.core.api.Assertions.assertThat;

import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;

class MessageQueueTest {
    @Test
    void capacityDoesNotDependOnAnAcknowledgedBurst() {
        MessageQueue queue = new MessageQueue(1);
        byte[] payload = new byte[600];
        for (int count = 0; count < 20; count++) {
            queue.add(payload, 0, payload, 0);
        }
        queue.removeThrough(20);

        queue.add(payload, 0, payload, payload.length);

        assertThat(queue)
                .extracting("records", InstanceOfAssertFactories.BYTE_ARRAY)
                .hasSizeLessThanOrEqualTo(2 * (int) queue.getUsedBytes());
    }
}
