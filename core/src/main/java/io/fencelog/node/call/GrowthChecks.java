package io.fencelog.node.call;

import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.peer.StateLimit;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.Replica;
import java.util.function.Consumer;

/** Asks a shard at its state limit which messages would grow it. */
public final class GrowthChecks {
    /** Covers a change of leader, during which the check would otherwise refuse records that add nothing. */
    private static final int MAX_ATTEMPTS = 4;

    private final ReplicaSet replicas;
    private final StateLimit stateLimit;
    private final ShardCalls shardCalls;

    public GrowthChecks(ReplicaSet replicas, StateLimit stateLimit, ShardCalls shardCalls) {
        this.replicas = replicas;
        this.stateLimit = stateLimit;
        this.shardCalls = shardCalls;
    }

    /** A local replica saves the call if it finds no growth. It may lag, so only the leader's answer refuses a record. */
    public void checkGrowth(int shard, Request.CheckGrowth request, Consumer<Reply> callback) {
        Replica replica = replicas.find(shard);
        if (replica != null
                && replica.getHaltReason() == null
                && replica.getState().findGrowingRecords(request.batch()).isEmpty()) {
            callback.accept(new Reply.Done());
        } else {
            askLeader(shard, request, MAX_ATTEMPTS, callback);
        }
    }

    private void askLeader(int shard, Request.CheckGrowth request, int attemptCount, Consumer<Reply> callback) {
        shardCalls.callShard(shard, request, reply -> {
            if (!(reply instanceof Reply.Failure)) {
                stateLimit.reportFull(shard, reply instanceof Reply.Value);
            } else if (attemptCount > 1) {
                askLeader(shard, request, attemptCount - 1, callback);
                return;
            }
            callback.accept(reply);
        });
    }
}
