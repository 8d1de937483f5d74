package io.fencelog.api;

/**
 * A message that a record would send, or has sent.
 *
 * @param pairNumber what {@link RecordView#sendMessage} returned, or 0 for a message that is not sent yet
 */
public record ShardMessage(int destinationShard, long pairNumber, byte[] key, byte[] payload) {}
