package io.fencelog.replica.core;

import io.fencelog.protocol.ClusterVersion;
import io.fencelog.protocol.TimeSource;
import io.fencelog.raft.RaftContext;
import io.fencelog.storage.file.DiskScheduler;

/** What all replicas of one node share. */
public record ReplicaContext(
        ReplicaHost host,
        RaftContext raft,
        Tuning tuning,
        PeerNetwork network,
        TimeSource time,
        ReplicaMetrics metrics,
        Admission admission,
        DiskScheduler scheduler,
        int formatVersion) {
    public long getNowMillis() {
        return raft.getNowMillis();
    }

    /** Returns the replicated format to which a leader raises its shard now. */
    public int selectReplicatedFormat() {
        return Math.min(formatVersion, ClusterVersion.of(host.getMetadata()).replicatedFormat());
    }
}
