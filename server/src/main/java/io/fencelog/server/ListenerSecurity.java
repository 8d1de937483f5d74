package io.fencelog.server;

import io.fencelog.protocol.transport.RevocationSet;
import io.fencelog.protocol.transport.TlsContexts;
import io.fencelog.protocol.transport.TlsFiles;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CrlRequirement;
import io.fencelog.server.security.RevocationStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Enforces that a listener is on loopback, uses mutual TLS or was declared insecure, and keeps its certificate current. */
final class ListenerSecurity {
    private static final Logger LOG = LoggerFactory.getLogger(ListenerSecurity.class);
    private static final int RELOAD_INTERVAL_MILLIS = 2000;
    private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);
    private static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofHours(1);

    private ListenerSecurity() {}

    static InetAddress resolveListenAddress(ClusterConfig config, NodeConfig node) throws IOException {
        String host = node.listen().host();
        InetAddress address;
        try {
            address = InetAddress.getByName(host);
        } catch (UnknownHostException e) {
            throw new IOException("node " + node.id() + " cannot resolve its host=" + host, e);
        }
        if (!address.isLoopbackAddress() && node.tls() == null) {
            if (!config.insecure()) {
                throw new IllegalArgumentException(
                        "node %d listens on host=%s, which is not loopback; configure tls, or set insecure: true to give everyone who reaches it full access"
                                .formatted(node.id(), host));
            }
            LOG.warn("insecure=true: everyone who reaches host={} has full access", host);
        }
        return address;
    }

    /** Returns null if the node has no TLS files. */
    static @Nullable TlsContexts loadTls(NodeConfig node, BackgroundThreads threads) throws IOException {
        TlsFiles files = node.tls();
        if (files == null) {
            return null;
        }
        CrlRequirement requirement = new CrlRequirement(node.dataDirectory());
        requirement.checkFile(files);
        RevocationSet revocations = new RevocationSet();
        RevocationStore store = new RevocationStore(node.dataDirectory(), revocations);
        TlsContexts tls =
                TlsContexts.loadForServer(files, node.advertised().host(), revocations, Caller::checkNodeSubject);
        store.saveEntries();
        requirement.recordUse(tls);
        Executor reloadThread = threads.repeatTask(
                "tls-reload",
                () -> {
                    reloadTls(tls, files);
                    store.saveEntries();
                    requirement.recordUse(tls);
                },
                RELOAD_INTERVAL_MILLIS);
        // A large set arrives in many messages, whose saves must not delay a reload.
        AtomicBoolean isSaveQueued = new AtomicBoolean();
        revocations.setGrowthListener(() -> {
            if (isSaveQueued.compareAndSet(false, true)) {
                reloadThread.execute(() -> {
                    isSaveQueued.set(false);
                    store.saveEntries();
                });
            }
        });
        warnOfExpiry(tls, files);
        threads.repeatTask("tls-expiry", () -> warnOfExpiry(tls, files), EXPIRY_CHECK_INTERVAL.toMillis());
        return tls;
    }

    private static void warnOfExpiry(TlsContexts tls, TlsFiles files) {
        if (Instant.now().plus(EXPIRY_WARNING_PERIOD).isAfter(tls.getExpiry())) {
            LOG.warn("tls.certificate={} is valid until {}; replace it", files.certificate(), tls.getExpiry());
        }
    }

    private static void reloadTls(TlsContexts tls, TlsFiles files) {
        try {
            if (tls.reloadIfChanged()) {
                LOG.info("reloaded {}", files);
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("keeping the previous certificates: {}", e.getMessage());
        }
    }
}
