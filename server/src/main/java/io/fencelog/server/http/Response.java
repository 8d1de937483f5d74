package io.fencelog.server.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A complete HTTP response. {@code body} is never modified, so a constant response can be shared. */
record Response(HttpResponseStatus status, Map<CharSequence, CharSequence> headers, byte[] body) {
    static final JsonMapper JSON = JsonIntegers.MAPPER;

    private static final Map<CharSequence, CharSequence> JSON_HEADERS =
            Map.of(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);

    static ObjectNode createObject() {
        return JSON.createObjectNode();
    }

    static Response ofJson(Object value) {
        return ofJson(HttpResponseStatus.OK, value);
    }

    static Response ofJson(HttpResponseStatus status, Object value) {
        return new Response(status, JSON_HEADERS, JSON.writeValueAsBytes(value));
    }

    static Response ofContent(String contentType, byte[] body) {
        return new Response(HttpResponseStatus.OK, Map.of(HttpHeaderNames.CONTENT_TYPE, contentType), body);
    }

    Response withHeader(CharSequence name, CharSequence value) {
        Map<CharSequence, CharSequence> extended = new HashMap<>(headers);
        extended.put(name, value);
        return new Response(status, extended, body);
    }

    FullHttpResponse toMessage() {
        FullHttpResponse message =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        headers.forEach(message.headers()::set);
        message.headers()
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
                // A cached read would not be linearizable.
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
        return message;
    }
}
