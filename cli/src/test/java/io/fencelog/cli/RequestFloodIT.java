package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.fencelog.api.Committed;
import io.fencelog.api.Limits;
import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import io.fencelog.client.FencelogClient;
import io.fencelog.harness.cluster.ClusterSpec;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.harness.cluster.TemporaryCluster;
import io.fencelog.harness.proxy.Link;
import io.fencelog.harness.proxy.LinkRule;
import io.fencelog.harness.proxy.ProxyClient;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.codec.MessageCodec;
import io.fencelog.server.config.Endpoints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.RecordComponent;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLConnection;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Floods node processes that have heaps of 256 MiB with each type of request at its largest size, and reads no reply. */
@Timeout(900)
class RequestFloodIT {
    private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
    private static final int SHARD_COUNT = 3;
    private static final int CONNECTION_COUNT = 12;
    private static final int FLOOD_BYTES_PER_CONNECTION = 32 << 20;
    private static final int FLOOD_CALLS_PER_CONNECTION = 600;
    /** A node stops reading a connection at its limits, which ends the flood. */
    private static final int STALL_MILLIS = 300;

    private static final int MAX_FIELD_BYTES = (4 << 20) - 4096;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final byte[] EMPTY_KEY = new byte[0];
    private static final SessionId SESSION = new SessionId("flood", 1);

    private final List<SocketChannel> sockets = new ArrayList<>();

    /** Answers each query with the largest result. */
    public static final class LargeQueryMachine implements StateMachine {
        private final byte[] result = new byte[Limits.MAX_PAYLOAD_BYTES];

        @Override
        public byte[] apply(RecordView record) {
            return new byte[Limits.MAX_RESULT_BYTES];
        }

        @Override
        public byte[] query(byte[] query) {
            return result;
        }

        @Override
        public Snapshot snapshot() {
            return Snapshot.ofLongs();
        }

        @Override
        public void restore(InputStream input) {}
    }

    private record Payload(byte[] key, byte[] payload) implements RecordBatch.KeyedPayload {}

