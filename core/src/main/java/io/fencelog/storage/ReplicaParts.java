package io.fencelog.storage;

import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.segment.ShardHistory;
import io.fencelog.storage.wal.WriteAheadLog;

/** The stored parts of one replica, which {@link ReplicaLifecycle} and {@link ReplicaSnapshots} change together. */
record ReplicaParts(
        StorageContext context,
        WriteAheadLog wal,
        ReplicaId replica,
        ShardLog log,
        ShardHistory history,
        KeyIndex keys) {}
