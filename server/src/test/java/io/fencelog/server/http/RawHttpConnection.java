package io.fencelog.server.http;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** An HTTP connection that can pipeline, and send what client libraries refuse to. */
final class RawHttpConnection implements AutoCloseable {
    private static final Pattern CONTENT_LENGTH = Pattern.compile("content-length: (\\d+)");

    final Socket socket;
    final InputStream input;

    record RawResponse(int status, String headers, String body) {
        JsonNode parseJson() {
            return Response.JSON.readTree(body);
        }
    }

    RawHttpConnection(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(30_000);
        input = new BufferedInputStream(socket.getInputStream());
    }

    void sendText(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    }

    void sendRequest(String methodAndPath, String body, String... headers) throws IOException {
        String headerLines = Stream.of(headers).map(header -> header + "\r\n").collect(Collectors.joining());
        sendText("%s HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n%s"
                .formatted(methodAndPath, headerLines, body.getBytes(StandardCharsets.UTF_8).length, body));
    }

    RawResponse readResponse() throws IOException {
        return readResponse(true);
    }

    /** A response to HEAD has no body, whatever its Content-Length. */
    RawResponse readResponse(boolean hasBody) throws IOException {
        StringBuilder headers = new StringBuilder();
        while (headers.lastIndexOf("\r\n\r\n") < 0) {
            headers.append((char) new DataInputStream(input).readUnsignedByte());
        }
        Matcher length = CONTENT_LENGTH.matcher(headers);
        byte[] body = input.readNBytes(hasBody && length.find() ? Integer.parseInt(length.group(1)) : 0);
        return new RawResponse(
                Integer.parseInt(headers.toString().split(" ", 3)[1]),
                headers.toString(),
                new String(body, StandardCharsets.UTF_8));
    }

    RawResponse fetchResponse(String methodAndPath, String body, String... headers) throws IOException {
        sendRequest(methodAndPath, body, headers);
        return readResponse();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
