package io.fencelog.replica.state;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import java.io.DataInput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The last epoch granted to each client ID whose home is this shard.
 *
 * <p>Invariant: only one nonce is ever told that it holds an epoch, so two processes never share a session.
 */
final class EpochGrants {

    private static final int EPOCH = 0;

    /** The address of the nonce: its capacity in words, then the words of {@link #packNonce}. */
    private static final int NONCE = 1;

    /** Set in the nonce's capacity if the client ID got its first epoch in format 4 or later. It is no part of the state hash. */
    private static final long RESERVES_SESSIONS_FLAG = 1L << 32;

    private final RowTable grants = new RowTable(2);
    private final RowKey key = new RowKey();
    private final ClientIdCounts clientIdCounts = new ClientIdCounts();

    /** The sum of {@link #hashGrant}, which covers no address. */
    private long contentHash;

    /** Grants the next epoch if the expected one is current. A retry of the latest grant succeeds without a change. */
    Reply grantEpoch(Command.GrantEpoch command, long generation, int formatVersion) {
        long nextEpoch = Generation.computeNextEpoch(command.expectedEpoch(), generation);
        long row = grants.findRow(key.setName(command.clientId()));
        long epoch = getEpoch(row);
        long[] nonce = packNonce(command.nonce());
        if (epoch != command.expectedEpoch()) {
            // The first attempt may have been applied in an earlier generation.
            return new Reply.Epoch(
                    epoch == Generation.computeNextEpoch(command.expectedEpoch(), Generation.of(epoch))
                            && hasNonce(row, nonce),
                    epoch);
        }
        if (Generation.of(nextEpoch) > generation) {
            return new Reply.Failure(
                    ErrorCode.INVALID_REQUEST,
                    "clientId=" + command.clientId() + " has used every epoch of generation=" + generation
                            + "; use another client ID");
        }
        boolean reservesSessions = row == RowTable.NONE ? formatVersion >= ReplicatedFormat.V4 : reservesSessions(row);
        if (row == RowTable.NONE) {
            row = grants.addRow(key);
            clientIdCounts.addClientId(command.clientId(), reservesSessions);
        } else {
            contentHash -= hashGrant(row);
        }
        grants.set(row + EPOCH, nextEpoch);
        storeNonce(row, nonce, reservesSessions);
        contentHash += hashGrant(row);
        return new Reply.Epoch(true, nextEpoch);
    }

    long getGrantedEpoch(String clientId) {
        return getEpoch(grants.findRow(key.setName(clientId)));
    }

    long getHeapBytes() {
        return grants.getHeapBytes() + clientIdCounts.getHeapBytes();
    }

    ClientIdCounts getClientIdCounts() {
        return clientIdCounts;
    }

    long getHash(int formatVersion) {
        return formatVersion == ReplicatedFormat.V1 ? grants.getLayoutHash() : contentHash;
    }

    StateMachine.Snapshot snapshot() {
        return grants.snapshot();
    }

    void restore(DataInput input) throws IOException {
        grants.restore(input, row -> {
            contentHash += hashGrant(row);
            clientIdCounts.addClientId(grants.readKey(row).decodeName(), reservesSessions(row));
        });
    }

    private long hashGrant(long row) {
        long hash = Hashing.combine(grants.readKey(row).computeHash(), getEpoch(row));
        long address = grants.get(row + NONCE) + 1;
        int wordCount = countNonceWords((int) (grants.get(address) >>> (Long.SIZE - Short.SIZE)));
        for (int index = 0; index < wordCount; index++) {
            hash = Hashing.combine(hash, grants.get(address + index));
        }
        return Hashing.mix(hash);
    }

    private static int countNonceWords(int byteCount) {
        return (Short.BYTES + byteCount + Long.BYTES - 1) / Long.BYTES;
    }

    private long getEpoch(long row) {
        return row == RowTable.NONE ? 0 : grants.get(row + EPOCH);
    }

    private boolean reservesSessions(long row) {
        return (grants.get(grants.get(row + NONCE)) & RESERVES_SESSIONS_FLAG) != 0;
    }

    private void storeNonce(long row, long[] nonce, boolean reservesSessions) {
        long address = grants.get(row + NONCE);
        if (address == RowTable.NONE || (int) grants.get(address) < nonce.length) {
            address = grants.allocate(1 + nonce.length);
            grants.set(address, nonce.length | (reservesSessions ? RESERVES_SESSIONS_FLAG : 0));
            grants.set(row + NONCE, address);
        }
        for (long word : nonce) {
            grants.set(++address, word);
        }
    }

    private boolean hasNonce(long row, long[] nonce) {
        long address = grants.get(row + NONCE);
        for (long word : nonce) {
            if (grants.get(++address) != word) {
                return false;
            }
        }
        return true;
    }

    /** Returns an int16 length and UTF-8 bytes. Nonces of different lengths therefore differ in their first word. */
    private static long[] packNonce(String nonce) {
        byte[] bytes = nonce.getBytes(StandardCharsets.UTF_8);
        long[] words = new long[countNonceWords(bytes.length)];
        ByteBuffer.allocate(words.length * Long.BYTES)
                .putShort((short) bytes.length)
                .put(bytes)
                .rewind()
                .asLongBuffer()
                .get(words);
        return words;
    }
}
