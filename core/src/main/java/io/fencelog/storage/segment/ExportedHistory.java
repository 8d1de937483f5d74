package io.fencelog.storage.segment;

/** A chunk of history for a peer, which may be empty, and the index after its last entry. */
public record ExportedHistory(byte[] chunk, long nextIndex) {}
