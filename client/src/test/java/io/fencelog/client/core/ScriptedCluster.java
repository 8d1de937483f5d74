package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.protocol.TimeSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Records what a core sends to its connected nodes, three by default, and lets a test reply and advance time. Node 1 leads. */
final class ScriptedCluster implements ClientNetwork, TimeSource {
    static final int SHARD_COUNT = 2;

    final ClientCore core;
    final List<Integer> connectedNodeIds = new ArrayList<>();
    final List<Integer> disconnectedNodeIds = new ArrayList<>();
    final Set<Integer> silentNodeIds = new HashSet<>();
    long pingRoundTripMillis;
    int pingCount;

    private final List<SentCall> calls = new ArrayList<>();
    private final ArrayDeque<Echo> echoes = new ArrayDeque<>();
    private long nowMillis;

    ScriptedCluster(ClientOptions options) {
        this(options, List.of(1, 2, 3));
    }

    ScriptedCluster(ClientOptions options, List<Integer> nodeIds) {
        core = new ClientCore(options, this, this, new SplittableRandom(1));
        core.onTopology(createMetadata(1, nodeIds));
        connectedNodeIds.forEach(core::onConnected);
        connectedNodeIds.clear();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            pushLeader(shard, 1, 1);
        }
    }

    static ClusterMetadata createMetadata(long version, List<Integer> nodeIds) {
        List<NodeInfo> nodes = nodeIds.stream()
                .map(id -> new NodeInfo(id, "node" + id, 1, 2, 3, "", false))
                .toList();
        SortedMap<Integer, List<Integer>> placement = new TreeMap<>(Map.of(0, nodeIds, 1, nodeIds));
        return new ClusterMetadata(
                "test", version, SHARD_COUNT, nodeIds.size(), "log", nodes, placement, new TreeMap<>());
    }

    @Override
    public void connect(NodeInfo node) {
        connectedNodeIds.add(node.id());
    }

    @Override
    public void disconnect(int nodeId) {
        disconnectedNodeIds.add(nodeId);
    }

    @Override
    public void send(int nodeId, ClientMessage message) {
        if (message instanceof Message.Call call) {
            calls.add(new SentCall(nodeId, call.callId(), call.shard(), call.request()));
            return;
        }
        pingCount++;
        if (!silentNodeIds.contains(nodeId)) {
            echoes.add(new Echo(nowMillis + pingRoundTripMillis, nodeId));
        }
    }

    @Override
    public long getMonotonicNanos() {
        return nowMillis * 1_000_000;
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }

    /** Connects a client in epoch 1 with every shard open. */
    ClientEpoch connectClient() {
        List<ClientEpoch> epochs = new ArrayList<>();
        core.connectClient("engine", epochs::add, failure -> {});
        reply(expectCall("GetEpoch"), new Reply.Epoch(false, 0));
        reply(takeCall(), new Reply.Epoch(true, 1));
        takeCalls().forEach(open -> reply(open, new Reply.Done()));
        return epochs.get(0);
    }

    List<SentCall> takeCalls() {
        core.flush();
        List<SentCall> taken = List.copyOf(calls);
        calls.clear();
        return taken;
    }

    SentCall takeCall() {
        List<SentCall> taken = takeCalls();
        assertThat(taken).hasSize(1);
        return taken.get(0);
    }

    /** Takes the calls since the last take, and compares them with {@link SentCall#toString}. */
    List<SentCall> expectCalls(String... expected) {
        List<SentCall> taken = takeCalls();
        assertThat(taken).map(SentCall::toString).containsExactly(expected);
        return taken;
    }

    SentCall expectCall(String expected) {
        return expectCalls(expected).get(0);
    }

    void reply(SentCall call, Reply reply) {
        core.onMessage(call.nodeId(), new Message.CallReply(call.callId(), reply));
        core.flush();
    }

    void refuse(SentCall call, ErrorCode code) {
        reply(call, new Reply.Failure(code, "scripted"));
    }

    /** Applies each record of a session at the offset before its sequence, with an empty result. */
    void apply(SentCall call) {
        long firstOffset = call.request().settlesKey() ? 0 : call.getBatch().getFirstSequence() - 1;
        reply(
                call,
                new Reply.Applied(
                        firstOffset, new byte[Short.BYTES * call.request().countAppendedRecords()]));
    }

    void replyVerdicts(SentCall call, RecordVerdict.Status... statuses) {
        reply(
                call,
                new Reply.Verdicts(
                        false, Stream.of(statuses).map(RecordVerdict::of).toList()));
    }

    void pushLeader(int shard, long term, int nodeId) {
        core.onMessage(nodeId, new Message.Leaders(List.of(new ShardLeader(shard, term, nodeId))));
    }

    void grantWindow(int nodeId, CallClass callClass, int byteCount) {
        core.onMessage(nodeId, new Message.Window(callClass, byteCount));
    }

    /** Lets time pass without a tick, as in a slow callback. */
    void chargeMillis(long durationMillis) {
        nowMillis += durationMillis;
    }

    void advanceTime(long durationMillis) {
        for (long elapsed = 0; elapsed < durationMillis; elapsed += ClientCore.TICK_MILLIS) {
            tickAfter(ClientCore.TICK_MILLIS);
        }
    }

    void tickAfter(long durationMillis) {
        nowMillis += durationMillis;
        core.tick();
        while (!echoes.isEmpty() && echoes.element().dueMillis() <= nowMillis) {
            core.onMessage(echoes.remove().nodeId(), new Message.Ping());
        }
        core.flush();
    }

    record SentCall(int nodeId, long callId, int shard, Request request) {
        RecordBatch getBatch() {
            return new RecordBatch().wrap(((Command.Append) request).batch(), 0);
        }

        @Override
        public String toString() {
            if (request instanceof Command.Append) {
                return formatRange(getBatch().getFirstSequence(), getBatch().getRecordCount());
            }
            return request instanceof Command.Resolve resolve
                    ? formatRange(resolve.firstSequence(), resolve.count())
                    : request.getClass().getSimpleName();
        }

        private String formatRange(long firstSequence, int count) {
            return request.getClass().getSimpleName() + " " + firstSequence + ".." + (firstSequence + count - 1);
        }
    }

    private record Echo(long dueMillis, int nodeId) {}
}
