package io.fencelog.server.net;

import static io.fencelog.server.net.BlockingConnection.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.protocol.transport.TlsFiles;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CallerRole;
import io.fencelog.server.security.CertificateAuthority;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocket;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connects with the JDK's TLS sockets, which share no code with the node's handlers. */
class MutualTlsTest {
    private static final Duration VALID = Duration.ofDays(1);
    private static final Duration EXPIRED = Duration.ofMinutes(-1);
    private static final String HOST = TestNode.ANY_PORT.getAddress().getHostAddress();

    @TempDir
    Path directory;

    private CertificateAuthority authority;
    private TlsFiles nodeFiles;
    private TlsContexts nodeTls;
    private TestNode node;

    @BeforeEach
    void startNode() throws IOException {
        authority = CertificateAuthority.create(directory, "test-ca", VALID);
        nodeFiles = issueNode(authority, "node-1", VALID);
        nodeTls = TlsContexts.loadForServer(nodeFiles, HOST);
        node = new TestNode(1, nodeTls);
    }

    @AfterEach
    void stopNode() {
        node.close();
    }

    @Test
    void nodesExchangeMessages() throws Exception {
        try (TestNode other = new TestNode(2, TlsContexts.load(issueNode(authority, "node-2", VALID)))) {
            other.setPeerAddress(1, node.peerAddress);
            other.sendToPeer(1, new PeerMessage.TopologyPoll(5));
            assertThat(TestNode.takeNext(node.peerMessages)).isEqualTo(new PeerMessage.TopologyPoll(5));
        }
    }

    @Test
    void refusesPlainConnection() throws IOException {
        try (BlockingConnection connection = BlockingConnection.open(node.clientAddress)) {
            assertHelloFails(connection, NodeInfo.NO_NODE);
        }
    }

    @Test
    void refusesMissingCertificate() throws IOException {
        assertRefusedOnBothPorts(null);
    }

    @Test
    void refusesCertificateOfAnotherCaWithTheSameName() throws IOException {
        assertRefusedOnBothPorts(issueNode(createOtherAuthority(), "node-2", VALID));
    }

    @Test
    void refusesExpiredCertificate() throws IOException {
        assertRefusedOnBothPorts(issueNode(authority, "node-2", EXPIRED));
    }

    @Test
    void refusesEveryRoleButNodeOnThePeerPort() throws IOException {
        for (CallerRole role : List.of(CallerRole.CLIENT, CallerRole.READER, CallerRole.ADMIN)) {
            try (BlockingConnection connection = connect(
                    node.peerAddress, authority.issueCertificate(new Caller("engine", role), List.of(), VALID))) {
                assertFailure(connection.exchangeHello(2), ErrorCode.FORBIDDEN, "the peer port requires role=node");
            }
        }
    }

    @Test
    void checksTheRoleOfASocketThatClosedBeforeTheLoopSawItsHello() throws Exception {
        TlsFiles files = authority.issueCertificate(new Caller("engine", CallerRole.CLIENT), List.of(), VALID);
        try (SSLSocket socket = (SSLSocket) TlsContexts.load(files)
                .getSocketFactory()
                .createSocket(node.peerAddress.getAddress(), node.peerAddress.getPort())) {
            BlockingConnection connection = new BlockingConnection(socket);
            socket.startHandshake();
            CompletableFuture<Void> stall = node.stallLoop();
            connection.send(
                    new Message.Hello(TestNode.CLUSTER_ID, 2, TrafficClass.CONTROL), new PeerMessage.TopologyPoll(5));
            socket.shutdownOutput();
            assertThatThrownBy(connection::receive).isInstanceOf(EOFException.class);
            // The I/O thread empties the pipeline in a later task.
            for (int count = 0; count < 3; count++) {
                node.loop
                        .getIoThreads()
                        .selectPeerThread()
                        .loop()
                        .submit(() -> {})
                        .sync();
            }
            stall.complete(null);
        }
        node.runOnLoop(() -> {});

        assertThat(node.peerMessages).isEmpty();
    }

    @Test
    void refusesToLoadUnusableNodeCertificate() throws IOException {
        TlsFiles expired = issueNode(authority, "expired", EXPIRED);
        TlsFiles wrongKey = new TlsFiles(nodeFiles.ca(), nodeFiles.certificate(), expired.key());
        assertThatThrownBy(() -> TlsContexts.loadForServer(nodeFiles, "other.invalid"))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("No name matching other.invalid");
        assertThatThrownBy(() -> TlsContexts.loadForServer(expired, HOST))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("CertificateExpired");
        assertThatThrownBy(() -> TlsContexts.loadForServer(wrongKey, HOST))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("expired.key");
    }

