package io.fencelog.node.maintenance;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.Replica;
import io.fencelog.replica.serve.CheckpointQuota;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Deletes the temporary checkpoints that their backups no longer save, as after SIGKILL. Each leader counts from the start of its
 * term, and a save that precedes the deletion makes it stale.
 */
final class CheckpointExpiry {
    /** A run takes place about once a second. */
    private static final int TIMEOUT_RUNS = 15;

    private Map<Key, Observation> observations = Map.of();

    private record Key(int shard, long term, String consumer) {}

    private record Observation(long runCount, Command.SetCheckpoint deletion) {}

    void deleteExpiredCheckpoints(List<Replica> replicas, long runCount) {
        Map<Key, Observation> previous = observations;
        observations = new HashMap<>();
        for (Replica replica : replicas) {
            if (replica.isServing()) {
                checkShard(replica, runCount, previous);
            }
        }
    }

    private void checkShard(Replica replica, long runCount, Map<Key, Observation> previous) {
        Reply.ShardInfo info = replica.getState().describe();
        for (String consumer : info.checkpoints().keySet()) {
            if (!CheckpointQuota.isTemporary(consumer)) {
                continue;
            }
            Key key = new Key(replica.getShard(), replica.getTerm(), consumer);
            Observation observation = previous.get(key);
            if (observation == null || replica.getState().isStale(observation.deletion())) {
                observation = new Observation(
                        runCount,
                        new Command.SetCheckpoint(
                                consumer,
                                Command.SetCheckpoint.DELETE,
                                info.getCheckpointCondition(),
                                info.generation()));
            }
            if (runCount - observation.runCount() < TIMEOUT_RUNS) {
                observations.put(key, observation);
            } else {
                replica.serve(observation.deletion(), reply -> {});
            }
        }
    }
}
