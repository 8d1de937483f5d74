package io.fencelog.node;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.Replica;
import io.fencelog.storage.ShardStore;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Proposes the periodic commands of the shards that this node leads: retention, hash checks and version changes. */
final class ShardMaintenance {
    private static final int RUNS_PER_HASH_CHECK = 10;

    /** An unchanged state is still compared, rarely, because a replica may have restored it differently since. */
    private static final int RUNS_PER_IDLE_HASH_CHECK = 30 * RUNS_PER_HASH_CHECK;

    private final NodeState node;
    private final int machineVersion;
    private final Map<Integer, Long> proposedHashByShard = new HashMap<>();
    private long runCount;

    ShardMaintenance(NodeState node, int machineVersion) {
        this.node = node;
        this.machineVersion = machineVersion;
    }

    void run() {
        runCount++;
        for (Replica replica : node.replicas.getAll()) {
            if (!replica.isServing()) {
                continue;
            }
            raiseVersions(replica);
            if (replica.getShard() != ClusterMetadata.METADATA_SHARD) {
                enforceRetention(replica);
                if ((runCount + replica.getShard()) % RUNS_PER_HASH_CHECK == 0) {
                    proposeHashCheck(replica);
                }
            }
        }
    }

    /** Skips most checks of a state that was already compared: they would be the only writes of an idle cluster. */
    private void proposeHashCheck(Replica replica) {
        Command.CheckHash check = replica.getState().createHashCheck();
        Long previousHash = proposedHashByShard.put(replica.getShard(), check.stateHash());
        boolean compared =
                check.index() == replica.getAppliedIndex() && Objects.equals(previousHash, check.stateHash());
        if (!compared || (runCount + replica.getShard()) % RUNS_PER_IDLE_HASH_CHECK == 0) {
            replica.propose(check);
        }
    }

    private void enforceRetention(Replica replica) {
        long retentionBytes = node.getMetadata().getSetting(Setting.RETENTION_BYTES);
        ShardStore store = node.environment.storage().getShards().get(replica.getShard());
        long offset = retentionBytes == 0 || store == null ? 0 : store.findRetentionOffset(retentionBytes);
        if (offset > replica.getState().getTrimOffset()) {
            replica.propose(new Command.Trim(offset));
        }
    }

    private void raiseVersions(Replica replica) {
        int commonFormatVersion = ReplicatedFormat.CURRENT;
        // Heartbeats state the version of the data shards' machine. The metadata machine follows the format version.
        int commonMachineVersion = replica.getShard() == ClusterMetadata.METADATA_SHARD ? 1 : machineVersion;
        for (int nodeId : replica.getMembership().getMembers()) {
            if (nodeId != node.nodeId) {
                PeerMessage.Heartbeat heartbeat = node.peers.getHeartbeat(nodeId);
                if (heartbeat == null) {
                    return;
                }
                commonFormatVersion = Math.min(commonFormatVersion, heartbeat.formatVersion());
                commonMachineVersion = Math.min(commonMachineVersion, heartbeat.machineVersion());
            }
        }
        if (commonFormatVersion > replica.getState().getFormatVersion()
                || commonMachineVersion > replica.getState().getMachineVersion()) {
            replica.propose(new Command.RaiseVersion(commonFormatVersion, commonMachineVersion));
        }
    }
}
