package io.fencelog.replica.dataloss;

import io.fencelog.api.FencelogException;
import io.fencelog.api.LogRecord;
import io.fencelog.api.RequestId;
import io.fencelog.api.internal.MachineFailures;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.core.ReplicaCore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calls by which {@link PairRecovery} and {@link CorrectionCheck} examine an orphan. */
final class OrphanCalls {
    private static final Logger LOG = LoggerFactory.getLogger(OrphanCalls.class);

    private OrphanCalls() {}

    static Optional<RequestId> findCause(ReplicaCore replica, LogRecord message) {
        try {
            Optional<RequestId> cause = replica.getMachine().findCause(message);
            cause.map(SessionId::of).filter(SessionId::isKeyed).ifPresent(KeyId::checkSession);
            return cause;
        } catch (Throwable exception) {
            MachineFailures.rethrowIfFatal(exception);
            LOG.warn("shard={}: findCause failed for requestId={}", replica.getShard(), message.requestId(), exception);
            return Optional.empty();
        }
    }

    static CompletableFuture<Reply> toFuture(Consumer<Consumer<Reply>> call) {
        CompletableFuture<Reply> future = new CompletableFuture<>();
        call.accept(reply -> {
            if (reply instanceof Reply.Failure failure) {
                future.completeExceptionally(new FencelogException(failure.code(), failure.message()));
            } else {
                future.complete(reply);
            }
        });
        return future;
    }
}