    @AfterEach
    void closeSockets() throws IOException {
        for (SocketChannel socket : sockets) {
            socket.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nodesKeepRunningAndAnswerStatus(boolean areLeadersReachable, @TempDir Path directory) throws Exception {
        try (TemporaryCluster temporary = new TemporaryCluster(directory)) {
            LocalCluster cluster = temporary.start(new ClusterSpec(
                    3,
                    SHARD_COUNT,
                    3,
                    LargeQueryMachine.class.getName(),
                    null,
                    ClusterSpec.reserveBasePort(3),
                    256,
                    true,
                    false));
            commitLargeRecord(cluster, SESSION.clientId());
            ProxyClient.RuleHandle loss = cluster.getProxy()
                    .addRule(LinkRule.createImpairment(
                                    Link.createOneWay(List.of(1), List.of(2, 3)), 0, areLeadersReachable ? 0 : 100)
                            .withTrafficClass(TrafficClass.REPLICATION));

            for (Request request : createRequests()) {
                floodNode(cluster.readConfig().getNode(1).listen(), request);
                for (int nodeId : NODE_IDS) {
                    assertThatNoException()
                            .as("node=%d after %s", nodeId, request.getClass().getSimpleName())
                            .isThrownBy(() -> checkStatus(cluster, nodeId));
                }
            }

            loss.endRule();
            closeSockets();
            commitLargeRecord(cluster, "later");
            for (int nodeId : NODE_IDS) {
                checkStatus(cluster, nodeId);
            }
        }
    }

    private static void commitLargeRecord(LocalCluster cluster, String clientId) {
        try (FencelogClient client = cluster.createClientBuilder()
                .clientId(clientId)
                .deadline(TIMEOUT)
                .connect()) {
            assertThat(client.append(
                                    EMPTY_KEY,
                                    createPayload(Limits.MAX_PAYLOAD_BYTES - 1024)
                                            .payload(),
                                    clientId)
                            .join())
                    .isInstanceOf(Committed.class);
        }
    }

    private static void checkStatus(LocalCluster cluster, int nodeId) throws IOException {
        Endpoints node = cluster.readConfig().getNode(nodeId).listen();
        URLConnection connection = URI.create("http://" + node.host() + ":" + node.httpPort() + "/v1/status")
                .toURL()
                .openConnection();
        connection.setReadTimeout((int) TIMEOUT.toMillis());
        try (InputStream body = connection.getInputStream()) {
            assertThat(body.readAllBytes()).isNotEmpty();
        } finally {
            cluster.getProcess(nodeId).checkRunning();
        }
    }

    /** Returns the small requests with the largest replies, and then the largest request of each type. */
    private static List<Request> createRequests() throws ReflectiveOperationException {
        List<Request> requests = new ArrayList<>(List.of(
                new Request.Read(0, Integer.MAX_VALUE, Integer.MAX_VALUE, 0, 0),
                new Request.Read(0, Integer.MAX_VALUE, Integer.MAX_VALUE, 1000, 0),
                new Request.Query(EMPTY_KEY),
                new Command.Append(
                        RecordBatch.encode(SESSION, 1, Collections.nCopies(RecordBatch.MAX_RECORDS, createPayload(0)))),
                new Command.Resolve(SESSION, 1, RecordBatch.MAX_RECORDS),
                createKeyedAppends(0),
                new ChunkRequest.FetchSnapshot(0, 0, 0, 0)));
        for (Class<?> type : findRecordTypes(Request.class).distinct().toList()) {
            requests.add(
                    type == KeyedAppends.class
                            ? createKeyedAppends(RecordBatch.MAX_BYTES / KeyedAppends.MAX_APPENDS - 64)
                            : (Request) createRecord(type, MAX_FIELD_BYTES));
        }
        return requests;
    }

    private static Request createKeyedAppends(int payloadBytes) {
        byte[] payload = createPayload(payloadBytes).payload();
        return new KeyedAppends(IntStream.range(0, KeyedAppends.MAX_APPENDS)
                .mapToObj(index -> payloadBytes + "-" + index)
                .map(key -> KeyedBatch.createAppend(KeyId.of(EMPTY_KEY, key), EMPTY_KEY, payload, key))
                .toList());
    }

    private static Stream<Class<?>> findRecordTypes(Class<?> type) {
        return !type.isSealed()
                ? Stream.of(type)
                : Stream.of(type.getPermittedSubclasses()).flatMap(RequestFloodIT::findRecordTypes);
    }

    private static Object createRecord(Class<?> type, int byteCount) throws ReflectiveOperationException {
        Class<?>[] fieldTypes = Stream.of(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        int referenceCount = (int) Stream.of(fieldTypes)
                .filter(fieldType -> !fieldType.isPrimitive())
                .count();
        Object[] arguments = new Object[fieldTypes.length];
        for (int index = 0; index < arguments.length; index++) {
            arguments[index] = createField(fieldTypes[index], byteCount / Math.max(1, referenceCount));
        }
        return type.getConstructor(fieldTypes).newInstance(arguments);
    }

    private static Object createField(Class<?> type, int byteCount) throws ReflectiveOperationException {
        return switch (type.getSimpleName()) {
            case "boolean" -> false;
            case "int" -> 1;
            case "long" -> 1L;
            case "String" -> "x".repeat(byteCount);
            case "byte[]" ->
                RecordBatch.encode(
                        SESSION, RecordBatch.MAX_RECORDS + 1, Collections.nCopies(4, createPayload(byteCount / 4)));
            case "Request" -> createRecord(Command.Append.class, byteCount);
            case "KeyId" -> KeyId.of(EMPTY_KEY, "key");
            default -> createRecord(type, byteCount);
        };
    }

    private static Payload createPayload(int byteCount) {
        byte[] payload = new byte[byteCount];
        new SplittableRandom(1).nextBytes(payload);
        return new Payload(EMPTY_KEY, payload);
    }

    /** Leaves its connections open. */
    private void floodNode(Endpoints node, Request request) throws IOException {
        ByteBuffer hello = encodeFrame(new Message.Hello("", NodeInfo.NO_NODE, TrafficClass.CONTROL));
        try (Selector selector = Selector.open()) {
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                SocketChannel socket = SocketChannel.open(new InetSocketAddress(node.host(), node.clientPort()));
                sockets.add(socket);
                ByteBuffer call = encodeFrame(new Message.Call(1, index % SHARD_COUNT, request));
                Queue<ByteBuffer> frames = new ArrayDeque<>(List.of(hello.duplicate()));
                Stream.generate(call::duplicate)
                        .limit(Math.min(FLOOD_CALLS_PER_CONNECTION, FLOOD_BYTES_PER_CONNECTION / call.remaining()))
                        .forEach(frames::add);
                socket.configureBlocking(false).register(selector, SelectionKey.OP_WRITE, new Sender(socket, frames));
            }
            int readyCount;
            do {
                readyCount = selector.select(key -> ((Sender) key.attachment()).writeNext(key), STALL_MILLIS);
            } while (readyCount > 0 && selector.keys().stream().anyMatch(SelectionKey::isValid));
        }
    }

    private static ByteBuffer encodeFrame(Message message) {
        ByteBuf frame = Unpooled.buffer().writeIntLE(0);
        new MessageCodec().encode(message, frame);
        return frame.setIntLE(0, frame.writerIndex() - Integer.BYTES).nioBuffer();
    }

    private record Sender(SocketChannel socket, Queue<ByteBuffer> frames) {
        void writeNext(SelectionKey key) {
            try {
                socket.write(frames.element());
                if (!frames.element().hasRemaining()) {
                    frames.remove();
                }
            } catch (IOException closedAtBufferLimit) {
                frames.clear();
            }
            if (frames.isEmpty()) {
                key.cancel();
            }
        }
    }
}
