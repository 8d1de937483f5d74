package io.fencelog.replica.serve;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.core.ReplicaHost;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SessionOpenerTest {
    private static final SessionId SESSION = new SessionId("engine", 1);

    private final List<Consumer<Reply>> grantChecks = new ArrayList<>();
    private final List<String> answeredCalls = new ArrayList<>();

    @Test
    @SuppressWarnings("NullAway") // A refusal proposes nothing.
    void refusesACallOnlyAfterACheckThatBeganLater() {
        SessionOpener opener = new SessionOpener(0, createHost(), null, () -> {});
        opener.open(SESSION, reply -> answeredCalls.add("first"));
        opener.open(SESSION, reply -> answeredCalls.add("second"));

        grantChecks.get(0).accept(new Reply.Epoch(false, 0));
        assertThat(answeredCalls).containsExactly("first");

        grantChecks.get(1).accept(new Reply.Epoch(false, 0));
        assertThat(answeredCalls).containsExactly("first", "second");
        assertThat(grantChecks).hasSize(2);
    }

    @SuppressWarnings("unchecked") // The last parameter of fetchGrantedEpoch has that type.
    private ReplicaHost createHost() {
        ClusterMetadata metadata = new ClusterMetadata(
                "test",
                1,
                1,
                1,
                "log",
                List.of(new NodeInfo(1, "node1", 1, 2, 3, "", false)),
                new TreeMap<>(),
                new TreeMap<>());
        return (ReplicaHost) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicaHost.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "getMetadata" -> metadata;
                    case "fetchGrantedEpoch" -> grantChecks.add((Consumer<Reply>) arguments[2]);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }
}
