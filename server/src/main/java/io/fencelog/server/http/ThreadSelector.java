package io.fencelog.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Moves a connection to the status thread while it asks only for status and probes, and to a call thread for good once
 * it asks for anything else. The start of each read decides; a wrong choice costs isolation, never a response.
 */
final class ThreadSelector extends ChannelInboundHandlerAdapter {
    private static final Pattern STATUS_REQUEST = Pattern.compile("(GET|HEAD) /(v1/status|livez|readyz)[ ?]");
    private static final int PREFIX_BYTES = 16;

    private final EventLoop statusThread;
    private final EventLoopGroup callThreads;
    private final BooleanSupplier isConnectionIdle;
    private final Supplier<IdleStateHandler> idleTimers;
    /** The reads and user events that arrive during a move, which has begun exactly if this is not empty. */
    private final List<Object> heldEvents = new ArrayList<>();

    private boolean onCallThread;

    ThreadSelector(
            EventLoop statusThread,
            EventLoopGroup callThreads,
            BooleanSupplier isConnectionIdle,
            Supplier<IdleStateHandler> idleTimers) {
        this.idleTimers = idleTimers;
        this.statusThread = statusThread;
        this.callThreads = callThreads;
        this.isConnectionIdle = isConnectionIdle;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        addIdleTimer(context);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (!heldEvents.isEmpty()) {
            heldEvents.add(bytes);
            return;
        }
        EventLoop target = onCallThread || !isConnectionIdle.getAsBoolean() ? null : selectThread((ByteBuf) bytes);
        if (target == null || target.inEventLoop()) {
            context.fireChannelRead(bytes);
            return;
        }
        heldEvents.add(bytes);
        // A timer belongs to the thread that started it.
        context.pipeline().remove(IdleStateHandler.class);
        context.deregister()
                .addListener(deregistration -> target.register(context.channel())
                        .addListener(registration -> finishMove(context, registration.isSuccess())));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (heldEvents.isEmpty()) {
            context.fireUserEventTriggered(event);
        } else {
            heldEvents.add(event);
        }
    }

    private EventLoop selectThread(ByteBuf bytes) {
        String prefix = bytes.toString(
                bytes.readerIndex(), Math.min(PREFIX_BYTES, bytes.readableBytes()), StandardCharsets.US_ASCII);
        onCallThread = !STATUS_REQUEST.matcher(prefix).lookingAt();
        return onCallThread ? callThreads.next() : statusThread;
    }

    private void finishMove(ChannelHandlerContext context, boolean registered) {
        List<Object> events = List.copyOf(heldEvents);
        heldEvents.clear();
        if (!registered) {
            events.forEach(ReferenceCountUtil::release);
            return;
        }
        addIdleTimer(context);
        for (Object event : events) {
            if (event instanceof ByteBuf) {
                context.fireChannelRead(event);
            } else {
                context.fireUserEventTriggered(event);
            }
        }
        context.fireChannelReadComplete();
    }

    private void addIdleTimer(ChannelHandlerContext context) {
        context.pipeline().addBefore(context.name(), null, idleTimers.get());
    }
}
