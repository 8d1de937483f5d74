package io.fencelog.storage.file;

/** States that {@code data}, of the entry at {@code index}, is fsynced at {@code position} of an archive. */
public record ArchivedEntry(int shard, long index, byte[] data, long archiveId, int position) {}
