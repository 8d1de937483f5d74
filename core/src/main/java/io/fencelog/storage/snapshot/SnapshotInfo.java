package io.fencelog.storage.snapshot;

/** A snapshot file. */
public record SnapshotInfo(long index, long fileBytes) {}
