package io.fencelog.replica.core;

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
}
