package io.fencelog.server.net;

import static io.fencelog.server.net.BlockingConnection.assertFailure;
import static io.fencelog.server.net.BlockingConnection.openClient;
import static io.fencelog.server.net.TestNode.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.flow.TimeSlice;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Message.Call;
import io.fencelog.protocol.Message.Hello;
import io.fencelog.protocol.NodeIdentity;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.server.config.Limit;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientTransportTest {
    private static final Call DESCRIBE = new Call(1, 0, new Request.Describe());
    private static final Reply LARGE_REPLY = new Reply.Value(new byte[1 << 20]);

    @ParameterizedTest
    @CsvSource({
        "ffffffff, frame length=4294967295 exceeds the limit of 4194304",
        "00000000, frame length=0 is below the minimum of 1",
        "03000000aabbcc, malformed frame"
    })
    void invalidFrameClosesOnlyItsConnection(String hexBytes, String expectedText) throws Exception {
        try (TestNode node = new TestNode(1, null);
                BlockingConnection invalid = openClient(node);
                BlockingConnection valid = openClient(node)) {
            invalid.sendBytes(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(hexBytes)));
            assertFailure(invalid.receive(), ErrorCode.INVALID_REQUEST, expectedText);
            assertThatThrownBy(invalid::receive).isInstanceOf(EOFException.class);
            valid.assertResponsive();
        }
    }

    @Test
    void servesClientOfThePreviousWireVersion() throws Exception {
        try (TestNode node = new TestNode(1, null);
                BlockingConnection client = BlockingConnection.open(node.clientAddress)) {
            client.send(new Hello(4, 4, "test", 0, TrafficClass.CONTROL, NodeIdentity.UNKNOWN, false));

            assertThat(((Hello) client.receive()).minWireVersion()).isEqualTo(4);
            client.assertResponsive();
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "99 | test | 0 | expected wireVersion=4..5, found 99..99",
                "3 | test | 0 | expected wireVersion=4..5, found 3..3",
                "4 | other | 0 | expected clusterId=test, found other",
                "4 | test | 2 | this is a client port"
            })
    void refusesMismatchedHello(int version, String clusterId, int nodeId, String expectedText) throws Exception {
        try (TestNode node = new TestNode(1, null);
                BlockingConnection client = BlockingConnection.open(node.clientAddress)) {
            client.send(
                    new Hello(version, version, clusterId, nodeId, TrafficClass.CONTROL, NodeIdentity.UNKNOWN, false),
                    DESCRIBE);
            assertFailure(client.receive(), ErrorCode.INVALID_REQUEST, expectedText);
            node.loop.stop();
            assertThat(node.calls).isEmpty();
        }
    }

    @Test
    void refusesConnectionsBeyondTheLimit() throws Exception {
        try (TestNode node = TestNode.startWithLimit(Limit.MAX_CONNECTIONS, 1);
                BlockingConnection first = openClient(node);
                BlockingConnection second = BlockingConnection.open(node.clientAddress)) {
            assertFailure(second.receive(), ErrorCode.OVERLOADED, "limits.maxConnections=1");
            first.assertResponsive();
        }
    }

    @Test
    void replacesAConnectionThatHasSentNothing() throws Exception {
        try (TestNode node = TestNode.startWithLimit(Limit.MAX_CONNECTIONS, 1);
                BlockingConnection silent = BlockingConnection.open(node.clientAddress)) {
            // The first task follows the poll that accepts the connection.
            node.loop.schedule(() -> {}, 50, TimeUnit.MILLISECONDS).sync();
            node.loop
                    .schedule(() -> {}, ConnectionLimit.MIN_SILENCE_MILLIS, TimeUnit.MILLISECONDS)
                    .sync();
            try (BlockingConnection client = openClient(node)) {
                client.assertResponsive();
            }
            assertThatThrownBy(silent::receive).isInstanceOf(EOFException.class);
        }
    }

    @Test
    void closesTheConnectionOfAVanishedClient() throws Exception {
        try (TestNode node = TestNode.startWithLimit(Limit.MAX_IDLE_MILLIS, 1000);
                BlockingConnection active = openClient(node);
                BlockingConnection vanished = openClient(node)) {
            for (int count = 0;
                    count < 3000 && node.disconnectedClients.poll(10, TimeUnit.MILLISECONDS) == null;
                    count++) {
                active.assertResponsive();
            }
            assertThatThrownBy(vanished::receive).isInstanceOf(EOFException.class);
            active.assertResponsive();
        }
    }

    @Test
    void refusesANewNodeWhoseHostIsNotAHostName() throws Exception {
        try (TestNode node = new TestNode(1, null);
                BlockingConnection client = openClient(node)) {
            for (String host : List.of("two words", "<b>", "-option", "node.invalid:7410")) {
                NodeInfo added = new NodeInfo(9, host, 1, 2, 3, "", false);
                for (MetadataChange change :
                        List.of(new MetadataChange.AddNode(1, added), new MetadataChange.ReplaceNode(1, 1, added))) {
                    client.send(new Message.Call(1, -1, new Command.Administer(change.encode())));
                    assertFailure(client.receive(), ErrorCode.INVALID_REQUEST, "is not a host name");
                }
            }
        }
    }

    @Test
    void admitsBurstOfSixtyThousandCallsByDefault() throws Exception {
        try (TestNode node = new TestNode(1, null);
                BlockingConnection client = openClient(node)) {
            client.send(repeatCall(60_000));
            client.assertResponsive();
            for (int index = 0; index < 60_000; index++) {
                assertThat(takeNext(node.calls).call()).isEqualTo(DESCRIBE);
            }
        }
    }

    @Test
    void spreadsABurstOfReadsOverLoopIterations() throws Exception {
        try (TestNode node = new TestNode(1, null);
                BlockingConnection client = openClient(node)) {
            List<Integer> callCounts = new ArrayList<>();
            node.runOnLoop(() -> node.loop.setNodeFlush(() -> callCounts.add(node.calls.drainTo(new ArrayList<>()))));
            client.send(repeatCall(5000));
            client.assertResponsive();
            node.loop.stop();

            assertThat(callCounts.stream().mapToInt(Integer::intValue).sum()).isEqualTo(5000);
            assertThat(Collections.max(callCounts))
                    .isEqualTo(TestNode.TIME_CHECKS_PER_SLICE * TimeSlice.INPUTS_PER_CHECK);
        }
    }

    @Test
    void stopsReadingAtTheCallLimitAndResumesAfterReplies() throws Exception {
        try (TestNode node = TestNode.startWithLimit(Limit.MAX_CALLS_IN_FLIGHT, 10);
                BlockingConnection flooding = openClient(node);
                BlockingConnection other = openClient(node)) {
            flooding.send(repeatCall(100));
            TestNode.ReceivedCall first = takeNext(node.calls);
            other.assertResponsive();
            assertThat(node.calls).hasSize(9);
            node.calls.add(first);
            for (int index = 0; index < 100; index++) {
                node.sendReply(takeNext(node.calls), new Reply.Done());
                assertThat(flooding.receiveReply()).isEqualTo(new Reply.Done());
            }
            flooding.assertResponsive();
        }
    }

    @Test
    void replacesLargeRepliesWhileTheClientDoesNotRead() throws Exception {
        try (TestNode node = TestNode.startWithLimit(Limit.MAX_CONNECTION_BUFFER_BYTES, 2 << 20);
                BlockingConnection slow = openClient(node)) {
            int callCount = 200;
            sendCallsWithLargeReplies(node, slow, callCount);
            int overloadedCount = 0;
            for (int index = 0; index < callCount; index++) {
                if (slow.receiveReply() instanceof Reply.Failure failure && failure.code() == ErrorCode.OVERLOADED) {
                    overloadedCount++;
                }
            }
            // The kernel's socket buffers take some replies too.
            assertThat(overloadedCount).isBetween(callCount / 2, callCount - 2);
            slow.assertResponsive();
        }
    }

    @Test
    void closesTheConnectionWithTheLargestBuffersAtTheTotalLimit() throws Exception {
        try (TestNode node = TestNode.startWithLimit(Limit.MAX_TOTAL_BUFFER_BYTES, 4 << 20);
                BlockingConnection slow = openClient(node);
                BlockingConnection other = openClient(node)) {
            sendCallsWithLargeReplies(node, slow, 100);
            assertThat(((ClientSocket) takeNext(node.disconnectedClients))
                            .getSocket()
                            .isOpen())
                    .isFalse();
            other.assertResponsive();
        }
    }

    @Test
    void limitsTheRateOfNewSessions() throws Exception {
        try (TestNode node = TestNode.startWithLimit(Limit.MAX_NEW_SESSIONS_PER_SECOND, 2);
                BlockingConnection client = openClient(node)) {
            Call grant = new Call(1, 0, new Command.GrantEpoch("engine", 0, "nonce"));
            client.send(grant, grant, grant);
            assertFailure(client.receive(), ErrorCode.OVERLOADED, "limits.maxNewSessionsPerSecond=2");
            assertThat(node.calls).hasSize(2);
        }
    }

    @Test
    void refusesCommandsThatOnlyLeadersPropose() throws Exception {
        try (TestNode node = new TestNode(1, null);
                BlockingConnection client = openClient(node)) {
            client.send(new Call(1, 0, new Command.CheckHash(1, 2)), new Call(2, 0, new Command.RaiseVersion(2, 2)));
            assertFailure(client.receive(), ErrorCode.FORBIDDEN, "CheckHash");
            assertFailure(client.receive(), ErrorCode.FORBIDDEN, "RaiseVersion");
            assertThat(node.calls).isEmpty();
        }
    }

    @Test
    void exceptionOnTheLoopIsFatalAndEndsGuardedWork() throws Exception {
        try (TestNode node = new TestNode(1, null)) {
            RuntimeException failure = new IllegalStateException("broken invariant");
            AtomicBoolean laterTaskRan = new AtomicBoolean();
            node.loop.executeGuarded(() -> {
                throw failure;
            });
            node.runOnLoop(() -> node.loop.runGuarded(() -> laterTaskRan.set(true)));
            assertThat(takeNext(node.fatalErrors)).isSameAs(failure);
            assertThat(laterTaskRan).isFalse();
        }
    }

    /** All calls arrive before the first reply, because the node reads none once the replies have paused or closed the connection. */
    private static void sendCallsWithLargeReplies(TestNode node, BlockingConnection client, int callCount)
            throws Exception {
        client.send(repeatCall(callCount));
        List<TestNode.ReceivedCall> calls = new ArrayList<>();
        for (int index = 0; index < callCount; index++) {
            calls.add(takeNext(node.calls));
        }
        for (TestNode.ReceivedCall call : calls) {
            node.sendReply(call, LARGE_REPLY);
        }
    }

    private static Message[] repeatCall(int count) {
        return Collections.nCopies(count, DESCRIBE).toArray(Message[]::new);
    }
}
