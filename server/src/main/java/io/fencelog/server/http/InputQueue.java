package io.fencelog.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes a connection's input to the codec about one request at a time. One read can hold thousands of pipelined requests, which
 * would otherwise all run before any other connection of the thread, and after their connection has reached its limits.
 */
final class InputQueue extends ChannelDuplexHandler {
    private static final long TIME_SLICE_NANOS = 100_000;

    /** A body can consist of empty lines, so each part is at least as long as its request so far, up to this length. */
    private static final int MAX_UNSEARCHED_BYTES = 1024;

    private final BufferBudget budget;

    /** Reads, and the user events that followed them. */
    private final Queue<Object> events = new ArrayDeque<>(2);

    private @Nullable ChannelHandlerContext ownContext;
    private long queuedBytes;
    private long chargedBytes;
    private int unsearchedBytes;
    private boolean isPaused;
    private boolean hasDispatchedInSlice;

    /** Whether {@link #runSlice} is running or scheduled. */
    private boolean isSliceActive;

    InputQueue(BufferBudget budget) {
        this.budget = budget;
    }

    /** Stops or resumes both reading and the passing of what was read. */
    void setPaused(boolean paused) {
        isPaused = paused;
        scheduleSlice(Objects.requireNonNull(ownContext));
    }

    /** A slice ends only after a request, so a connection that does not pipeline never waits here. */
    void onRequestDispatched() {
        hasDispatchedInSlice = true;
        unsearchedBytes = 0;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        ownContext = context;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        events.add(bytes);
        queuedBytes += ((ByteBuf) bytes).capacity();
        if (isSliceActive) {
            chargeQueuedBytes(context);
        } else {
            runSlice(context);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent && !events.isEmpty()) {
            events.add(event);
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    /** The codec requests a read whenever its last input completed no message. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (events.isEmpty()) {
            context.read();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        events.forEach(ReferenceCountUtil::release);
        events.clear();
        context.fireChannelInactive();
    }

    private void runSlice(ChannelHandlerContext context) {
        isSliceActive = true;
        hasDispatchedInSlice = false;
        long startNanos = System.nanoTime();
        while (!events.isEmpty()
                && !isPaused
                && !(hasDispatchedInSlice && System.nanoTime() - startNanos > TIME_SLICE_NANOS)) {
            if (events.element() instanceof ByteBuf bytes) {
                ByteBuf part = bytes.readRetainedSlice(findEndOfEmptyLine(bytes) - bytes.readerIndex());
                unsearchedBytes = Math.min(MAX_UNSEARCHED_BYTES, unsearchedBytes + part.readableBytes());
                if (!bytes.isReadable()) {
                    queuedBytes -= bytes.capacity();
                    ReferenceCountUtil.release(events.remove());
                }
                context.fireChannelRead(part);
            } else {
                context.fireUserEventTriggered(events.remove());
            }
        }
        isSliceActive = false;
        chargeQueuedBytes(context);
        scheduleSlice(context);
    }

    /** Unlike an ordinary task, a scheduled one lets the thread poll its sockets first. */
    private void scheduleSlice(ChannelHandlerContext context) {
        if (isSliceActive) {
            return;
        }
        context.channel().config().setAutoRead(!isPaused && events.isEmpty());
        if (!isPaused && !events.isEmpty()) {
            isSliceActive = true;
            context.executor().schedule(() -> runSlice(context), 1, TimeUnit.NANOSECONDS);
        }
    }

    private void chargeQueuedBytes(ChannelHandlerContext context) {
        long addedBytes = queuedBytes - chargedBytes;
        if (addedBytes != 0 && context.channel().isActive()) {
            chargedBytes = queuedBytes;
            budget.acquire(addedBytes);
            if (addedBytes > 0 && budget.isReserveExhausted()) {
                context.close();
            }
        }
    }

    /** Returns the index after the next empty line, which may end the headers of a request, or else the writer index. */
    private int findEndOfEmptyLine(ByteBuf bytes) {
        int lineIndex = Math.min(bytes.readerIndex() + unsearchedBytes, bytes.writerIndex());
        while (true) {
            int lineFeedIndex = bytes.indexOf(lineIndex, bytes.writerIndex(), (byte) '\n');
            if (lineFeedIndex < 0) {
                return bytes.writerIndex();
            }
            if (lineFeedIndex - lineIndex <= 1) {
                return lineFeedIndex + 1;
            }
            lineIndex = lineFeedIndex + 1;
        }
    }
}
