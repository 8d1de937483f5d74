package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import org.jspecify.annotations.Nullable;

/**
 * Copies each request body into one heap buffer, whose capacity it charges to the budget. Netty's aggregator would retain the
 * whole read buffer of each part, and answer an oversized request and an Expect header itself, ahead of earlier pipelined
 * responses. This one leaves every response to {@link HttpConnection}: it passes a refused request on as a failed one, and
 * discards its body.
 */
final class BodyAggregator extends SimpleChannelInboundHandler<HttpObject> {
    private final int maxBodyBytes;
    private final HttpConnection connection;
    private final BufferBudget budget;

    /** Null between requests, and while the body of a refused one is discarded. */
    private @Nullable FullHttpRequest unfinished;

    BodyAggregator(int maxBodyBytes, HttpConnection connection, BufferBudget budget) {
        super(HttpObject.class);
        this.maxBodyBytes = maxBodyBytes;
        this.connection = connection;
        this.budget = budget;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (part.decoderResult().isFailure()) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "malformed HTTP request: " + part.decoderResult().cause().getMessage());
        }
        if (part instanceof HttpRequest head) {
            startRequest(context, head);
        }
        if (part instanceof HttpContent content && unfinished != null) {
            appendContent(context, unfinished, content);
        }
    }

    private void startRequest(ChannelHandlerContext context, HttpRequest head) {
        long maxCapacity = HttpUtil.getContentLength(head, (long) maxBodyBytes);
        if (hasUnknownExpectation(head)) {
            refuseRequest(
                    context,
                    head,
                    HttpResponseStatus.EXPECTATION_FAILED,
                    "the only supported value of Expect is 100-continue");
        } else if (maxCapacity > maxBodyBytes) {
            refuseOversizedBody(context, head, "Content-Length=" + maxCapacity);
        } else {
            if (HttpUtil.is100ContinueExpected(head)) {
                connection.sendContinue(context.pipeline().context(connection));
            }
            unfinished = new DefaultFullHttpRequest(
                    head.protocolVersion(),
                    head.method(),
                    head.uri(),
                    Unpooled.buffer(0, (int) maxCapacity),
                    head.headers(),
                    EmptyHttpHeaders.INSTANCE);
        }
    }

    private void appendContent(ChannelHandlerContext context, FullHttpRequest request, HttpContent content) {
        ByteBuf body = request.content();
        int chargedBytes = body.capacity();
        if (content.content().readableBytes() > body.maxWritableBytes()) {
            unfinished = null;
            budget.release(chargedBytes);
            refuseOversizedBody(context, request, "the chunked body");
            return;
        }
        body.writeBytes(content.content());
        budget.acquire(body.capacity() - chargedBytes);
        if (body.capacity() > chargedBytes && budget.isTotalLimitExceeded()) {
            unfinished = null;
            budget.release(body.capacity());
            throw budget.createRefusal();
        }
        if (content instanceof LastHttpContent) {
            unfinished = null;
            context.fireChannelRead(request);
        }
    }

    private void refuseOversizedBody(ChannelHandlerContext context, HttpRequest head, String subject) {
        refuseRequest(
                context,
                head,
                HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                subject + " exceeds the limit of " + maxBodyBytes + " bytes (maxHttpBodyBytes)");
    }

    private static void refuseRequest(
            ChannelHandlerContext context, HttpRequest head, HttpResponseStatus status, String message) {
        FullHttpRequest failed =
                new DefaultFullHttpRequest(head.protocolVersion(), HttpMethod.POST, "/", Unpooled.EMPTY_BUFFER);
        failed.setDecoderResult(
                DecoderResult.failure(new ApiException(status, ErrorCode.INVALID_REQUEST.name(), message)));
        // After "Expect: 100-continue" the body may never follow, so the start of the next request is unknown.
        HttpUtil.setKeepAlive(failed, HttpUtil.isKeepAlive(head) && !HttpUtil.is100ContinueExpected(head));
        context.fireChannelRead(failed);
    }

    private static boolean hasUnknownExpectation(HttpRequest head) {
        return head.headers().contains(HttpHeaderNames.EXPECT)
                && head.protocolVersion().equals(HttpVersion.HTTP_1_1)
                && !HttpUtil.is100ContinueExpected(head);
    }
}
