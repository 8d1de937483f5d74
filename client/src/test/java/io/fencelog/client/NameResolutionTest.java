package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.transport.HostResolver;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node moves to another loopback address under a running client, whose name service is a mock. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NameResolutionTest {
    private static final String HOST = "node.invalid";
    private static final InetAddress OLD_ADDRESS = NetUtil.createInetAddressFromIpAddressString("127.0.0.2");
    private static final InetAddress NEW_ADDRESS = NetUtil.createInetAddressFromIpAddressString("127.0.0.3");
    private static final byte[] BYTES = {1};

    private final Map<String, List<InetAddress>> cache = new ConcurrentHashMap<>();
    private final AtomicInteger lookupCountAfterMove = new AtomicInteger();
    private final CompletableFuture<List<InetAddress>> hungAnswer = new CompletableFuture<>();
    private volatile boolean moved;

    enum Behavior {
        CACHES_EACH_SPELLING_FOREVER,
        LISTS_THE_OLD_ADDRESS_FIRST,
        HANGS_IN_FOUR_LOOKUPS,
        IS_CASE_SENSITIVE,
        HANGS_WHILE_THE_ADDRESS_STAYS,
        FAILS_WHILE_THE_ADDRESS_STAYS
    }

    @ParameterizedTest
    @EnumSource
    void commitsBeforeTheDeadlineAfterARestart(Behavior behavior) {
        AcknowledgingNode oldNode = new AcknowledgingNode(1, HOST, new InetSocketAddress(OLD_ADDRESS, 0));
        FencelogClient client;
        try (oldNode) {
            client = FencelogClient.builder()
                    .servers(oldNode.getAddress())
                    .clientId("engine")
                    .resolver(new HostResolver(name -> lookUp(behavior, name), TimeSource.SYSTEM))
                    .connect();
        }
        moved = true;
        InetAddress address = behavior.name().endsWith("STAYS") ? OLD_ADDRESS : NEW_ADDRESS;
        AcknowledgingNode newNode = new AcknowledgingNode(1, HOST, new InetSocketAddress(address, oldNode.getPort()));
        try (newNode) {
            assertThat(client.append(BYTES, BYTES).join()).isInstanceOf(Committed.class);
        } finally {
            client.abandon();
            hungAnswer.complete(List.of(address));
        }
    }

    private List<InetAddress> lookUp(Behavior behavior, String name) throws UnknownHostException {
        if (!moved) {
            return cache.computeIfAbsent(name, key -> List.of(OLD_ADDRESS));
        }
        if (behavior == Behavior.FAILS_WHILE_THE_ADDRESS_STAYS
                || (behavior == Behavior.IS_CASE_SENSITIVE && !name.equals(HOST))) {
            throw new UnknownHostException(name);
        }
        return switch (behavior) {
            case CACHES_EACH_SPELLING_FOREVER -> cache.computeIfAbsent(name, key -> List.of(NEW_ADDRESS));
            case LISTS_THE_OLD_ADDRESS_FIRST -> List.of(OLD_ADDRESS, NEW_ADDRESS);
            case HANGS_IN_FOUR_LOOKUPS ->
                lookupCountAfterMove.incrementAndGet() <= 4 ? hungAnswer.join() : List.of(NEW_ADDRESS);
            case HANGS_WHILE_THE_ADDRESS_STAYS -> hungAnswer.join();
            default -> List.of(NEW_ADDRESS);
        };
    }
}
