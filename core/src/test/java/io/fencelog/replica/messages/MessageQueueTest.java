package io.fencelog.replica.messages;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.RecordBatch;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageQueueTest {
    private static final byte[] PAYLOAD = new byte[600];

    private final MessageRing ring = new MessageRing();

    private record ExpectedMessage(byte[] record, long hash, long timestampMillis) {}

    /** A queue, and its expected contents. */
    private record CheckedQueue(MessageQueue queue, List<ExpectedMessage> messages) {}

    @Test
    void capacityDoesNotDependOnAnAcknowledgedBurst() {
        MessageQueue queue = new MessageQueue(ring, 1);
        addMessages(queue, 20, 0);
        queue.removeThrough(20);
        ring.trimCapacity(Long.MAX_VALUE);

        addMessages(queue, 1, PAYLOAD.length);

        assertThat(ring.getArray()).hasSizeLessThanOrEqualTo(2 * (int) queue.getUsedBytes());
    }

    @Test
    void oneUnacknowledgedMessageKeepsNeitherABurstNorLaterMessages() {
        MessageQueue stalled = new MessageQueue(ring, 1);
        MessageQueue busy = new MessageQueue(ring, 1);
        addMessages(stalled, 1, 100);
        addMessages(busy, 1000, 100);
        busy.removeThrough(1000);
        ring.trimCapacity(1000);
        assertThat(ring.getArray()).hasSizeLessThan(1000);

        for (int count = 0; count < 1000; count++) {
            addMessages(busy, 1, 100);
            busy.removeThrough(busy.getLastNumber());
        }

        assertThat(ring.getArray()).hasSizeLessThan(1000);
        assertThat(stalled.getRecordBytes(1, 1)).isEqualTo(RecordBatch.RECORD_HEADER_BYTES + 100);
    }

    @Test
    void steadyLoadReusesOneArray() {
        List<MessageQueue> queues =
                Stream.generate(() -> new MessageQueue(ring, 1)).limit(39).toList();
        byte[] warmArray = ring.getArray();
        for (int round = 0; round < 100; round++) {
            for (int count = 0; count < 20; count++) {
                queues.forEach(queue -> addMessages(queue, 1, 100));
            }
            queues.forEach(queue -> queue.removeThrough(queue.getLastNumber() - 5));
            ring.trimCapacity(1 << 20);
            warmArray = round == 5 ? ring.getArray() : warmArray;
        }
        assertThat(ring.getArray()).isSameAs(warmArray);
    }

    /** Numbers near 2^31 and 2^32 cross the limits of a row's low half. */
    @ParameterizedTest
    @ValueSource(longs = {1, (1L << 31) - 500, (1L << 32) - 500})
    void queuesOfOneRingKeepTheirMessages(long firstNumber) {
        Random random = new Random(firstNumber);
        List<CheckedQueue> queues = Stream.generate(
                        () -> new CheckedQueue(new MessageQueue(ring, firstNumber), new ArrayList<>()))
                .limit(4)
                .toList();
        for (int step = 0; step < 20_000; step++) {
            CheckedQueue checked = queues.get(random.nextInt(1 + random.nextInt(queues.size())));
            if (checked.messages().isEmpty() || random.nextInt(20) > 0) {
                addRandomMessage(checked, random);
                continue;
            }
            verifyMessages(checked.queue(), checked.messages(), random);
            int count = 1 + random.nextInt(checked.messages().size());
            long lastNumber = checked.queue().getFirstNumber() + count - 1;
            List<ExpectedMessage> removed = checked.messages().subList(0, count);
            verifyMessages(
                    MessageQueue.decode(new MessageRing(), checked.queue().encodeThrough(lastNumber), 0),
                    removed,
                    random);
            checked.queue().removeThrough(lastNumber);
            removed.clear();
            ring.trimCapacity(random.nextInt(40_000));
        }
    }

    private static void addMessages(MessageQueue queue, int count, int payloadLength) {
        for (int index = 0; index < count; index++) {
            queue.add(PAYLOAD, 0, PAYLOAD, payloadLength);
        }
    }

    private static void addRandomMessage(CheckedQueue checked, Random random) {
        byte[] key = new byte[random.nextInt(8)];
        byte[] payload = new byte[random.nextInt(random.nextInt(100) == 0 ? 5000 : 100)];
        random.nextBytes(key);
        random.nextBytes(payload);
        long timestampMillis = random.nextLong();
        long hash = checked.queue()
                .addHashed(key, key.length, payload, payload.length, random.nextLong(), timestampMillis, new CRC32C());
        byte[] record = new byte[RecordBatch.RECORD_HEADER_BYTES + key.length + payload.length];
        LittleEndian.wrap(record)
                .putShort((short) key.length)
                .putInt(payload.length)
                .put(key)
                .put(payload);
        checked.messages().add(new ExpectedMessage(record, hash, timestampMillis));
    }

    /** Compares a random batch, and the totals. */
    private static void verifyMessages(MessageQueue queue, List<ExpectedMessage> messages, Random random) {
        assertThat(queue.getUsedBytes())
                .isEqualTo(messages.stream()
                        .mapToLong(message -> MessageQueue.ROW_BYTES + message.record().length)
                        .sum());
        int startIndex = random.nextInt(messages.size());
        int maxBytes = random.nextInt(4000);
        long fromNumber = queue.getFirstNumber() + startIndex;
        long number = fromNumber;
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        for (ExpectedMessage message : messages.subList(startIndex, messages.size())) {
            if (number > fromNumber && expected.size() + message.record().length > maxBytes) {
                break;
            }
            expected.writeBytes(message.record());
            assertThat(queue.getHash(number)).isEqualTo(message.hash());
            assertThat(queue.getTimestampMillis(number++)).isEqualTo(message.timestampMillis());
        }
        assertThat(queue.findBatchEnd(fromNumber, Long.MAX_VALUE, maxBytes)).isEqualTo(number - 1);
        byte[] records = new byte[queue.getRecordBytes(fromNumber, number - 1)];
        queue.copyRecords(
                number - 1,
                (int) (number - fromNumber),
                ByteBuffer.wrap(records).position(records.length));
        assertThat(records).isEqualTo(expected.toByteArray());
    }
}
