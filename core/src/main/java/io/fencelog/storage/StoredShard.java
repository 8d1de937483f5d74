package io.fencelog.storage;

import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import java.util.List;

/** What start-up found for one replica, before any of its files is opened. {@code tail} comes from the WAL, and the history is of {@code minGeneration} or a later one. */
record StoredShard(int shard, Manifest manifest, List<ReplayedEntry> tail, List<FileName> files, long minGeneration) {
    ReplicaId getReplicaId() {
        return new ReplicaId(shard, manifest.incarnation());
    }
}
