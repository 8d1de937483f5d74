package io.fencelog.ledger.client;

import java.util.List;

/**
 * Events of all shards, in the order of each shard.
 *
 * @param nextCursor continues after the last of them
 * @param hasMore whether a shard had further events at the time of the read
 */
public record EventPage(List<LedgerEvent> events, FeedCursor nextCursor, boolean hasMore) {}
