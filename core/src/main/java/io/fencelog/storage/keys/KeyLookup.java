package io.fencelog.storage.keys;

import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.ReplicatedFormat;

/** What an index knows about one key. */
public sealed interface KeyLookup {
    /** The key has no entry. */
    enum Missing implements KeyLookup {
        /** The shard had not settled the key when the lookup began. */
        ABSENT,
        /** The entry may have been dropped, because the key is below a committed horizon. */
        EXPIRED,
        /** As {@link #EXPIRED}, but the index is incomplete, and a missing entry may expire later than the time in its ID. */
        EXPIRED_OR_UNKNOWN,
        /** The key is absent, and has a {@linkplain io.fencelog.protocol.KeyId#toReplayMarker replay marker}. */
        AWAITING_REPLAY,
        /** The index is incomplete or damaged. */
        UNKNOWN
    }

    /** Receives the answers of lookups that needed a read. */
    @FunctionalInterface
    interface Listener {
        /** {@code tag} is the number that the caller gave to the lookup. */
        void onLookup(int tag, KeyLookup lookup);
    }

    /**
     * The verdict of a key: its record's offset, {@link PayloadHash} and result, a fence, or a loss.
     *
     * @param createdAtMillis the time that the record states, or {@link KeyTimes#NO_TIME}
     * @param expiryMillis the key counts as absent once the horizon exceeds this. With {@link KeyTimes#NO_TIME}, only the time in its
     *     ID can expire it
     */
    record Settled(long offset, byte[] payloadHash, byte[] result, long createdAtMillis, long expiryMillis)
            implements KeyLookup {
        public static final Settled FENCE = new Settled(-1, new byte[PayloadHash.CHECKSUM_BYTES], new byte[0]);

        /** The record was lost with the shard's history, after another shard had applied its message. */
        public static final Settled LOST = new Settled(-2, new byte[PayloadHash.CHECKSUM_BYTES], new byte[0]);

        public Settled(long offset, byte[] payloadHash, byte[] result) {
            this(offset, payloadHash, result, KeyTimes.NO_TIME, KeyTimes.NO_TIME);
        }

        public static Settled ofCommand(Command.StoreKey command) {
            return new Settled(command.offset(), command.payloadHash(), command.result());
        }

        public static Settled ofCommand(Command.StoreTimedKey command) {
            return ofCommand(command.verdict()).withTimes(command.createdAtMillis(), command.expiryMillis());
        }

        /** Returns the command that stores this verdict for {@code id}. */
        public Command toCommand(KeyId id) {
            Command.StoreKey command = new Command.StoreKey(id, offset, payloadHash, result);
            return createdAtMillis == KeyTimes.NO_TIME && expiryMillis == KeyTimes.NO_TIME
                    ? command
                    : new Command.StoreTimedKey(command, createdAtMillis, expiryMillis);
        }

        public Settled withTimes(long newCreatedAtMillis, long newExpiryMillis) {
            return new Settled(offset, payloadHash, result, newCreatedAtMillis, newExpiryMillis);
        }

        /** Returns whether {@link #expiryMillis} is below {@code horizonMillis}. */
        public boolean isExpired(long horizonMillis) {
            return KeyTimes.isExpired(expiryMillis, horizonMillis);
        }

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
