package io.fencelog.harness.bench;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.FutureListener;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Keep-alive connections from one thread to one node, without pipelining, as ordinary HTTP clients use them. */
final class HttpPool {
    private static final int MAX_CONNECTIONS = 256;
    private static final JsonMapper JSON = new JsonMapper();

    private final ChannelPool connections;

    HttpPool(EventLoop thread, String host, int port) {
        Bootstrap bootstrap = new Bootstrap().group(thread).channel(NioSocketChannel.class);
        AbstractChannelPoolHandler initializer = new AbstractChannelPoolHandler() {
            @Override
            public void channelCreated(Channel channel) {
                channel.pipeline().addLast(new HttpClientCodec(), new HttpObjectAggregator(1 << 24), new Receiver());
            }
        };
        connections = new FixedChannelPool(bootstrap.remoteAddress(host, port), initializer, MAX_CONNECTIONS);
    }

    /** Sends a POST, or a GET if {@code body} is empty, and returns the response body of any status. */
    CompletableFuture<JsonNode> sendRequest(String path, String body) {
        CompletableFuture<JsonNode> response = new CompletableFuture<>();
        connections.acquire().addListener((FutureListener<Channel>) acquired -> {
            if (!acquired.isSuccess()) {
                response.completeExceptionally(acquired.cause());
                return;
            }
            HttpMethod method = body.isEmpty() ? HttpMethod.GET : HttpMethod.POST;
            ByteBuf content = Unpooled.wrappedBuffer(body.getBytes(StandardCharsets.US_ASCII));
            FullHttpRequest request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, content);
            request.headers().set(HttpHeaderNames.HOST, "localhost");
            HttpUtil.setContentLength(request, body.length());
            acquired.getNow().pipeline().get(Receiver.class).response = response;
            acquired.getNow().writeAndFlush(request);
        });
        return response;
    }

    private final class Receiver extends SimpleChannelInboundHandler<FullHttpResponse> {
        private CompletableFuture<JsonNode> response = new CompletableFuture<>();

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
            response.complete(JSON.readTree(ByteBufUtil.getBytes(message.content())));
            connections.release(context.channel());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            response.completeExceptionally(new IOException("the node closed " + context.channel()));
        }
    }
}
