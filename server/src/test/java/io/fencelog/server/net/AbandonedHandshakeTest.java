package io.fencelog.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.codec.MessageCodec;
import io.fencelog.protocol.transport.ChannelOwner;
import io.fencelog.protocol.transport.MessageChannel;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CallerRole;
import io.fencelog.server.security.CertificateAuthority;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AbandonedHandshakeTest {
    private static final String HOST = TestNode.ANY_PORT.getAddress().getHostAddress();
    private static final Message.Hello HELLO = new Message.Hello("", NodeInfo.NO_NODE, TrafficClass.CONTROL);

    /** A transport that closes soon after it has connected to one node is still in its handshakes with the others. */
    @Test
    void closeAfterTheClientHelloIsNoHandshakeFailure(@TempDir Path directory) throws Exception {
        Duration validity = Duration.ofDays(1);
        TlsContexts tls = TlsContexts.load(CertificateAuthority.create(directory, "test-ca", validity)
                .issueCertificate(new Caller("node-1", CallerRole.NODE), List.of(HOST), validity));
        EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        EventLoop loop = group.next();
        MessageCodec codec = new MessageCodec();
        try (ServerSocketChannel listener = ServerSocketChannel.open().bind(TestNode.ANY_PORT)) {
            InetSocketAddress address = (InetSocketAddress) listener.getLocalAddress();
            Channel dialed = new NioSocketChannel();
            dialed.pipeline().addLast(tls.createClientHandler(dialed.alloc(), HOST, address.getPort()));
            MessageChannel client =
                    MessageChannel.dial(dialed, HELLO, new ChannelOwner(loop, codec, codec), new CloseListener());
            loop.register(dialed).sync();
            dialed.connect(address).sync();
            SocketChannel socket = listener.accept();
            // The task that completed the connect has written the ClientHello.
            loop.submit(() -> client.close("closed by the client")).sync();
            dialed.closeFuture().sync();

            Channel accepted = new NioSocketChannel(socket);
            accepted.pipeline().addLast(tls.createServerHandler(accepted.alloc()));
            CloseListener server = new CloseListener();
            MessageChannel.accept(accepted, HELLO, 1 << 10, new ChannelOwner(loop, codec, codec), server);
            loop.register(accepted).sync();

            assertThat(server.closeReason.get(TestNode.TIMEOUT_SECONDS, TimeUnit.SECONDS))
                    .isEqualTo(MessageChannel.CLOSED_BEFORE_HELLO);
        } finally {
            group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }

    private static final class CloseListener implements MessageChannel.Listener {
        final CompletableFuture<String> closeReason = new CompletableFuture<>();

        @Override
        public void onHello(Message.Hello hello) {}

        @Override
        public void onMessage(Message message) {}

        @Override
        public void onClosed(String reason) {
            closeReason.complete(reason);
        }
    }
}