    @Test
    void reloadsValidFilesAndKeepsThemAfterAnInvalidChange() throws IOException {
        TlsFiles otherFiles = issueNode(createOtherAuthority(), "node-2", VALID);
        assertThat(nodeTls.reloadIfChanged()).isFalse();
        String bundle = Files.readString(nodeFiles.ca()) + Files.readString(otherFiles.ca());
        Files.writeString(nodeFiles.ca(), "\uFEFF" + bundle.replace("\n", "\r\n"));
        assertThat(nodeTls.reloadIfChanged()).isTrue();
        Files.writeString(nodeFiles.key(), "truncated");
        assertThatThrownBy(nodeTls::reloadIfChanged).isInstanceOf(IOException.class);
        try (BlockingConnection connection = connect(node.peerAddress, otherFiles)) {
            assertThat(connection.exchangeHello(2)).isInstanceOf(Message.Hello.class);
        }
    }

    @Test
    void refusesOpenConnectionsAndResumedSessionsAfterExpiry() throws Exception {
        TlsFiles files = issueNode(authority, "node-2", Duration.ofSeconds(4));
        Instant expiry = TlsContexts.load(files).getExpiry();
        assertAccessEnds(files, () -> {
            while (System.currentTimeMillis() <= expiry.toEpochMilli()) {
                Thread.sleep(10);
            }
        });
    }

    @Test
    void refusesOnlyTheRevokedKey() throws Exception {
        assertAccessEnds(issueNode(authority, "node-2", VALID), () -> {
            authority.revokeCertificate(authority.readSerialNumber("node-2"));
            authority.revokeCertificate(BigInteger.TEN);
            assertThat(nodeTls.reloadIfChanged()).isTrue();
        });
        try (BlockingConnection connection = connect(node.peerAddress, issueNode(authority, "node-2", VALID))) {
            assertThat(connection.exchangeHello(2)).isInstanceOf(Message.Hello.class);
        }
    }

    @Test
    void refusesOpenConnectionsAndResumedSessionsOfRemovedCa() throws Exception {
        TlsFiles otherFiles = issueNode(createOtherAuthority(), "node-2", VALID);
        String ownCa = Files.readString(nodeFiles.ca());
        Files.writeString(nodeFiles.ca(), ownCa + Files.readString(otherFiles.ca()));
        nodeTls.reloadIfChanged();
        try (BlockingConnection unaffected = connect(node.clientAddress, nodeFiles)) {
            unaffected.exchangeHello(NodeInfo.NO_NODE);
            assertAccessEnds(otherFiles, () -> {
                Files.writeString(nodeFiles.ca(), ownCa);
                nodeTls.reloadIfChanged();
            });
            unaffected.assertResponsive();
        }
    }

    @Test
    void refusesRemovedCaWhileOwnKeyFailsToLoad() throws Exception {
        TlsFiles otherFiles = issueNode(createOtherAuthority(), "node-2", VALID);
        String ownCa = Files.readString(nodeFiles.ca());
        Files.writeString(nodeFiles.ca(), ownCa + Files.readString(otherFiles.ca()));
        nodeTls.reloadIfChanged();
        assertAccessEnds(otherFiles, () -> {
            Files.writeString(nodeFiles.ca(), ownCa);
            Files.delete(nodeFiles.key());
            assertThatThrownBy(nodeTls::reloadIfChanged).hasMessageContaining("tls.key");
        });
    }

    @Test
    void keepsEveryConcurrentRevocation() throws Exception {
        List<Callable<Integer>> revocations = IntStream.rangeClosed(1, 16)
                .<Callable<Integer>>mapToObj(serial -> () -> {
                    authority.revokeCertificate(BigInteger.valueOf(serial));
                    return serial;
                })
                .toList();
        ExecutorService executor = Executors.newFixedThreadPool(revocations.size());
        try {
            for (Future<Integer> result : executor.invokeAll(revocations)) {
                result.get();
            }
        } finally {
            executor.shutdown();
        }

        assertThat(TlsContexts.load(nodeFiles).getRevocations().getEntries()).hasSameSizeAs(revocations);
    }

    @Test
    void takesRevocationsOnlyFromMembers() throws Exception {
        TlsContexts otherTls = TlsContexts.load(issueNode(authority, "node-2", VALID));
        otherTls.getRevocations().addEntries(List.of("A issuer"));
        try (TestNode other = new TestNode(2, otherTls)) {
            node.setPeerAddress(1, node.peerAddress);
            other.setPeerAddress(1, node.peerAddress);
            other.sendToPeer(1, new PeerMessage.TopologyPoll(5));
            TestNode.takeNext(node.peerMessages);
            assertThat(nodeTls.getRevocations().getEntries()).isEmpty();

            node.setPeerAddress(2, other.peerAddress);
            other.sendToPeer(1, new PeerMessage.TopologyPoll(5));
            TestNode.takeNext(node.peerMessages);
            assertThat(nodeTls.getRevocations().getEntries()).containsExactly("A issuer");
        }
    }

