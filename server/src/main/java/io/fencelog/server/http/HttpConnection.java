package io.fencelog.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fencelog.api.ErrorCode;
import io.fencelog.server.metrics.MetricsExporter;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one connection. Pipelined requests run concurrently, and their responses are written in request order. */
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

    /** Reading stops at this many unanswered requests. */
    private static final int MAX_PIPELINED_REQUESTS = 1024;

    /** Larger than any single verdict. No response up to this size is replaced with an error. */
    static final int SMALL_RESPONSE_BYTES = 4096;

    private static final Response CONTINUE = new Response(HttpResponseStatus.CONTINUE, Map.of(), new byte[0]);

    private final HttpRouter router;
    private final Function<Channel, Gateway> gatewayFactory;
    private final MetricsExporter exporter;
    private final BufferBudget budget;
    private final InputQueue input;
    private final Deque<Slot> slots = new ArrayDeque<>();
    private @Nullable Gateway gateway;

    /** Once set, further requests are ignored, and the connection closes after its last response. */
    private boolean closing;

    /** Reading continues after a request with {@code Connection: close}, so that {@link Gateway} sees its caller leave. */
    private boolean readingEnded;

    /** Decides what becomes of a large response while buffers are full. */
    private enum RequestKind {
        STATUS,
        MONITORING,
        READ,
        WRITE;

        static RequestKind of(FullHttpRequest request) {
            String path = new QueryStringDecoder(request.uri()).rawPath();
            if (path.equals("/v1/status")) {
                return STATUS;
            }
            if (path.equals("/metrics") || path.equals("/v1/cluster/status")) {
                return MONITORING;
            }
            return request.method().equals(HttpMethod.GET)
                            || request.method().equals(HttpMethod.HEAD)
                            || (request.method().equals(HttpMethod.POST) && path.endsWith("/query"))
                    ? READ
                    : WRITE;
        }
    }

    /** The position of one request in the order of responses. */
    private static final class Slot {
        final int requestBytes;
        final HttpVersion version;
        final RequestKind kind;

        @Nullable
        Response response;

        Slot(int requestBytes, HttpVersion version, RequestKind kind) {
            this.kind = kind;
            this.requestBytes = requestBytes;
            this.version = version;
        }
    }

    HttpConnection(
            HttpRouter router,
            Function<Channel, Gateway> gatewayFactory,
            MetricsExporter exporter,
            BufferBudget budget,
            InputQueue input) {
        super(FullHttpRequest.class);
        this.router = router;
        this.gatewayFactory = gatewayFactory;
        this.exporter = exporter;
        this.budget = budget;
        this.input = input;
    }

    /** Sends {@code 100 Continue} after the responses to all earlier requests. */
    void sendContinue(ChannelHandlerContext context) {
        if (!closing) {
            addResponse(context, CONTINUE);
        }
    }

    /** Returns whether every request has been answered, and every response written. */
    boolean isIdle() {
        return !closing && slots.isEmpty() && budget.isEmpty();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (closing) {
            endReading(context);
            return;
        }
        input.onRequestDispatched();
        CompletableFuture<Response> response = request.decoderResult().cause() instanceof ApiException refusal
                ? completedFuture(refusal.toResponse())
                : router.dispatch(request, getGateway(context.channel()));
        closing = !HttpUtil.isKeepAlive(request);
        Slot slot = new Slot(request.content().capacity(), request.protocolVersion(), RequestKind.of(request));
        slots.addLast(slot);
        response.thenAccept(completed -> completeSlot(context, slot, completed));
        updateAutoRead(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        // Netty wraps an exception from a decoder.
        Throwable cause = failure.getCause() instanceof ApiException ? failure.getCause() : failure;
        if (!(cause instanceof ApiException refusal)) {
            LOGGER.debug("closing the HTTP connection of {}", context.channel().remoteAddress(), cause);
            context.close();
        } else if (!closing) {
            closing = true;
            addResponse(context, refusal.toResponse());
        }
        endReading(context);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        // Every request has a timeout, and its response starts the idle timeout again.
        if (event instanceof IdleStateEvent && slots.isEmpty()) {
            context.close();
        } else if (event instanceof ChannelInputShutdownEvent) {
            closing = true;
            endReading(context);
            writeCompletedResponses(context);
        }
    }

    /** Netty completes a write before it marks the channel writable, so the write's listener alone would not resume reads. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        updateAutoRead(context);
    }

    /** A gateway belongs to one thread, and the connection may have moved to another. */
    @Override
    public void channelRegistered(ChannelHandlerContext context) {
        gateway = null;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        slots.clear();
        budget.release(Long.MAX_VALUE);
    }

    private Gateway getGateway(Channel channel) {
        if (gateway == null) {
            gateway = gatewayFactory.apply(channel);
        }
        return gateway;
    }

    private void addResponse(ChannelHandlerContext context, Response response) {
        slots.addLast(new Slot(0, HttpVersion.HTTP_1_1, RequestKind.READ));
        completeSlot(context, slots.getLast(), response);
    }

    private void completeSlot(ChannelHandlerContext context, Slot slot, Response response) {
        if (!context.executor().inEventLoop()) {
            context.executor().execute(() -> completeSlot(context, slot, response));
        } else if (context.channel().isActive()) {
            budget.release(slot.requestBytes);
            slot.response = limitResponse(slot.kind, response);
            budget.acquire(slot.response.body().length);
            writeCompletedResponses(context);
            updateAutoRead(context);
        }
    }

    /** {@code OVERLOADED} tells the sender of a batch that nothing was written, so it never replaces the response of a write. */
    private Response limitResponse(RequestKind kind, Response response) {
        if (response.body().length <= SMALL_RESPONSE_BYTES) {
            return response;
        }
        boolean isOverLimit = budget.isConnectionLimitExceeded() || budget.isTotalLimitExceeded();
        return switch (kind) {
            case STATUS -> isOverLimit ? budget.createRefusal().toResponse() : response;
            case MONITORING, READ ->
                isOverLimit
                                || budget.isReserveExhausted()
                                || (kind == RequestKind.READ && budget.exceedsReserveShare(response.body().length))
                        ? budget.createRefusal().toResponse()
                        : response;
            case WRITE ->
                budget.isReserveExhausted()
                        ? new ApiException(
                                        ErrorCode.UNAVAILABLE,
                                        "the request was executed, but its response does not fit limits.maxTotalBufferBytes; repeat it unchanged to get its outcome")
                                .toResponse()
                        : response;
        };
    }

    private void writeCompletedResponses(ChannelHandlerContext context) {
        for (Slot slot = slots.peekFirst(); slot != null && slot.response != null; slot = slots.peekFirst()) {
            Response response = slot.response;
            slots.removeFirst();
            FullHttpResponse message = response.toMessage();
            HttpUtil.setKeepAlive(message.headers(), slot.version, !closing || !slots.isEmpty());
            exporter.countHttpResponse(response.status().codeAsText().toString());
            context.write(message).addListener(write -> {
                budget.release(response.body().length);
                updateAutoRead(context);
            });
        }
        if (closing && slots.isEmpty()) {
            context.write(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
        context.flush();
    }

    private void endReading(ChannelHandlerContext context) {
        readingEnded = true;
        updateAutoRead(context);
    }

    /** Stops reading only while a response is outstanding, because writing that response is what resumes it. */
    private void updateAutoRead(ChannelHandlerContext context) {
        boolean full = slots.size() >= MAX_PIPELINED_REQUESTS
                || !context.channel().isWritable()
                || (!slots.isEmpty() && budget.isConnectionLimitExceeded());
        input.setPaused(readingEnded || full);
    }
}
