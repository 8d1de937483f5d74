package io.fencelog.storage.keys;

import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.ReplicatedFormat;

/** What an index knows about one key. */
public sealed interface KeyLookup {
    /** The key has no entry. */
    enum Missing implements KeyLookup {
        /** The shard had not settled the key when the lookup began. */
        ABSENT,
        /** The entry may have been dropped, because the key is below a committed horizon. */
        EXPIRED,
        /** The key is absent, and has a {@linkplain io.fencelog.protocol.KeyId#toReplayMarker replay marker}. */
        AWAITING_REPLAY,
        /** The index is incomplete or damaged. */
        UNKNOWN
    }

    /** The verdict of a key: its record's offset, {@link PayloadHash} and result, a fence, or a loss. */
    record Settled(long offset, byte[] payloadHash, byte[] result) implements KeyLookup {
        public static final Settled FENCE = new Settled(-1, new byte[PayloadHash.CHECKSUM_BYTES], new byte[0]);

        /** The record was lost with the shard's history, after another shard had applied its message. */
        public static final Settled LOST = new Settled(-2, new byte[PayloadHash.CHECKSUM_BYTES], new byte[0]);

        /** Returns whether this is a record's verdict with a {@link PayloadHash#computeChecksum}. */
        public boolean lacksDigest() {
            return offset >= 0 && payloadHash.length == PayloadHash.CHECKSUM_BYTES;
        }

        /** Returns the verdict of the current record of {@code records}, as format 4 stores it. */
        public static Settled ofRecord(AppliedRecordCursor records) {
            return ofRecord(records, 0, Long.MAX_VALUE);
        }

        /** Returns the verdict of the current record, on a shard that has reached formats 4 and 5 at the given offsets. */
        public static Settled ofRecord(AppliedRecordCursor records, long format4Offset, long format5Offset) {
            byte[] digest = records.getOffset() < format4Offset
                    ? PayloadHash.computeEarlierDigest(records.getBatch())
                    : PayloadHash.computeHash(
                            records.getBatch(),
                            records.getOffset() < format5Offset ? ReplicatedFormat.V4 : ReplicatedFormat.V5);
            return new Settled(records.getOffset(), digest, records.copyResult());
        }

        public boolean isFence() {
            return offset == FENCE.offset;
        }

        public boolean isLost() {
            return offset == LOST.offset;
        }
    }
}
