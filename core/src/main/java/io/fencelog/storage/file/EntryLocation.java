package io.fencelog.storage.file;

/** States that {@code data}, of the entry at {@code index}, is fsynced at {@code position} of a WAL file. */
public record EntryLocation(int shard, long index, byte[] data, long fileId, int position) {}
