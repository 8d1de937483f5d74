package io.fencelog.raft;

/** The entries from {@code firstIndex} on that a replica proposed as the leader of {@code term}, and never committed. */
public record UnacknowledgedTail(long firstIndex, long term) {}
