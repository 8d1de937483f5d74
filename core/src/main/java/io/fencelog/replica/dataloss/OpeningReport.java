package io.fencelog.replica.dataloss;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.core.ReplicaHost;
import io.fencelog.replica.serve.LeaderTask;

/** Records in the metadata that a shard has opened, so that the retention of other shards does not depend on its availability. */
final class OpeningReport implements LeaderTask {
    private static final long RETRY_MILLIS = 1000;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private long dueMillis = Long.MIN_VALUE;

    OpeningReport(ReplicaCore replica, ReplicaContext context) {
        this.replica = replica;
        this.context = context;
    }

    /** Covers a failed report, and an opening under an earlier leader or release. */
    @Override
    public void tick() {
        if (context.getNowMillis() >= dueMillis) {
            sendReport(() -> {});
        }
    }

    /** Makes one attempt if a report is outstanding, and then runs {@code callback}, whatever the result. */
    void sendReport(Runnable callback) {
        dueMillis = context.getNowMillis() + RETRY_MILLIS;
        ReplicaHost host = context.host();
        int shard = replica.getShard();
        if (!host.getMetadata().isClosed(shard) || !replica.canEnforceRetention()) {
            callback.run();
            return;
        }
        MetadataChange change = new MetadataChange.OpenShard(replica.getState().getLostGeneration(), shard);
        long knownVersion = host.getMetadata().version();
        host.readMetadata(metadata -> {
            // A metadata shard with an older version has lost history, and must not reuse the versions in between.
            if (metadata != null && metadata.version() >= knownVersion && metadata.isClosed(shard)) {
                host.callShard(
                        ClusterMetadata.METADATA_SHARD,
                        new Command.Administer(change.encode()),
                        reply -> callback.run());
            } else {
                callback.run();
            }
        });
    }
}