    @Test
    void refusesTruncatedRevocationList() throws IOException {
        authority.revokeCertificate(BigInteger.TEN);
        String contents = Files.readString(nodeFiles.crl());
        Files.writeString(nodeFiles.crl(), contents.substring(0, contents.length() - 50));
        assertThatThrownBy(nodeTls::reloadIfChanged).hasMessageContaining("X509 CRL is incomplete");
        Files.writeString(nodeFiles.crl(), "");
        assertThatThrownBy(nodeTls::reloadIfChanged).hasMessageContaining("tls.crl has no PEM block");

        Files.writeString(nodeFiles.crl(), contents);
        Files.writeString(
                nodeFiles.ca(), Files.readString(nodeFiles.ca()) + contents.substring(0, contents.length() - 50));
        assertThatThrownBy(nodeTls::reloadIfChanged).hasMessageContaining("X509 CRL is incomplete");
    }

    @Test
    void keepsRevocationsWhenTheListDisappears() throws IOException {
        TlsFiles revoked = issueNode(authority, "node-2", VALID);
        authority.revokeCertificate(authority.readSerialNumber("node-2"));
        nodeTls.reloadIfChanged();

        Files.delete(nodeFiles.crl());

        assertThatThrownBy(nodeTls::reloadIfChanged).hasMessageContaining("cannot read PEM file tls.crl=");
        assertThat(nodeTls.findProblem()).contains("tls.crl=");
        assertRefusedOnBothPorts(revoked);
    }

    @Test
    void refusesMissingRevocationListThatWasConfigured() {
        TlsFiles files = nodeFiles.withRequiredCrl(nodeFiles.crl());

        assertThatThrownBy(() -> TlsContexts.load(files)).hasMessageContaining("cannot read PEM file tls.crl=");
    }

    @Test
    void appliesAndKeepsRevocationsInTheCaFile() throws IOException {
        String certificates = Files.readString(nodeFiles.ca());
        authority.revokeCertificate(authority.readSerialNumber("node-1"));
        Files.writeString(nodeFiles.ca(), certificates + Files.readString(nodeFiles.crl()));
        Files.delete(nodeFiles.crl());
        assertThatThrownBy(() -> TlsContexts.loadForServer(nodeFiles, HOST)).hasMessageContaining("is revoked");

        authority.revokeCertificate(BigInteger.TEN);
        Files.writeString(nodeFiles.ca(), certificates);

        assertThatThrownBy(() -> TlsContexts.loadForServer(nodeFiles, HOST)).hasMessageContaining("is revoked");
    }

    private void assertAccessEnds(TlsFiles files, ThrowingCallable change) throws IOException {
        SocketFactory resumingFactory = createSocketFactory(files);
        try (BlockingConnection client = openSocket(node.clientAddress, resumingFactory);
                BlockingConnection peer = openSocket(node.peerAddress, resumingFactory)) {
            client.exchangeHello(NodeInfo.NO_NODE);
            client.assertResponsive();
            peer.exchangeHello(2);

            assertThatCode(change).doesNotThrowAnyException();

            client.send(new Message.Call(1, 0, new Request.Describe()), new Message.Ping());
            assertClosed(client::receive);
            peer.send(new PeerMessage.TopologyPoll(5));
            assertClosed(peer::receive);
        }
        try (BlockingConnection resumed = openSocket(node.clientAddress, resumingFactory)) {
            assertHelloFails(resumed, NodeInfo.NO_NODE);
        }
        assertRefusedOnBothPorts(files);
        assertThat(node.calls).isEmpty();
        assertThat(node.peerMessages).isEmpty();
    }

    private CertificateAuthority createOtherAuthority() throws IOException {
        return CertificateAuthority.create(directory.resolve("other"), "test-ca", VALID);
    }

    private static TlsFiles issueNode(CertificateAuthority issuer, String name, Duration validity) throws IOException {
        return issuer.issueCertificate(new Caller(name, CallerRole.NODE), List.of(HOST), validity);
    }

    private void assertRefusedOnBothPorts(TlsFiles files) throws IOException {
        try (BlockingConnection client = connect(node.clientAddress, files);
                BlockingConnection peer = connect(node.peerAddress, files)) {
            assertHelloFails(client, NodeInfo.NO_NODE);
            assertHelloFails(peer, 2);
        }
    }

    private static void assertHelloFails(BlockingConnection connection, int nodeId) {
        assertClosed(() -> connection.exchangeHello(nodeId));
    }

    private static void assertClosed(ThrowingCallable read) {
        assertThatThrownBy(read).isInstanceOf(IOException.class).isNotInstanceOf(SocketTimeoutException.class);
    }

    private BlockingConnection connect(InetSocketAddress address, TlsFiles files) throws IOException {
        return openSocket(address, createSocketFactory(files));
    }

    private static BlockingConnection openSocket(InetSocketAddress address, SocketFactory factory) throws IOException {
        return new BlockingConnection(factory.createSocket(address.getAddress(), address.getPort()));
    }

    private SocketFactory createSocketFactory(TlsFiles files) throws IOException {
        SslContextBuilder builder = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(nodeFiles.ca().toFile());
        if (files != null) {
            builder.keyManager(files.certificate().toFile(), files.key().toFile());
        }
        JdkSslContext context = (JdkSslContext) builder.build();
        return context.context().getSocketFactory();
    }
}
