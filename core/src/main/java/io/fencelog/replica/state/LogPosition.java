package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.replica.messages.OutputHash;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.zip.CRC32C;

/** How far a shard has applied its records: their count, their time, and a hash of their results. */
final class LogPosition implements StateSection {
    private final Versions versions;
    private final CRC32C checksum = new CRC32C();
    private long endOffset;

    /** The highest timestamp so far. Only leaders before release 0.4.0 log a lower one. */
    private long timestampMillis;

    /** Covers every result so far, so that replicas detect divergence in a machine without a hash of its own. */
    private long resultsHash;

    LogPosition(Versions versions) {
        this.versions = versions;
    }

    long getEndOffset() {
        return endOffset;
    }

    /** Returns the offset of a new record. */
    long allocateOffset() {
        return endOffset++;
    }

    long getTimestampMillis() {
        return timestampMillis;
    }

    void advanceTime(long commandMillis) {
        timestampMillis = Math.max(timestampMillis, commandMillis);
    }

    long getResultsHash() {
        return resultsHash;
    }

    void hashResults(byte[] bytes, int startIndex, int length) {
        if (versions.hasFormat(ReplicatedFormat.V4)) {
            resultsHash = OutputHash.extend(resultsHash, bytes, startIndex, length);
            return;
        }
        checksum.reset();
        checksum.update(bytes, startIndex, length);
        resultsHash = Hashing.combine(resultsHash, checksum.getValue());
    }

    @Override
    public StateMachine.Snapshot snapshot() {
        return StateMachine.Snapshot.ofLongs(endOffset, timestampMillis, resultsHash);
    }

    @Override
    public void restore(DataInputStream input) throws IOException {
        endOffset = input.readLong();
        timestampMillis = input.readLong();
        resultsHash = input.readLong();
    }

    /** Begins the state hash, so {@code hash} is 0. */
    @Override
    public long extendHash(long hash) {
        return Hashing.combine(hash + resultsHash, endOffset);
    }
}
