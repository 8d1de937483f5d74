package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SessionReadTest {
    private static final byte[] KEY = {1};
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private EmbeddedCluster cluster;
    private FencelogTransport transport;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = EmbeddedCluster.builder().nodes(1).shards(1).start();
        transport = FencelogClient.builder()
                .servers(cluster.getServers())
                .requestTimeout(TIMEOUT)
                .deadline(TIMEOUT)
                .connectTransport();
    }

    @AfterEach
    void stopCluster() throws IOException {
        transport.close();
        cluster.close();
    }

    @Test
    void fenceEndsTheCallsOfAClientThatOnlyReads() {
        FencelogClient reader = transport.connectClient("payouts").join();
        FencelogClient queryClient = transport.connectClient("payouts").join();
        Subscription subscription = transport.connectClient("payouts").join().subscribe(0, 0, page -> {});
        FencelogClient successor = transport.connectClient("payouts").join();

        assertThatThrownBy(reader.read(0, 0, 1)::join).hasMessageContaining("FENCED");
        assertThatThrownBy(queryClient.query(0, KEY)::join).hasMessageContaining("FENCED");
        assertThat(subscription.getCompletion())
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withMessageContaining("FENCED");
        assertThat(successor.read(0, 0, 1).join().records()).isEmpty();
    }

    @Test
    void fenceEndsTheCallsOfAClientThatOnlyAppendsWithKeys() {
        FencelogClient fenced = transport.connectClient("payouts").join();
        fenced.append(KEY, KEY, "record-1").join();
        FencelogClient successor = transport.connectClient("payouts").join();

        assertThatThrownBy(fenced.append(KEY, KEY, "record-2")::join).hasMessageContaining("FENCED");
        successor.append(KEY, KEY, "record-3").join();
        assertThat(successor.read(0, 0, 10).join().records()).hasSize(2);
    }

    @Test
    void checkedExceptionOfAListenerEndsItsSubscription() {
        transport.append(KEY, KEY, "record-1").join();
        Subscription subscription = transport.subscribe(0, 0, page -> throwUndeclared(new IOException("scripted")));
        assertThat(subscription.getCompletion())
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withCauseInstanceOf(IOException.class);
    }

    @SuppressWarnings("unchecked") // Other JVM languages throw checked exceptions without declaring them.
    private static <E extends Exception> void throwUndeclared(Exception exception) throws E {
        throw (E) exception;
    }
}
