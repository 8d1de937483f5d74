package io.fencelog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.backup.BackupCheckpoints;
import io.fencelog.backup.BackupOptions;
import io.fencelog.client.ClientBuilder;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.PreparedAppend;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.ChunkRequest.FetchSnapshot;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.protocol.admin.MetadataResult;
import io.fencelog.protocol.codec.MessageCodec;
import io.fencelog.protocol.transport.TlsFiles;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.config.TuningKey;
import io.fencelog.server.recovery.OnlineBackup;
import io.fencelog.server.security.AuditLog;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CallerRole;
import io.fencelog.server.security.CertificateAuthority;
import io.fencelog.server.security.CrlRequirement;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class SecureClusterTest {
    private static final Duration VALIDITY = Duration.ofDays(1);
    private static final byte[] BYTES = {1};

    @TempDir
    static Path directory;

    private static CertificateAuthority authority;
    private static EmbeddedCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        authority = CertificateAuthority.create(directory, "test-ca", VALIDITY);
        TlsFiles tls = authority.issueCertificate(new Caller("node", CallerRole.NODE), List.of("127.0.0.1"), VALIDITY);
        cluster = EmbeddedCluster.builder()
                .shards(1)
                .configure(config -> config.withNodes(
                        config.nodes().stream().map(node -> node.withTls(tls)).toList()))
                .start();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void refusesWrongHostName() throws IOException {
        ClientBuilder builder =
                createBuilder("reader", CallerRole.READER, cluster.getServer(1).replace("127.0.0.1", "localhost"));
        assertThatThrownBy(builder.deadline(Duration.ofSeconds(3))::connectTransport)
                .hasMessageContaining("No name matching localhost");
    }

    @Test
    void identitiesThatResembleEachOtherShareNoQuota() throws IOException {
        TlsFiles tls =
                authority.issueCertificate(new Caller("single", CallerRole.NODE), List.of("127.0.0.1"), VALIDITY);
        try (EmbeddedCluster single = EmbeddedCluster.builder()
                .nodes(1)
                .shards(1)
                .configure(config -> config.withTuning(TuningKey.MAX_STATE_BYTES, 256 << 10)
                        .withNodes(List.of(config.nodes().get(0).withTls(tls))))
                .start()) {
            for (String identity : List.of("loader-20270109", "importer-20270109", "shop")) {
                try (FencelogTransport transport = createBuilder(identity, CallerRole.CLIENT, single.getServers())
                        .sessionsOnDemand(true)
                        .connectTransport()) {
                    assertThatThrownBy(() -> IntStream.range(0, 1000)
                                    .forEach(index -> transport
                                            .connectClient(identity + "." + index)
                                            .join()))
                            .hasMessageContaining(identity + "\" has reached its quota");
                }
            }
            for (String identity : List.of("billing-20270109", "shop-2")) {
                createBuilder(identity, CallerRole.CLIENT, single.getServers())
                        .clientId(identity)
                        .connect()
                        .close();
            }
        }
    }

    @Test
    void connectsWhileTheCommonPoolIsBusy() throws IOException {
        Semaphore release = new Semaphore(0);
        int taskCount = 2 * ForkJoinPool.getCommonPoolParallelism() + 256;
        for (int count = 0; count < taskCount; count++) {
            ForkJoinPool.commonPool().execute(release::acquireUninterruptibly);
        }
        try (FencelogTransport transport =
                createBuilder("reader", CallerRole.READER, cluster.getServers()).connectTransport()) {
            assertThat(transport.getMetadata().shardCount()).isEqualTo(1);
        } finally {
            release.release(taskCount);
        }
    }

    @Test
    void refusesAdministrationWithClientCertificate() throws IOException {
        try (FencelogTransport client = createBuilder("engine", CallerRole.CLIENT, cluster.getServers())
                        .connectTransport();
                FencelogTransport admin = createBuilder("operator", CallerRole.ADMIN, cluster.getServers())
                        .connectTransport()) {
            Request change = new Command.Administer(new MetadataChange.SetSetting(1, "leaderBalancing", 0).encode());
            assertForbidden(() -> client.trim(0, 0).join());
            assertForbidden(
                    () -> client.call(ClusterMetadata.METADATA_SHARD, change).join());
            Reply.Value result = (Reply.Value)
                    admin.call(ClusterMetadata.METADATA_SHARD, change).join();
            assertThat(MetadataResult.decode(result.bytes()).version()).isEqualTo(2);
        }
    }

    @Test
    void refusesABackupWithClientCertificate(@TempDir Path backupDirectory) throws IOException {
        assertThatThrownBy(() -> takeBackup("fencelog-backup", CallerRole.CLIENT, backupDirectory))
                .hasMessageContaining("FORBIDDEN");
        try (FencelogTransport client = createBuilder("fencelog-backup", CallerRole.CLIENT, cluster.getServers())
                .connectTransport()) {
            assertThat(List.of(
                            new FetchHistory(0, 1, 1, 0),
                            new FetchSnapshot(0, 0, 0, 0),
                            new BackupRequest.HoldMessages(1)))
                    .allSatisfy(request ->
                            assertForbidden(() -> client.call(0, request).join()));
        }
    }

    @ParameterizedTest
    @CsvSource({"operator, ADMIN", "archiver, CONSUMER"})
    void auditsABackupThatNoOtherConsumerCanContinue(String identity, CallerRole role, @TempDir Path backupDirectory)
            throws IOException {
        assertThat(takeBackup(identity, role, backupDirectory)).isEqualTo(1);
        assertThatThrownBy(() -> takeBackup("reports", CallerRole.CONSUMER, backupDirectory))
                .hasMessageContainingAll("FORBIDDEN", "the consumer that created its backup directory");
        assertThat(takeBackup("other-operator", CallerRole.ADMIN, backupDirectory))
                .isEqualTo(2);
        assertThat(takeBackup(identity, role, backupDirectory)).isEqualTo(3);

        assertThat(cluster.getConfig().nodes())
                .anySatisfy(node -> assertThat(node.dataDirectory().resolve(AuditLog.FILE_NAME))
                        .content()
                        .containsPattern("identity=" + identity + " .* Backup HoldMessages")
                        .doesNotContainPattern("identity=" + identity + " .*Fetch"));
    }

    @Test
    void refusesToRestartWithoutItsRevocationList(@TempDir Path caDirectory) throws IOException {
        CertificateAuthority issuer = CertificateAuthority.create(caDirectory, "other-ca", VALIDITY);
        TlsFiles tls = issuer.issueCertificate(new Caller("node", CallerRole.NODE), List.of("127.0.0.1"), VALIDITY);
        try (EmbeddedCluster single = EmbeddedCluster.builder()
                .nodes(1)
                .shards(1)
                .configure(config -> config.withNodes(List.of(config.getNode(1).withTls(tls))))
                .start()) {
            issuer.revokeCertificate(BigInteger.TEN);
            Polling.waitUntil(
                    Duration.ofSeconds(30),
                    () -> "the node to use the list",
                    () -> Files.exists(
                            single.getConfig().getNode(1).dataDirectory().resolve(CrlRequirement.FILE_NAME)));
            single.stopNode(1);
            Path savedList = Files.move(tls.crl(), caDirectory.resolve("saved.crl"));

            assertThatThrownBy(() -> single.startNode(1)).hasMessageContaining("has used a revocation list");

            Files.move(savedList, tls.crl());
            single.startNode(1);
        }
    }

    @Test
    void refusesResolveAndNewEpochForAnotherIdentityOnLeaderAndForwardingNodes() throws IOException {
        try (FencelogClient owner = createBuilder("owner", CallerRole.CLIENT, cluster.getServers())
                .clientId("owner.1")
                .connect()) {
            PreparedAppend request = owner.prepare(BYTES, BYTES);
            TlsFiles otherFiles =
                    authority.issueCertificate(new Caller("other", CallerRole.CLIENT), List.of(), VALIDITY);
            Request resolve = new Command.Resolve(
                    new SessionId("owner.1", owner.getEpoch()), request.id().sequence(), 1);
            for (NodeConfig node : cluster.getConfig().nodes()) {
                for (Request forbidden :
                        List.of(resolve, new Command.GrantEpoch("owner.1", owner.getEpoch(), "nonce"))) {
                    assertThat(callNode(node, otherFiles, forbidden))
                            .isInstanceOfSatisfying(
                                    Reply.Failure.class,
                                    failure -> assertThat(failure.code()).isEqualTo(ErrorCode.FORBIDDEN));
                }
            }
            assertThat(request.send().join()).isInstanceOf(Committed.class);
        }
    }

    /** Returns the number of the backup. */
    private static long takeBackup(String identity, CallerRole role, Path backupDirectory) throws IOException {
        BackupOptions options = new BackupOptions(
                false,
                Generation.UNSPECIFIED,
                4096,
                role == CallerRole.CONSUMER ? identity : BackupCheckpoints.NO_OWNER);
        try (FencelogTransport transport =
                        createBuilder(identity, role, cluster.getServers()).connectTransport();
                OnlineBackup backup =
                        new OnlineBackup(transport.getMetadata(), transport::call, backupDirectory, options)) {
            return backup.awaitManifest().number();
        }
    }

    /** Sends one attempt to a chosen node, which the Java client cannot be told to do. */
    private static Reply callNode(NodeConfig node, TlsFiles files, Request request) throws IOException {
        JdkSslContext context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(files.ca().toFile())
                .keyManager(files.certificate().toFile(), files.key().toFile())
                .build();
        MessageCodec codec = new MessageCodec();
        try (Socket socket = context.context()
                .getSocketFactory()
                .createSocket(node.advertised().host(), node.advertised().clientPort())) {
            for (Message message : List.of(
                    new Message.Hello("", NodeInfo.NO_NODE, TrafficClass.CONTROL), new Message.Call(1, 0, request))) {
                ByteBuf frame = Unpooled.buffer().writeIntLE(0);
                codec.encode(message, frame);
                frame.setIntLE(0, frame.writerIndex() - Integer.BYTES)
                        .readBytes(socket.getOutputStream(), frame.readableBytes());
            }
            DataInputStream input = new DataInputStream(socket.getInputStream());
            while (true) {
                ByteBuf frame = Unpooled.wrappedBuffer(input.readNBytes(Integer.reverseBytes(input.readInt())));
                while (frame.isReadable()) {
                    if (codec.decode(frame) instanceof Message.CallReply reply) {
                        return reply.reply();
                    }
                }
            }
        }
    }

    private static ClientBuilder createBuilder(String identity, CallerRole role, String servers) throws IOException {
        TlsFiles files = authority.issueCertificate(new Caller(identity, role), List.of(), VALIDITY);
        return FencelogClient.builder().servers(servers).tls(files.ca(), files.certificate(), files.key());
    }

    private static void assertForbidden(ThrowingCallable call) {
        assertThatThrownBy(call)
                .cause()
                .isInstanceOfSatisfying(
                        FencelogException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.FORBIDDEN));
    }
}
