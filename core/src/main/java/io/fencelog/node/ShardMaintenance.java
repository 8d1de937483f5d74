package io.fencelog.node;

import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.Replica;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.Storage;
import java.util.stream.IntStream;

/** Proposes the periodic commands of the shards that this node leads: retention, hash checks and version changes. */
final class ShardMaintenance {
    /** An unchanged state is still compared, rarely, because memory can be corrupted. */
    private static final int RUNS_PER_IDLE_HASH_CHECK = 300;

    /** A replica may have restored an unchanged state differently. */
    private static final int RUNS_PER_RESTORED_HASH_CHECK = 5;

    private final int localNodeId;
    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final PeerTable peers;
    private final DivergenceDetector divergence;
    private final Storage storage;
    private final int machineVersion;
    private long runCount;

    ShardMaintenance(
            int localNodeId,
            MetadataStore metadataStore,
            ReplicaSet replicas,
            PeerTable peers,
            DivergenceDetector divergence,
            Storage storage,
            int machineVersion) {
        this.localNodeId = localNodeId;
        this.metadataStore = metadataStore;
        this.replicas = replicas;
        this.peers = peers;
        this.divergence = divergence;
        this.storage = storage;
        this.machineVersion = machineVersion;
    }

    /** Runs often, because credits stand still between the first shard's change of format and the last one's. */
    void raiseFirstFormats() {
        for (Replica replica : replicas.getAll()) {
            if (replica.isServing() && replica.getState().getFormatVersion() == ReplicatedFormat.V1) {
                raiseVersions(replica);
            }
        }
    }

    void run() {
        runCount++;
        for (Replica replica : replicas.getAll()) {
            if (!replica.isServing()) {
                continue;
            }
            raiseVersions(replica);
            if (replica.getShard() != ClusterMetadata.METADATA_SHARD) {
                enforceRetention(replica);
                proposeHashCheck(replica);
            }
        }
    }

    /** Skips most checks of a state that was already compared: they would be the only writes of an idle cluster. */
    private void proposeHashCheck(Replica replica) {
        boolean compared = replica.getState().getHashCheck().getIndex() == replica.getAppliedIndex();
        int runsPerCheck =
                divergence.isDigestMissing(replica) ? RUNS_PER_RESTORED_HASH_CHECK : RUNS_PER_IDLE_HASH_CHECK;
        if (!compared || (runCount + replica.getShard()) % runsPerCheck == 0) {
            replica.propose(Command.CheckHash.WITHOUT_HASH);
        }
    }

    private void enforceRetention(Replica replica) {
        long retentionBytes = metadataStore.getMetadata().getSetting(Setting.RETENTION_BYTES);
        ShardStore store = storage.getShards().get(replica.getShard());
        long offset = retentionBytes == 0 || store == null ? 0 : store.findRetentionOffset(retentionBytes);
        if (offset > replica.getState().getTrimOffset()) {
            replica.propose(new Command.Trim(offset));
        }
    }

    private void raiseVersions(Replica replica) {
        int commonFormatVersion = awaitsOtherShards(replica) ? ReplicatedFormat.V1 : ReplicatedFormat.CURRENT;
        // Heartbeats state the version of the data shards' machine. The metadata machine follows the format version.
        int commonMachineVersion = replica.getShard() == ClusterMetadata.METADATA_SHARD ? 1 : machineVersion;
        for (int nodeId : replica.getMembership().getMembers()) {
            if (nodeId != localNodeId) {
                PeerMessage.Heartbeat heartbeat = peers.getHeartbeat(nodeId);
                if (heartbeat != null) {
                    commonFormatVersion = Math.min(commonFormatVersion, heartbeat.formatVersion());
                    commonMachineVersion = Math.min(commonMachineVersion, heartbeat.machineVersion());
                } else if (isEnrolled(nodeId)) {
                    commonFormatVersion = Math.min(commonFormatVersion, ReplicatedFormat.V2);
                    commonMachineVersion = 1;
                } else {
                    return;
                }
            }
        }
        if (commonFormatVersion > replica.getState().getFormatVersion()
                || commonMachineVersion > replica.getState().getMachineVersion()) {
            replica.propose(new Command.RaiseVersion(commonFormatVersion, commonMachineVersion));
        }
    }

    /**
     * Data shards leave the first format together. A shard that has it sends no messages, and one that has left it accepts
     * nothing that a client relays in their place, so such a pair would stand still until the last node is upgraded.
     */
    private boolean awaitsOtherShards(Replica replica) {
        ClusterMetadata metadata = metadataStore.getMetadata();
        return replica.getShard() != ClusterMetadata.METADATA_SHARD
                && replica.getState().getFormatVersion() == ReplicatedFormat.V1
                && !IntStream.range(0, metadata.shardCount())
                        .allMatch(shard -> metadata.getPlacement(shard).stream().allMatch(this::isEnrolled));
    }

    /** An enrolled node supports {@link ReplicatedFormat#V2}, and cannot return to an earlier release. */
    private boolean isEnrolled(int nodeId) {
        return ClusterIdentity.getEnrolledDirectoryId(metadataStore.getMetadata(), nodeId) != 0;
    }
}
