package io.fencelog.harness.proxy;

import io.fencelog.protocol.Message;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.codec.MessageCodec;
import io.fencelog.protocol.transport.MessageChannel;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An accepted socket and its socket to the node. The dialer's Hello selects the rules for both directions. */
final class ProxiedConnection {
    /** The user event that makes a connection select its rules again. */
    static final Object RULES_CHANGED = new Object();

    private static final Logger LOGGER = LoggerFactory.getLogger(ProxiedConnection.class);

    private final ProxyRoute route;
    private final Supplier<List<ActiveRule>> ruleSource;
    private final FrameRelay toNode;
    private final FrameRelay fromNode;
    private final Map<ActiveRule, Recording> recordings = new HashMap<>();
    private Message.@Nullable Hello hello;

    private ProxiedConnection(Channel dialer, Channel node, ProxyRoute route, Supplier<List<ActiveRule>> ruleSource) {
        this.route = route;
        this.ruleSource = ruleSource;
        toNode = new FrameRelay(dialer, node);
        fromNode = new FrameRelay(node, dialer);
    }

    /** Connects an accepted channel to its node, and returns the new channel. Runs on the channel's event loop. */
    static Channel connectNode(
            Channel dialer, ProxyRoute route, @Nullable ProxyTls tls, Supplier<List<ActiveRule>> ruleSource) {
        Channel node = new NioSocketChannel();
        dialer.eventLoop().register(node);
        ProxiedConnection connection = new ProxiedConnection(dialer, node, route, ruleSource);
        connection.addHandlers(dialer, connection.toNode);
        connection.addHandlers(node, connection.fromNode);
        Runnable connect = () -> node.connect(new InetSocketAddress(NetUtil.LOCALHOST4, route.nodePort()))
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        if (tls == null) {
            connect.run();
        } else {
            tls.addHandlers(dialer, node, route, connect);
        }
        return node;
    }

    private void addHandlers(Channel channel, FrameRelay relay) {
        int maxBytes = Integer.BYTES + MessageChannel.MAX_FRAME_BYTES;
        channel.pipeline()
                .addLast(
                        new LengthFieldBasedFrameDecoder(
                                ByteOrder.LITTLE_ENDIAN, maxBytes, 0, Integer.BYTES, 0, 0, true),
                        new SourceHandler(relay));
    }

    private void inspectDialerFrame(ByteBuf frame) {
        if (hello == null) {
            hello = (Message.Hello) new MessageCodec().decode(frame.duplicate().skipBytes(Integer.BYTES));
            for (ActiveRule active : findRules(new Link(hello.nodeId(), route.nodeId()), hello.trafficClass())) {
                if (active.rule.action() == LinkRule.Action.REPLAY) {
                    Recording recording = new Recording(route.nodePort());
                    recordings.put(active, recording);
                    active.recordings.add(recording);
                }
            }
            selectRules();
        }
        recordings.values().forEach(recording -> recording.addFrame(frame));
    }

    private void selectRules() {
        if (hello != null) {
            toNode.setRules(findRules(new Link(hello.nodeId(), route.nodeId()), hello.trafficClass()));
            fromNode.setRules(findRules(new Link(route.nodeId(), hello.nodeId()), hello.trafficClass()));
            recordings.keySet().retainAll(ruleSource.get());
        }
    }

    private List<ActiveRule> findRules(Link link, TrafficClass trafficClass) {
        return ruleSource.get().stream()
                .filter(active -> active.matchesTraffic(link, trafficClass))
                .toList();
    }

    private void forwardFrames() {
        toNode.forwardFrames();
        fromNode.forwardFrames();
    }

    private final class SourceHandler extends ChannelInboundHandlerAdapter {
        private final FrameRelay relay;

        SourceHandler(FrameRelay relay) {
            this.relay = relay;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            forwardFrames();
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf frame = (ByteBuf) message;
            try {
                if (relay == toNode) {
                    inspectDialerFrame(frame);
                }
                relay.addFrame(frame.retain());
            } finally {
                frame.release();
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            relay.forwardFrames();
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            // In its own task, because Netty fires this event inside write and flush.
            context.executor().execute(ProxiedConnection.this::forwardFrames);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (RULES_CHANGED.equals(event)) {
                selectRules();
                forwardFrames();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException)) {
                LOGGER.warn("closing a connection of {}", route, cause);
            }
            context.close();
        }

        /** Unlike {@code channelInactive}, this follows a failed connect too. */
        @Override
        public void channelUnregistered(ChannelHandlerContext context) {
            relay.onSourceClosed();
            forwardFrames();
        }
    }
}
