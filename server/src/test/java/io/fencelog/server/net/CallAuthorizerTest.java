package io.fencelog.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TimeSource;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Endpoints;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.security.AuditLog;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CallerRole;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The limits on calls that wait for an audit log whose disk hangs. */
class CallAuthorizerTest {
    private final NodeLoop loop = new NodeLoop("test-loop", error -> {});
    private final NodeConfig node = NodeConfig.of(1, new Endpoints("localhost", 1, 2, 3), Path.of("unused"));
    private final CallAuthorizer authorizer = new CallAuthorizer(
            ClusterConfig.of("test", 2, 1, "log", List.of(node)),
            TimeSource.SYSTEM,
            new AuditLog(node.dataDirectory(), task -> {}),
            loop,
            caller -> false);

    @AfterEach
    void stopLoop() {
        loop.stop();
    }

    @Test
    void consumerCannotRepeatTheLongestHold() {
        Request hold = new BackupRequest.HoldMessages(BackupRequest.HoldMessages.MAX_HOLD_MILLIS);
        Caller reports = new Caller("reports", CallerRole.CONSUMER);
        Caller admin = new Caller("operator", CallerRole.ADMIN);

        assertThat(isRefused(reports, 0, hold)).isFalse();
        assertThat(isRefused(reports, 0, hold)).isTrue();
        assertThat(isRefused(reports, 1, hold)).isFalse();
        assertThat(List.of(new Caller("archiver", CallerRole.CONSUMER), admin, admin))
                .noneMatch(caller -> isRefused(caller, 0, hold));
    }

    @Test
    void largeCallsAreRefusedBeforeSmallOnes() {
        Request large = new Command.ChangeMachine(new byte[4 << 20]);

        assertThat(Stream.of(large, large, large, new Command.Trim(0))
                        .map(request -> isRefused(Caller.UNAUTHENTICATED, 0, request)))
                .containsExactly(false, false, true, false);
    }

    private boolean isRefused(Caller caller, int shard, Request request) {
        CompletableFuture<ClientMessage> reply = new CompletableFuture<>();
        authorizer.authorizeCall(caller, new Message.Call(1, shard, request), reply::complete, call -> {});
        return reply.isDone();
    }
}
