package io.fencelog.node.call;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.core.PeerNetwork;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.replica.core.Tuning;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.Long2LongHashMap;

/** The calls that this node has passed to other nodes. Each gets exactly one reply, also if its target fails. */
public final class Forwarder {
    /** Covers a lost message. The failure of the target is detected sooner. */
    private static final long REPLY_TIMEOUT_MILLIS = 1500;

    /** After this long without a reply, a probe tests whether the target receives this node's messages. */
    private static final long PROBE_AFTER_MILLIS = 100;

    private final Tuning tuning;
    private final LoopClock clock;
    private final PeerTable peers;
    private final PeerNetwork network;
    private final ReplicaMetrics metrics;
    private final LeaderDirectory directory;
    private final Map<Long, ForwardedCall> calls = new LinkedHashMap<>();
    private final Long2LongHashMap replyMillisByNode = new Long2LongHashMap(-1);
    private long nextCallId;

    private record ForwardedCall(
            int shard, int targetId, long sendMillis, long deadlineMillis, Consumer<Reply> callback) {}

    public Forwarder(NodeContext context, PeerTable peers, LeaderDirectory directory) {
        tuning = context.tuning();
        clock = context.clock();
        this.peers = peers;
        network = context.network();
        metrics = context.metrics();
        this.directory = directory;
        // A random start keeps a reply to an earlier boot from matching a new call.
        nextCallId = context.random().nextLong();
    }

    void forward(int targetId, int shard, Request request, Consumer<Reply> callback) {
        long nowMillis = clock.getNowMillis();
        long timeoutMillis = REPLY_TIMEOUT_MILLIS + (request instanceof Request.Read read ? read.waitMillis() : 0);
        long callId = nextCallId++;
        calls.put(callId, new ForwardedCall(shard, targetId, nowMillis, nowMillis + timeoutMillis, callback));
        metrics.count(ReplicaMetrics.Event.FORWARDED_CALLS, 1);
        network.send(targetId, TrafficClass.REPLICATION, new Message.Call(callId, shard, request));
    }

    /** Notes that the link works in both directions, which a heartbeat of {@code nodeId} does not show. */
    public void recordRoundTrip(int nodeId) {
        replyMillisByNode.put(nodeId, clock.getNowMillis());
    }

    public void onReply(Message.CallReply reply) {
        ForwardedCall call = calls.remove(reply.callId());
        if (call != null) {
            recordRoundTrip(call.targetId());
            if (reply.reply() instanceof Reply.Failure failure
                    && (failure.code() == ErrorCode.NO_QUORUM || failure.code() == ErrorCode.SHARD_HALTED)) {
                directory.suspectLeader(call.shard());
            }
            call.callback().accept(reply.reply());
        }
    }

    public void onPeerDisconnected(int nodeId) {
        failIf(call -> call.targetId() == nodeId);
    }

    public void onLeaderChanged(int shard, int leaderId) {
        failIf(call -> call.shard() == shard && call.targetId() != leaderId);
    }

    public void expireCalls() {
        failIf(this::isExpired);
        Set<Integer> probedIds = new HashSet<>();
        for (ForwardedCall call : calls.values()) {
            if (getUnansweredMillis(call) >= PROBE_AFTER_MILLIS && probedIds.add(call.targetId())) {
                peers.send(call.targetId(), new RaftMessage.Probe(call.shard(), 0, 0));
            }
        }
    }

    /** A reply takes one round trip to the target, one for the commit or for a new connection, and one to confirm the results. */
    private boolean isExpired(ForwardedCall call) {
        long transitMillis = 3 * peers.getRoundTripMillis(call.targetId());
        return clock.getNowMillis() >= call.deadlineMillis() + transitMillis
                || getUnansweredMillis(call) > PROBE_AFTER_MILLIS + tuning.quorumTimeoutMillis() + transitMillis;
    }

    private long getUnansweredMillis(ForwardedCall call) {
        return clock.getNowMillis() - Math.max(call.sendMillis(), replyMillisByNode.get(call.targetId()));
    }

    private void failIf(Predicate<ForwardedCall> condition) {
        if (calls.isEmpty()) {
            return;
        }
        List<ForwardedCall> failed = calls.values().stream().filter(condition).toList();
        calls.values().removeIf(condition);
        for (ForwardedCall call : failed) {
            directory.suspectLeader(call.shard());
            call.callback()
                    .accept(new Reply.Failure(
                            ErrorCode.LEADER_CHANGED,
                            "node=" + call.targetId() + " did not answer the forwarded call"));
        }
    }
}
