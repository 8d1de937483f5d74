package io.fencelog.protocol;

/**
 * A position in the transfer of a shard's idempotency keys. A key's ordinal is the number of keys that the shard settled
 * before it.
 *
 * @param after the keys up to this one, of those from {@code fromOrdinal} up to {@code endOrdinal}, have been transferred
 */
public record KeyCursor(long fromOrdinal, long endOrdinal, KeyId after) {}
