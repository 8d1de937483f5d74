package io.fencelog.node.maintenance;

import io.fencelog.node.call.Archive;
import io.fencelog.node.core.MetadataReads;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.divergence.DivergenceDetector;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.ClusterVersion;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.Replica;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.Storage;
import org.jspecify.annotations.Nullable;

/** Proposes the periodic commands of the shards that this node leads: retention, hash checks and version changes. */
public final class ShardMaintenance {
    /** An unchanged state is still compared, rarely, because memory can be corrupted. */
    private static final int RUNS_PER_IDLE_HASH_CHECK = 300;

    /** A replica may have restored an unchanged state differently. */
    private static final int RUNS_PER_RESTORED_HASH_CHECK = 5;

    private final int localNodeId;
    private final MetadataStore metadataStore;
    private final MetadataReads metadataReads;
    private final ReplicaSet replicas;
    private final PeerTable peers;
    private final DivergenceDetector divergence;
    private final Storage storage;
    private final @Nullable Archive archive;
    private final int machineVersion;
    private final CheckpointExpiry checkpointExpiry = new CheckpointExpiry();
    private long runCount;

    public ShardMaintenance(
            NodeContext context,
            MetadataReads metadataReads,
            PeerTable peers,
            DivergenceDetector divergence,
            @Nullable Archive archive,
            int machineVersion) {
        this.archive = archive;
        localNodeId = context.nodeId();
        metadataStore = context.metadataStore();
        this.metadataReads = metadataReads;
        replicas = context.replicas();
        this.peers = peers;
        this.divergence = divergence;
        storage = context.storage();
        this.machineVersion = machineVersion;
    }

    public void run() {
        runCount++;
        checkpointExpiry.deleteExpiredCheckpoints(replicas.getAll(), runCount);
        for (Replica replica : replicas.getAll()) {
            if (!replica.isServing()) {
                continue;
            }
            replica.raiseFormat();
            if (replica.getShard() != ClusterMetadata.METADATA_SHARD) {
                raiseMachineVersion(replica);
                enforceRetention(replica);
                proposeHashCheck(replica);
            }
        }
    }

    /**
     * Skips most checks of a state that was already compared: they would be the only writes of an idle cluster. With many
     * replicas, the checks of a changing state are spaced too, unless a replica needs one to confirm its snapshot.
     */
    private void proposeHashCheck(Replica replica) {
        boolean compared = replica.getState().getHashCheck().getIndex() == replica.getAppliedIndex();
        int runsPerCheck;
        if (divergence.isDigestMissing(replica)) {
            runsPerCheck = compared ? RUNS_PER_RESTORED_HASH_CHECK : 1;
        } else {
            runsPerCheck = compared ? RUNS_PER_IDLE_HASH_CHECK : replicas.getSweepFactor();
        }
        if ((runCount + replica.getShard()) % runsPerCheck == 0) {
            replica.propose(Command.CheckHash.WITHOUT_HASH);
        }
    }

    /** Trims only what was due before a linearizable read confirmed the setting, so a later record outlives its removal. */
    private void enforceRetention(Replica replica) {
        long retentionBytes = metadataStore.getMetadata().getSetting(Setting.RETENTION_BYTES);
        ShardStore store = storage.getShards().get(replica.getShard());
        long offset = retentionBytes == 0 || store == null
                ? 0
                : Math.min(store.findRetentionOffset(retentionBytes), findArchivedOffset(replica));
        long trimOffset = replica.getState().getTrimOffset();
        // A blocked trim would be logged every second, until no disk reserve is left. That test visits every pair.
        if (offset > trimOffset
                && replica.canEnforceRetention()
                && replica.getState().computeTrimOffset(offset) > trimOffset) {
            long term = replica.getTerm();
            metadataReads.readMetadata(metadata -> {
                // A closed shard's search for orphans, and then the audit, read the other shards' records.
                if (metadata != null
                        && metadata.getSetting(Setting.RETENTION_BYTES) == retentionBytes
                        && !metadata.hasClosedShard()
                        && replica.getTerm() == term
                        && replica.isServing()
                        && !replica.needsRecordsForKeys()
                        && replica.canEnforceRetention()) {
                    replica.propose(new Command.Trim(offset));
                }
            });
        }
    }

    /** A trim stays below the checkpoint as it was read, because someone may delete that before the trim is applied. */
    private long findArchivedOffset(Replica replica) {
        return archive == null
                ? Long.MAX_VALUE
                : archive.findCheckpoint(
                                metadataStore.getMetadata(), replica.getState().describe())
                        .orElse(0);
    }

    /** Waits for the end of an upgrade, because the previous release may lack the version of a built-in machine. */
    private void raiseMachineVersion(Replica replica) {
        if (!ClusterVersion.of(metadataStore.getMetadata()).equals(ClusterVersion.LATEST)) {
            return;
        }
        int commonVersion = machineVersion;
        for (int nodeId : replica.getMembership().getMembers()) {
            if (nodeId != localNodeId) {
                PeerMessage.Heartbeat heartbeat = peers.getHeartbeat(nodeId);
                commonVersion = Math.min(commonVersion, heartbeat == null ? 1 : heartbeat.machineVersion());
            }
        }
        if (commonVersion > replica.getState().getMachineVersion()) {
            replica.propose(new Command.RaiseVersion(replica.getState().getFormatVersion(), commonVersion));
        }
    }
}
