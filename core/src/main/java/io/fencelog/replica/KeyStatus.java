package io.fencelog.replica;

import io.fencelog.replica.dataloss.OrphanStatus;
import io.fencelog.replica.state.KeyState;
import io.fencelog.replica.state.RecoveryStage;
import io.fencelog.storage.keys.KeyIndex;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys of one replica.
 *
 * @param count the keys that the shard has settled, expired ones included
 * @param missingCount the keys that this replica has yet to fetch from peers
 * @param horizonMillis keys with a lower time have expired
 * @param reconciled false from a loss of history until an operator accepts absent keys again
 * @param recoveryStage the shard is closed unless this is {@link RecoveryStage#OPEN}
 * @param orphans null unless this replica leads, and searches for orphans
 */
public record KeyStatus(
        long count,
        long missingCount,
        long horizonMillis,
        boolean reconciled,
        RecoveryStage recoveryStage,
        int runCount,
        long diskBytes,
        long memoryBytes,
        @Nullable OrphanStatus orphans) {
    public static final KeyStatus EMPTY = new KeyStatus(0, 0, 0, true, RecoveryStage.OPEN, 0, 0, 0, null);

    /** Returns whether the shard is closed. */
    public boolean refusesWrites() {
        return recoveryStage != RecoveryStage.OPEN;
    }

    static KeyStatus of(Replica replica) {
        KeyState keys = replica.getState().getKeys();
        KeyIndex.Usage usage = replica.getKeyIndex().getUsage();
        return new KeyStatus(
                keys.getCount(),
                replica.countMissingKeys(),
                keys.getHorizonMillis(),
                keys.isReconciled(replica.getState().getLostGeneration()),
                replica.getState().getRecoveryStage(),
                usage.runCount(),
                usage.diskBytes(),
                usage.memoryBytes(),
                replica.findOrphanStatus());
    }
}
