package io.fencelog.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.concurrent.Future;
import java.io.ByteArrayOutputStream;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets only a few TLS handshakes proceed at once. When a thousand clients reconnect, their records would otherwise fill
 * one iteration of the event loop, and their signatures would delay the handshakes of peers and of status requests.
 */
final class HandshakeQueue {
    static final int MAX_ACTIVE_HANDSHAKES = 16;
    /** A slow or distant client continues after this time, but no longer counts as active. */
    static final int MAX_ACTIVE_MILLIS = 50;

    private static final int MAX_HELD_BYTES = 16 << 10;

    private final Set<Gate> waitingGates = new LinkedHashSet<>();
    private final Set<Gate> activeGates = new HashSet<>();

    /** Returns a handler that goes before a connection's TLS handler, and holds its first bytes until its turn. */
    ChannelHandler createGate(Future<?> handshake) {
        Gate gate = new Gate();
        handshake.addListener(result -> releaseGate(gate));
        return gate;
    }

    private void releaseGate(Gate gate) {
        waitingGates.remove(gate);
        activeGates.remove(gate);
        openGates();
    }

    private void openGates() {
        while (activeGates.size() < MAX_ACTIVE_HANDSHAKES && !waitingGates.isEmpty()) {
            Gate gate = waitingGates.iterator().next();
            waitingGates.remove(gate);
            activeGates.add(gate);
            gate.open();
        }
    }

    private final class Gate extends SimpleChannelInboundHandler<ByteBuf> {
        private final ByteArrayOutputStream heldBytes = new ByteArrayOutputStream();
        private @Nullable ChannelHandlerContext heldContext;

        Gate() {
            super(ByteBuf.class);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            if (heldBytes.size() + bytes.readableBytes() > MAX_HELD_BYTES) {
                context.close();
                return;
            }
            heldBytes.writeBytes(ByteBufUtil.getBytes(bytes));
            if (heldContext == null) {
                heldContext = context;
                waitingGates.add(this);
                openGates();
            }
        }

        void open() {
            ChannelHandlerContext context = Objects.requireNonNull(heldContext);
            context.executor().schedule(() -> releaseGate(this), MAX_ACTIVE_MILLIS, TimeUnit.MILLISECONDS);
            // A separate task, because a handshake that fails at once opens the next gate.
            context.executor().execute(() -> {
                if (!context.isRemoved()) {
                    context.pipeline().remove(this);
                    context.fireChannelRead(Unpooled.wrappedBuffer(heldBytes.toByteArray()))
                            .fireChannelReadComplete();
                }
            });
        }
    }
}
