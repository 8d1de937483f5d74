package io.fencelog.replica.messages;

import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The latest messages of a shard to all destinations, in one array. The queue of a pair is rarely in the processor's cache,
 * so messages move there in bulk, when this buffer is full or the queue is read. It is no part of the replicated state.
 */
final class SendBuffer {
    private static final int FLUSH_BYTES = 32 << 10;

    private final MessageQueue messages = new MessageQueue(0);
    private final List<MessageQueue> targets = new ArrayList<>();
    private final CRC32C checksum = new CRC32C();

    /** Adds a message for {@code target}, and returns the running hash after it. */
    long add(
            MessageQueue target,
            byte[] key,
            int keyLength,
            byte[] payload,
            int payloadLength,
            long previousHash,
            long timestampMillis) {
        messages.add(key, keyLength, payload, payloadLength);
        targets.add(target);
        long hash = messages.sealLast(previousHash, timestampMillis, checksum);
        if (messages.getUsedBytes() >= FLUSH_BYTES) {
            flush();
        }
        return hash;
    }

    void flush() {
        for (int index = 0; index < targets.size(); index++) {
            targets.get(index).addCopy(messages, index);
        }
        targets.clear();
        messages.clear(2 * FLUSH_BYTES);
    }
}
