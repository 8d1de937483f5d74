package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import org.jspecify.annotations.Nullable;

/**
 * Collects request bodies. Netty's aggregator would answer an oversized request and an Expect header itself, ahead
 * of earlier pipelined responses. This one leaves every response to {@link HttpConnection}: it passes a refused request on as
 * a failed one, and discards its body.
 */
final class BodyAggregator extends HttpObjectAggregator {
    private final HttpConnection connection;

    BodyAggregator(int maxBodyBytes, HttpConnection connection) {
        super(maxBodyBytes);
        this.connection = connection;
    }

    @Override
    protected void aggregate(FullHttpMessage message, HttpContent content) throws Exception {
        connection.onBodyReceived(content.content().readableBytes());
        super.aggregate(message, content);
    }

    @Override
    protected @Nullable Object newContinueResponse(HttpMessage start, int maxBodyBytes, ChannelPipeline pipeline) {
        if (HttpUtil.is100ContinueExpected(start) && !isContentLengthInvalid(start, maxBodyBytes)) {
            connection.sendContinue(pipeline.context(connection));
        }
        return null;
    }

    /** Sends a request with an unknown expectation the way of an oversized one. */
    @Override
    protected boolean isContentLengthInvalid(HttpMessage start, int maxBodyBytes) {
        return hasUnknownExpectation(start) || super.isContentLengthInvalid(start, maxBodyBytes);
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
        String subject = HttpUtil.isContentLengthSet(oversized)
                ? "Content-Length=" + HttpUtil.getContentLength(oversized)
                : "the chunked body";
        FullHttpRequest failed = new DefaultFullHttpRequest(oversized.protocolVersion(), HttpMethod.POST, "/");
        failed.setDecoderResult(DecoderResult.failure(
                hasUnknownExpectation(oversized)
                        ? new ApiException(
                                HttpResponseStatus.EXPECTATION_FAILED,
                                ErrorCode.INVALID_REQUEST.name(),
                                "the only supported value of Expect is 100-continue")
                        : new ApiException(
                                HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                                ErrorCode.INVALID_REQUEST.name(),
                                subject + " exceeds the limit of " + maxContentLength()
                                        + " bytes (maxHttpBodyBytes)")));
        // After "Expect: 100-continue" the body may never follow, so the start of the next request is unknown.
        HttpUtil.setKeepAlive(failed, HttpUtil.isKeepAlive(oversized) && !HttpUtil.is100ContinueExpected(oversized));
        context.fireChannelRead(failed);
    }

    private static boolean hasUnknownExpectation(HttpMessage start) {
        return start.headers().contains(HttpHeaderNames.EXPECT)
                && start.protocolVersion().equals(HttpVersion.HTTP_1_1)
                && !HttpUtil.is100ContinueExpected(start);
    }
}
