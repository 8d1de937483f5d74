package io.fencelog.client;

import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.codec.MessageCodec;
import io.fencelog.protocol.transport.ChannelOwner;
import io.fencelog.protocol.transport.MessageChannel;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A mock of a one-node cluster on a loopback socket. It acknowledges appends without storing them. */
final class AcknowledgingNode implements AutoCloseable {
    private static final int THREAD_COUNT = 4;

    /** Whether calls get no reply. Pings are still echoed. */
    volatile boolean ignoringCalls;

    /** The window for appends that a new connection is granted, unless 0. */
    volatile int appendWindowBytes;

    volatile Function<Request, Reply> responder = AcknowledgingNode::createReply;

    /** The ID in the handshake of a new connection. */
    volatile int nodeId = 1;

    /** Edits the metadata that a new connection gets. */
    volatile UnaryOperator<ClusterMetadata> metadataEditor = UnaryOperator.identity();

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(THREAD_COUNT, NioIoHandler.newFactory());
    private final int shardCount;
    private final String host;
    private final int port;

    AcknowledgingNode(int shardCount) {
        this(shardCount, "127.0.0.1", new InetSocketAddress(NetUtil.LOCALHOST4, 0));
    }

    /** Listens on {@code address}, and advertises {@code host}. */
    AcknowledgingNode(int shardCount, String host, InetSocketAddress address) {
        this.host = host;
        this.shardCount = shardCount;
        Channel listener = new ServerBootstrap()
                .group(group)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        new Connection().accept(channel);
                    }
                })
                .bind(address)
                .syncUninterruptibly()
                .channel();
        port = ((InetSocketAddress) listener.localAddress()).getPort();
    }

    int getPort() {
        return port;
    }

    String getAddress() {
        return host + ":" + port;
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private static Reply createReply(Request request) {
        if (request instanceof Command.Append append) {
            RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
            return new Reply.Applied(batch.getFirstSequence() - 1, new byte[Short.BYTES * batch.getRecordCount()]);
        }
        if (request instanceof KeyedAppends batch) {
            return new Reply.Applied(
                    0, new byte[Short.BYTES * batch.getAppends().size()]);
        }
        if (request instanceof Request.GetEpoch) {
            return new Reply.Epoch(false, 0);
        }
        return request instanceof Command.GrantEpoch ? new Reply.Epoch(true, 1) : new Reply.Done();
    }

    private final class Connection implements MessageChannel.Listener {
        private MessageChannel messages;

        void accept(Channel channel) {
            Message.Hello hello = new Message.Hello("mock", nodeId, TrafficClass.CONTROL);
            messages = MessageChannel.accept(
                    channel,
                    hello,
                    MessageChannel.MAX_FRAME_BYTES,
                    new ChannelOwner(channel.eventLoop(), new MessageCodec(), new MessageCodec()),
                    this);
        }

        @Override
        public void onHello(Message.Hello hello) {
            if (appendWindowBytes > 0) {
                messages.send(new Message.Window(CallClass.APPEND, appendWindowBytes));
            }
            List<NodeInfo> nodes = List.of(new NodeInfo(1, host, port, port, port, "", false));
            messages.send(new Message.Topology(metadataEditor.apply(
                    new ClusterMetadata("mock", 1, shardCount, 1, "log", nodes, new TreeMap<>(), new TreeMap<>()))));
            messages.send(new Message.Leaders(IntStream.range(0, shardCount)
                    .mapToObj(shard -> new ShardLeader(shard, 1, 1))
                    .toList()));
        }

        @Override
        public void onMessage(Message message) {
            if (!(message instanceof Message.Call call)) {
                messages.send(message);
            } else if (!ignoringCalls) {
                messages.send(new Message.CallReply(call.callId(), responder.apply(call.request())));
            }
        }

        @Override
        public void onReadComplete() {
            messages.flush();
        }

        @Override
        public void onClosed(String reason) {}
    }
}
