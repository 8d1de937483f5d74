package io.fencelog.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.codec.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/** The wire protocol over a blocking socket, which reads only when the test does. */
final class BlockingConnection implements AutoCloseable {
    private final Socket socket;
    private final MessageCodec codec = new MessageCodec();
    private ByteBuf frame = Unpooled.EMPTY_BUFFER;

    BlockingConnection(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(TestNode.TIMEOUT_SECONDS * 1000);
    }

    static BlockingConnection open(InetSocketAddress address) throws IOException {
        return new BlockingConnection(new Socket(address.getAddress(), address.getPort()));
    }

    static BlockingConnection openClient(TestNode node) throws IOException {
        BlockingConnection connection = open(node.clientAddress);
        assertThat(connection.exchangeHello(NodeInfo.NO_NODE)).isInstanceOf(Message.Hello.class);
        return connection;
    }

    Message exchangeHello(int nodeId) throws IOException {
        send(new Message.Hello(TestNode.CLUSTER_ID, nodeId, TrafficClass.CONTROL));
        return receive();
    }

    void send(Message... messages) throws IOException {
        ByteBuf output = Unpooled.buffer().writeIntLE(0);
        for (Message message : messages) {
            codec.encode(message, output);
        }
        sendBytes(output.setIntLE(0, output.writerIndex() - Integer.BYTES));
    }

    void sendBytes(ByteBuf bytes) throws IOException {
        socket.getOutputStream().write(ByteBufUtil.getBytes(bytes));
    }

    /** Skips the progress reports that a frame causes if this thread pauses while sending it. */
    Message receive() throws IOException {
        Message message = receiveAnyMessage();
        return message instanceof Message.CallReply reply && reply.callId() == Message.CallReply.PROGRESS_CALL_ID
                ? receive()
                : message;
    }

    Message receiveAnyMessage() throws IOException {
        if (!frame.isReadable()) {
            DataInputStream input = new DataInputStream(socket.getInputStream());
            byte[] bytes = new byte[Integer.reverseBytes(input.readInt())];
            input.readFully(bytes);
            frame = Unpooled.wrappedBuffer(bytes);
        }
        return codec.decode(frame);
    }

    Reply receiveReply() throws IOException {
        return ((Message.CallReply) receive()).reply();
    }

    /** Returns once the node has handled everything that this connection sent before. */
    void assertResponsive() throws IOException {
        send(new Message.Ping());
        assertThat(receive()).isEqualTo(new Message.Ping());
    }

    static void assertFailure(Message message, ErrorCode expectedCode, String expectedText) {
        Reply.Failure failure = (Reply.Failure) ((Message.CallReply) message).reply();
        assertThat(failure.message()).contains(expectedText);
        assertThat(failure.code()).isEqualTo(expectedCode);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
