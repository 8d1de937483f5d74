package io.fencelog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.server.config.Limit;
import io.fencelog.server.http.StubNodeService.Call;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpLimitsTest {
    private static final int BATCH_SIZE = 100;
    private static final String QUERY = "POST /v1/shards/0/query";
    private static final String QUERY_BODY = "{\"query\":\"\"}";
    private static final String LONG_POLL = "GET /v1/shards/0/records?waitMillis=30000";
    private static final String CHUNKED_HEAD = "GET /livez HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
    private static final Reply EMPTY_PAGE = new Reply.Entries(0, List.of(), 0);

    @Test
    void stalledReadersLeaveTheReserveToSmallBatches() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of(Limit.MAX_TOTAL_BUFFER_BYTES, 4 << 20));
                RawHttpConnection writer = node.openConnection()) {
            List<EmbeddedChannel> readers =
                    Stream.generate(node::openEmbeddedChannel).limit(30).toList();
            for (EmbeddedChannel reader : readers) {
                List<Object> stalledWrites = new ArrayList<>();
                reader.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
                    @Override
                    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
                        stalledWrites.add(bytes);
                    }
                });
                reader.writeInbound(encodeText("%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(QUERY, QUERY_BODY.length(), QUERY_BODY)));
                node.takeCall().callback().accept(new Reply.Value(new byte[200 << 10]));
                while (stalledWrites.isEmpty() && !Thread.currentThread().isInterrupted()) {
                    reader.runPendingTasks();
                }
                stalledWrites.forEach(ReferenceCountUtil::release);
            }

            assertThat(writer.fetchResponse("GET /metrics", "").status()).isEqualTo(200);
            sendBatch(node, writer).forEach(Call::commitAppend);
            assertThat(writer.readResponse().parseJson().path("responses")).hasSize(BATCH_SIZE);
            readers.forEach(EmbeddedChannel::finishAndReleaseAll);
        }
    }

    @Test
    void renewsTheOnlyLongPollOfAConnectionThatIsNotRead() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of())) {
            EmbeddedChannel channel = node.openEmbeddedChannel();
            channel.writeInbound(encodeText(LONG_POLL + " HTTP/1.1\r\n\r\n"));
            channel.config().setAutoRead(false);

            node.takeCall().callback().accept(EMPTY_PAGE);
            while (node.calls.isEmpty()
                    && channel.outboundMessages().isEmpty()
                    && !Thread.currentThread().isInterrupted()) {
                channel.runPendingTasks();
            }

            assertThat(node.calls).hasSize(1);
            channel.finishAndReleaseAll();
        }
    }

    @Test
    void renewsNoLongPollWhileItsConnectionIsNotRead() throws Exception {
        int pollCount = 1024;
        try (StubNodeService node = new StubNodeService(Map.of())) {
            EmbeddedChannel channel = node.openEmbeddedChannel();
            channel.writeInbound(encodeText((LONG_POLL + " HTTP/1.1\r\n\r\n").repeat(pollCount)));
            while (node.calls.size() < pollCount && !Thread.currentThread().isInterrupted()) {
                channel.runPendingTasks();
            }

            node.takeCall().callback().accept(EMPTY_PAGE);
            channel.runPendingTasks();

            assertThat(node.calls.size()).isEqualTo(pollCount - 1);
            assertThat(channel.outboundMessages()).isNotEmpty();
            channel.finishAndReleaseAll();
        }
    }

    @Test
    void answersExecutedBatchWhileTheConnectionBufferIsFull() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of(Limit.MAX_CONNECTION_BUFFER_BYTES, 128 << 10));
                RawHttpConnection connection = node.openConnection()) {
            connection.sendRequest(QUERY, QUERY_BODY);
            Call blockingCall = node.takeCall();
            connection.sendRequest(QUERY, QUERY_BODY);
            Call largeCall = node.takeCall();
            List<Call> deposits = sendBatch(node, connection);

            largeCall.callback().accept(new Reply.Value(new byte[200 << 10]));
            deposits.forEach(Call::commitAppend);
            blockingCall.callback().accept(new Reply.Value(new byte[0]));

            connection.readResponse();
            connection.readResponse();
            assertThat(connection.readResponse().parseJson().path("responses")).hasSize(BATCH_SIZE);
        }
    }

    @Test
    void releasesTheBudgetOfOversizedChunkedBodies() throws Exception {
        try (StubNodeService node = new StubNodeService(
                        Map.of(Limit.MAX_CONNECTION_BUFFER_BYTES, 128 << 10, Limit.MAX_HTTP_BODY_BYTES, 64 << 10));
                RawHttpConnection connection = node.openConnection()) {
            for (int count = 0; count < 3; count++) {
                connection.sendText(CHUNKED_HEAD + ("1000\r\n" + " ".repeat(0x1000) + "\r\n").repeat(17) + "0\r\n\r\n");
                assertThat(connection.readResponse().status()).isEqualTo(413);
            }

            assertThat(connection.fetchResponse("GET /openapi.yaml", "").status())
                    .isEqualTo(200);
        }
    }

    @Test
    void boundsTheSumOfSmallBodies() throws Exception {
        int bodyBytes = 60 << 10;
        String unfinishedRequest =
                "%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s".formatted(QUERY, bodyBytes, " ".repeat(bodyBytes - 1));
        try (StubNodeService node = new StubNodeService(Map.of(Limit.MAX_TOTAL_BUFFER_BYTES, 4 << 20));
                RawHttpConnection probe = node.openConnection()) {
            List<EmbeddedChannel> channels =
                    Stream.generate(node::openEmbeddedChannel).limit(100).toList();

            channels.forEach(channel -> channel.writeInbound(encodeText(unfinishedRequest)));

            assertThat(channels).filteredOn(EmbeddedChannel::isOpen).hasSize((5 << 20) / bodyBytes);
            assertThat(probe.fetchResponse("GET /v1/status", "").status()).isEqualTo(200);
            channels.forEach(EmbeddedChannel::finishAndReleaseAll);
        }
    }

    @Test
    void refusesLargeBodyOnTheProbePort() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection =
                        new RawHttpConnection(node.getNodeConfig().probePort())) {
            assertThat(connection
                            .fetchResponse("GET /livez", "{}" + " ".repeat(2000))
                            .status())
                    .isEqualTo(413);
        }
    }

    @Test
    void renewsLongPollOnlyWhileItsCallerIsConnected() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection = node.openConnection()) {
            connection.sendRequest(LONG_POLL, "");
            for (int count = 0; count < 3; count++) {
                Call poll = node.takeCall();
                assertThat(((Request.Read) poll.request()).waitMillis()).isBetween(1, 1000);
                poll.callback().accept(EMPTY_PAGE);
            }
            long closeNanos = System.nanoTime();
            connection.socket.shutdownOutput();
            while (connection.input.available() == 0) {
                Call poll = node.calls.poll(10, TimeUnit.MILLISECONDS);
                if (poll != null) {
                    poll.callback().accept(EMPTY_PAGE);
                }
            }

            assertThat(Duration.ofNanos(System.nanoTime() - closeNanos).toSeconds())
                    .isLessThan(20);
            assertThat(connection.readResponse().status()).isEqualTo(200);
            assertThat(node.calls).isEmpty();
        }
    }

    @Test
    void retainsNoReadBufferForUnfinishedBody() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of())) {
            EmbeddedChannel channel = node.openEmbeddedChannel();
            ByteBuf input = encodeText(CHUNKED_HEAD + "1;" + "x".repeat(4000) + "\r\nx\r\n");

            channel.writeInbound(input);

            assertThat(input.refCnt()).isZero();
            channel.finishAndReleaseAll();
        }
    }

    @Test
    void yieldsItsThreadBetweenPipelinedRequests() throws Exception {
        int requestCount = 1000;
        try (StubNodeService node = new StubNodeService(Map.of())) {
            EmbeddedChannel channel = node.openEmbeddedChannel();
            List<Integer> responseCounts = new ArrayList<>();
            channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object bytes) {
                    context.fireChannelRead(bytes);
                    responseCounts.add(channel.outboundMessages().size());
                }
            });

            channel.writeInbound(encodeText("GET /v1/status HTTP/1.1\r\n\r\n".repeat(requestCount)));
            while (!channel.config().isAutoRead() && !Thread.currentThread().isInterrupted()) {
                channel.runPendingTasks();
            }

            assertThat(responseCounts.get(0)).isLessThan(requestCount / 2);
            assertThat(channel.outboundMessages()).hasSizeGreaterThanOrEqualTo(requestCount);
            channel.finishAndReleaseAll();
        }
    }

    @Test
    void passesBodyOfEmptyLinesInFewParts() throws Exception {
        int bodyBytes = 100_000;
        try (StubNodeService node = new StubNodeService(Map.of())) {
            EmbeddedChannel channel = node.openEmbeddedChannel();
            List<Integer> partLengths = new ArrayList<>();
            channel.pipeline()
                    .addAfter(
                            channel.pipeline().context(InputQueue.class).name(),
                            null,
                            new ChannelInboundHandlerAdapter() {
                                @Override
                                public void channelRead(ChannelHandlerContext context, Object bytes) {
                                    partLengths.add(((ByteBuf) bytes).readableBytes());
                                    context.fireChannelRead(bytes);
                                }
                            });

            channel.writeInbound(encodeText(
                    "GET /livez HTTP/1.1\r\nContent-Length: " + bodyBytes + "\r\n\r\n{}" + "\n".repeat(bodyBytes - 2)));

            assertThat(partLengths.size()).isLessThan(bodyBytes / 500);
            assertThat(channel.outboundMessages()).isNotEmpty();
            channel.finishAndReleaseAll();
        }
    }

    private static ByteBuf encodeText(String text) {
        return Unpooled.copiedBuffer(text, StandardCharsets.US_ASCII);
    }

    private static List<Call> sendBatch(StubNodeService node, RawHttpConnection connection)
            throws IOException, InterruptedException {
        connection.sendRequest(
                "POST /v1/ledger/deposits/batch",
                IntStream.range(0, BATCH_SIZE)
                        .mapToObj(index -> "{\"idempotencyKey\":\"k%d\",\"account\":1,\"amount\":1}".formatted(index))
                        .collect(Collectors.joining(",", "{\"requests\":[", "]}")));
        List<Call> calls = new ArrayList<>();
        while (calls.stream()
                        .mapToInt(call -> call.request().countAppendedRecords())
                        .sum()
                < BATCH_SIZE) {
            calls.add(node.takeCall());
        }
        return calls;
    }
}
