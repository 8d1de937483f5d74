package io.fencelog.node.call;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.health.HealthMonitor;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.Replica;
import io.fencelog.storage.ReserveLevel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Delivers each call to its shard's leader, here or on another node, and holds it briefly while there is none. */
public final class CallRouter {
    /** Long enough for an election, and short enough to refuse well within a second. */
    static final long LEADER_WAIT_MILLIS = 300;

    private final int localNodeId;
    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final LoopClock clock;
    private final LeaderDirectory directory;
    private final Forwarder forwarder;
    private final HealthMonitor health;
    /** In arrival order per shard, which keeps each session's sequences in order. */
    private final SortedMap<Integer, Queue<HeldCall>> heldCalls = new TreeMap<>();

    /** Returns why the caller is no longer authorized, or null. Its certificate may be revoked while its call waits. */
    @FunctionalInterface
    interface CallerCheck {
        CallerCheck NONE = () -> null;

        Reply.@Nullable Failure findRefusal();
    }

    private record HeldCall(
            Request request,
            boolean forwarded,
            CallerCheck callerCheck,
            long deadlineMillis,
            Consumer<Reply> callback) {}

    public CallRouter(NodeContext context, LeaderDirectory directory, Forwarder forwarder, HealthMonitor health) {
        localNodeId = context.nodeId();
        metadataStore = context.metadataStore();
        replicas = context.replicas();
        clock = context.clock();
        this.directory = directory;
        this.forwarder = forwarder;
        this.health = health;
    }

    /** Runs {@code callback} exactly once. A call that was {@code forwarded} to this node is not forwarded again. */
    void route(int shard, Request request, boolean forwarded, Consumer<Reply> callback) {
        route(shard, request, forwarded, CallerCheck.NONE, callback);
    }

    /** A call that was held is delivered only if it still passes {@code callerCheck}. */
    void route(int shard, Request request, boolean forwarded, CallerCheck callerCheck, Consumer<Reply> callback) {
        int shardCount = metadataStore.getMetadata().shardCount();
        if (shard < ClusterMetadata.METADATA_SHARD || shard >= shardCount) {
            callback.accept(new Reply.Failure(
                    ErrorCode.INVALID_REQUEST,
                    "shard=" + shard + " does not exist; expected 0 to " + (shardCount - 1)));
        } else if (heldCalls.containsKey(shard) || !tryDeliver(shard, request, forwarded, callback)) {
            heldCalls
                    .computeIfAbsent(shard, unused -> new ArrayDeque<>())
                    .add(new HeldCall(
                            request, forwarded, callerCheck, clock.getNowMillis() + LEADER_WAIT_MILLIS, callback));
        }
    }

    /** Delivers the held calls of {@code shard} if it has a leader now, and refuses those that waited too long. */
    public void releaseHeldCalls(int shard) {
        Queue<HeldCall> calls = heldCalls.get(shard);
        if (calls == null) {
            return;
        }
        while (!calls.isEmpty()) {
            HeldCall call = calls.element();
            Reply refusal = call.callerCheck().findRefusal();
            if (refusal != null) {
                call.callback().accept(refusal);
            } else if (!tryDeliver(shard, call.request(), call.forwarded(), call.callback())) {
                // An isolated node learns of no election, and its caller may reach a node that does.
                if (clock.getNowMillis() < call.deadlineMillis() && health.getIsolationMillis() < LEADER_WAIT_MILLIS) {
                    return;
                }
                call.callback().accept(createRefusal(shard));
            }
            calls.remove();
        }
        heldCalls.remove(shard);
    }

    /** Returns how long the oldest held call has waited for a leader, or the oldest reply for the followers. */
    public long getLongestHoldMillis() {
        long holdMillis = replicas.getLongestConfirmationDelayMillis();
        for (Queue<HeldCall> calls : heldCalls.values()) {
            holdMillis = Math.max(
                    holdMillis,
                    clock.getNowMillis() + LEADER_WAIT_MILLIS - calls.element().deadlineMillis());
        }
        return holdMillis;
    }

    public void tick() {
        if (!heldCalls.isEmpty()) {
            List.copyOf(heldCalls.keySet()).forEach(this::releaseHeldCalls);
        }
    }

    private boolean tryDeliver(int shard, Request request, boolean forwarded, Consumer<Reply> callback) {
        Replica replica = replicas.find(shard);
        if (replica != null && replica.isServing()) {
            replica.serve(request, callback);
            return true;
        }
        if (!forwarded) {
            int targetId = directory.findTarget(shard);
            if (targetId != NodeInfo.NO_NODE) {
                forwarder.forward(targetId, shard, request, callback);
            }
            return targetId != NodeInfo.NO_NODE;
        }
        if (replica == null || replica.getHaltReason() != null) {
            callback.accept(createRefusal(shard));
            return true;
        }
        int leaderId = replica.getLeaderId();
        if (leaderId == NodeInfo.NO_NODE || leaderId == localNodeId) {
            return false;
        }
        callback.accept(new Reply.Failure(ErrorCode.LEADER_CHANGED, "node=" + leaderId + " leads shard=" + shard));
        return true;
    }

    private Reply createRefusal(int shard) {
        Replica replica = replicas.find(shard);
        String haltReason = replica == null ? null : replica.getHaltReason();
        if (haltReason != null) {
            return new Reply.Failure(ErrorCode.SHARD_HALTED, haltReason);
        }
        Reply.Failure failure = new Reply.Failure(
                ErrorCode.NO_QUORUM,
                "node=" + localNodeId + " reaches no leader of shard=" + shard + " with a majority");
        return replica == null ? failure : replica.addDiskCause(ReserveLevel.APPENDS, failure);
    }
}
