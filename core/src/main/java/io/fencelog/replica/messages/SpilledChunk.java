package io.fencelog.replica.messages;

import io.fencelog.protocol.AppliedEntry;

/**
 * Messages that were moved from the heap to the shard's history, where they follow the results of one entry.
 *
 * @param timestampMillis when the first message was sent
 * @param offset the first offset of that entry
 * @param resultIndex the index of the messages in its {@link AppliedEntry#results}
 */
public record SpilledChunk(long lastNumber, long lastHash, long timestampMillis, long offset, int resultIndex) {
    public MessageQueue decodeMessages(AppliedEntry entry) {
        return MessageQueue.decode(new MessageRing(), entry.results(), resultIndex);
    }
}
