package io.fencelog.server.net;

import static io.fencelog.server.net.BlockingConnection.openClient;
import static io.fencelog.server.net.TestNode.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.server.config.Limit;
import io.netty.channel.Channel;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(4 * TestNode.TIMEOUT_SECONDS)
class IoThreadsTest {
    private static final int CALLS_PER_FRAME = 1000;

    @ParameterizedTest
    @CsvSource({"1, 0, 0", "2, 0, 0", "3, 1, 1", "5, 1, 1", "6, 2, 1", "64, 2, 1"})
    void threadCountFollowsTheProcessors(int processorCount, int expectedTlsCount, int expectedPlainCount) {
        assertThat(IoThreads.getThreadCount(processorCount, true)).isEqualTo(expectedTlsCount);
        assertThat(IoThreads.getThreadCount(processorCount, false)).isEqualTo(expectedPlainCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void callsKeepTheirOrderWhileReadingPausesAndResumes(int ioThreadCount) throws Exception {
        int callCount = 5 * CALLS_PER_FRAME;
        try (TestNode node = startNode(1, ioThreadCount, 100);
                BlockingConnection client = openClient(node)) {
            FutureTask<Void> sender = startSending(client, callCount);
            for (long callId = 1; callId <= callCount; callId++) {
                TestNode.ReceivedCall received = takeNext(node.calls);
                assertThat(received.call().callId()).isEqualTo(callId);
                assertThat(node.calls.size()).isLessThan(100);
                node.sendReply(received, new Reply.Done());
                assertThat(client.receive()).isEqualTo(new Message.CallReply(callId, new Reply.Done()));
            }
            sender.get();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void callsOfAClosedSocketPrecedeItsDisconnection(int ioThreadCount) throws Exception {
        try (TestNode node = startNode(1, ioThreadCount, 100)) {
            CompletableFuture<Void> stall;
            try (BlockingConnection client = openClient(node)) {
                stall = node.stallLoop();
                client.send(
                        new Message.Call(1, 0, new Request.Describe()), new Message.Call(2, 0, new Request.Describe()));
            }
            stall.complete(null);

            takeNext(node.disconnectedClients);
            assertThat(node.calls).hasSize(2);
        }
    }

    @Test
    void threadStopsReadingWhileTheLoopIsStalled() throws Exception {
        int callCount = 200 * CALLS_PER_FRAME;
        try (TestNode node = startNode(1, 1, 2 * callCount);
                BlockingConnection client = openClient(node)) {
            client.send(new Message.Call(0, 0, new Request.Describe()));
            Channel socket = ((ClientSocket) takeNext(node.calls).connection()).getSocket();
            CompletableFuture<Void> stall = node.stallLoop();
            FutureTask<Void> sender = startSending(client, callCount);
            while (socket.config().isAutoRead()) {
                Thread.sleep(1);
            }
            assertThat(node.loop.getIoThreads().getClientThread().owner().isQueueFull())
                    .isTrue();
            stall.complete(null);

            for (long callId = 1; callId <= callCount; callId++) {
                assertThat(takeNext(node.calls).call().callId()).isEqualTo(callId);
            }
            sender.get();
        }
    }

    @Test
    void haltedLoopPassesNoSocketToItsThreads() throws Exception {
        try (TestNode node = startNode(1, 1, 1)) {
            node.loop.halt(new IllegalStateException("broken invariant"));
            takeNext(node.fatalErrors);

            try (BlockingConnection client = BlockingConnection.open(node.clientAddress)) {
                assertThatThrownBy(() -> client.exchangeHello(NodeInfo.NO_NODE))
                        .isInstanceOfAny(EOFException.class, SocketException.class);
            }
        }
    }

    private static TestNode startNode(int nodeId, int ioThreadCount, int maxCalls) throws IOException {
        return new TestNode(
                nodeId,
                null,
                TestNode.TIMEOUT_SECONDS * 1000,
                config -> config.withLimit(Limit.MAX_CALLS_IN_FLIGHT, maxCalls),
                ioThreadCount);
    }

    /** Sends the calls 1 to {@code callCount} from another thread, which blocks while the node does not read. */
    private static FutureTask<Void> startSending(BlockingConnection client, int callCount) {
        FutureTask<Void> sender = new FutureTask<>(() -> {
            for (long firstId = 1; firstId <= callCount; firstId += CALLS_PER_FRAME) {
                client.send(LongStream.range(firstId, firstId + CALLS_PER_FRAME)
                        .mapToObj(callId -> new Message.Call(callId, 0, new Request.Describe()))
                        .toArray(Message[]::new));
            }
            return null;
        });
        new Thread(sender, "sender").start();
        return sender;
    }
}
