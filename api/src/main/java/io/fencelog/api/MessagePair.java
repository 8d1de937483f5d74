package io.fencelog.api;

/**
 * The messages between one shard and {@code otherShard}, in both directions. A hash covers the keys and payloads through
 * the corresponding count. It is 0 while unknown: after an upgrade or a loss of history, until the next message.
 *
 * @param sentCount the last pair number sent to the other shard
 * @param acknowledgedCount the last pair number for which this shard has logged that the other one applied it with an equal
 *     hash; it lags by about a second
 * @param receivedCount the last pair number received from the other shard
 * @param skippedCount the messages from the other shard that were never applied here, because it no longer had them
 * @param orphanedCount the messages that were applied here, and whose sending the other shard then lost with its history.
 *     They are counted when its next message arrives; until then {@code receivedCount} exceeds its {@code sentCount}
 */
public record MessagePair(
        int otherShard,
        long sentCount,
        long sentHash,
        long acknowledgedCount,
        long receivedCount,
        long receivedHash,
        long skippedCount,
        long orphanedCount) {}
