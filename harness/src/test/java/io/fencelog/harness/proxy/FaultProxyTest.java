package io.fencelog.harness.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.harness.cluster.ClusterSpec;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.codec.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.NetUtil;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FaultProxyTest {
    private static final String CLUSTER_ID = "proxy-test";
    private static final int DIALER = 1;
    private static final int NODE = 2;
    private static final Set<Link> TO_NODE = Set.of(new Link(DIALER, NODE));
    private static final int TIMEOUT_MILLIS = 30_000;

    private ServerSocket nodeListener;
    private FaultProxy proxy;
    private ProxyClient control;
    private Socket dialer;
    private Socket node;
    private int proxyPort;

    @BeforeEach
    void startProxy() throws IOException {
        nodeListener = new ServerSocket(0, 0, NetUtil.LOCALHOST4);
        nodeListener.setSoTimeout(TIMEOUT_MILLIS);
        proxyPort = ClusterSpec.reserveBasePort(0);
        proxy = new FaultProxy(
                CLUSTER_ID,
                0,
                null,
                () -> List.of(new ProxyRoute(NODE, proxyPort, nodeListener.getLocalPort())),
                List::of);
        new Thread(proxy::serveControlPort).start();
        control = new ProxyClient(CLUSTER_ID, proxy.getControlPort());
        control.bindRoutes();
        dialer = dialProxy();
        node = acceptConnection();
        writeMessage(dialer, createHello());
        assertThat(readMessage(node)).isEqualTo(createHello());
        writeMessage(node, new Message.Hello(CLUSTER_ID, NODE, TrafficClass.REPLICATION));
        assertThat(readMessage(dialer)).isInstanceOf(Message.Hello.class);
    }

    @AfterEach
    void stopProxy() throws IOException {
        dialer.close();
        node.close();
        nodeListener.close();
        proxy.close();
    }

    @Test
    void dropsOnlyTheSelectedDirectionAndTrafficClass() throws IOException {
        ProxyClient.RuleHandle otherClass =
                control.addRule(LinkRule.createIsolation(TO_NODE).withTrafficClass(TrafficClass.BULK));
        ProxyClient.RuleHandle replies = control.addRule(LinkRule.createIsolation(Set.of(new Link(NODE, DIALER))));
        writeMessage(node, createCall(1));
        writeMessage(dialer, createCall(2));
        assertThat(readMessage(node)).isEqualTo(createCall(2));
        node.close();

        assertThat(dialer.getInputStream().readAllBytes()).isEmpty();
        assertThat(replies.endRule().frameCount()).isEqualTo(1);
        assertThat(otherClass.endRule().frameCount()).isZero();
    }

    @Test
    void dropsAPercentageOfWholeFrames() throws IOException {
        ProxyClient.RuleHandle rule = control.addRule(LinkRule.createImpairment(TO_NODE, 0, 25));
        for (int index = 0; index < 2000; index++) {
            writeMessage(dialer, createCall(index));
        }
        dialer.close();

        ByteBuf received = Unpooled.wrappedBuffer(node.getInputStream().readAllBytes());
        List<Long> callIds = new ArrayList<>();
        while (received.isReadable()) {
            callIds.add(((Message.Call) new MessageCodec().decode(received.readSlice(received.readIntLE()))).callId());
        }
        assertThat(callIds).isSorted().hasSizeBetween(1300, 1700);
        assertThat(rule.endRule().frameCount()).isEqualTo(2000);
    }

    @Test
    void addsOverlappingDelays() throws IOException {
        LinkRule delay = LinkRule.createImpairment(TO_NODE, 100, 0);
        List<ProxyClient.RuleHandle> rules = List.of(control.addRule(delay), control.addRule(delay));
        long startNanos = System.nanoTime();
        writeMessage(dialer, createCall(1));

        assertThat(readMessage(node)).isEqualTo(createCall(1));
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(200));
        rules.forEach(ProxyClient.RuleHandle::endRule);
    }

    @Test
    void releasesHeldFramesBeforeTheSendersClose() throws IOException {
        ProxyClient.RuleHandle hold = control.addRule(LinkRule.of(LinkRule.Action.HOLD, TO_NODE));
        writeMessage(dialer, createCall(1));
        dialer.close();
        assertSilence(node);

        hold.endRule();
        assertThat(readMessage(node)).isEqualTo(createCall(1));
        assertThat(node.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void completesAHandshakeWhenAnIsolationEnds() throws IOException {
        ProxyClient.RuleHandle isolation = control.addRule(LinkRule.createIsolation(TO_NODE));
        try (Socket secondDialer = dialProxy();
                Socket accepted = acceptConnection()) {
            writeMessage(secondDialer, createHello());
            assertSilence(accepted);

            isolation.endRule();
            assertThat(readMessage(accepted)).isEqualTo(createHello());
        }
    }

    @Test
    void stopsReadingWithoutLosingFrames() throws IOException {
        ProxyClient.RuleHandle rule = control.addRule(LinkRule.of(LinkRule.Action.STOP_READING, TO_NODE));
        ProxyClient.RuleHandle counter = control.addRule(LinkRule.of(LinkRule.Action.IMPAIR, TO_NODE));
        writeMessage(dialer, createCall(1));
        assertSilence(node);
        assertThat(counter.endRule().frameCount()).isZero();

        rule.endRule();
        assertThat(readMessage(node)).isEqualTo(createCall(1));
    }

    @Test
    void replaysANewConnectionFromItsHello() throws IOException {
        ProxyClient.RuleHandle replay = control.addRule(LinkRule.of(LinkRule.Action.REPLAY, TO_NODE));
        List<Message> messages = List.of(createHello(), createCall(7));
        try (Socket recorded = dialProxy();
                Socket accepted = acceptConnection()) {
            for (Message message : messages) {
                writeMessage(recorded, message);
                assertThat(readMessage(accepted)).isEqualTo(message);
            }
        }

        CompletableFuture<RuleReport> report = CompletableFuture.supplyAsync(replay::endRule);
        try (Socket replayed = acceptConnection()) {
            assertThat(List.of(readMessage(replayed), readMessage(replayed))).isEqualTo(messages);
            writeMessage(replayed, new Message.CallReply(7, new Reply.Done()));
            assertThat(report.join().replayedCallCount()).isEqualTo(1);
        }
    }

    @Test
    void closesAConnectionToAStoppedNode() throws IOException {
        nodeListener.close();
        try (Socket refused = dialProxy()) {
            assertThat(refused.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void refusesRulesForAnotherCluster() {
        assertThatThrownBy(new ProxyClient("other", proxy.getControlPort())::bindRoutes)
                .hasMessageContaining("clusterId=" + CLUSTER_ID);
    }

    private Socket dialProxy() throws IOException {
        Socket socket = new Socket(NetUtil.LOCALHOST4, proxyPort);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        return socket;
    }

    private Socket acceptConnection() throws IOException {
        Socket socket = nodeListener.accept();
        socket.setSoTimeout(TIMEOUT_MILLIS);
        return socket;
    }

    private static Message createHello() {
        return new Message.Hello(CLUSTER_ID, DIALER, TrafficClass.REPLICATION);
    }

    private static Message createCall(long callId) {
        return new Message.Call(callId, 0, new Request.Describe());
    }

    private static void writeMessage(Socket socket, Message message) throws IOException {
        ByteBuf frame = Unpooled.buffer().writeIntLE(0);
        new MessageCodec().encode(message, frame);
        socket.getOutputStream().write(ByteBufUtil.getBytes(frame.setIntLE(0, frame.readableBytes() - Integer.BYTES)));
    }

    private static Message readMessage(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        return new MessageCodec()
                .decode(Unpooled.wrappedBuffer(input.readNBytes(Integer.reverseBytes(input.readInt()))));
    }

    private static void assertSilence(Socket socket) throws IOException {
        socket.setSoTimeout(200);
        assertThatThrownBy(() -> readMessage(socket)).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(TIMEOUT_MILLIS);
    }
}
