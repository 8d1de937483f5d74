package io.fencelog.harness.bench.load;

import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.bench.context.RunContext;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** One client ID, across the restarts of its client. */
final class ClientSlot {
    private final RunContext context;
    private final FencelogTransport transport;
    private final String clientId;
    private final AtomicReference<CompletableFuture<FencelogClient>> client;

    ClientSlot(RunContext context, FencelogTransport transport, String clientId) {
        this.context = context;
        this.transport = transport;
        this.clientId = clientId;
        client = new AtomicReference<>(transport.connectClient(clientId));
    }

    String getClientId() {
        return clientId;
    }

    /** Returns the current client; the future is incomplete while a successor connects. */
    CompletableFuture<FencelogClient> getClient() {
        return Objects.requireNonNull(client.get());
    }

    /** Abandons the client with its requests in flight, and connects a successor. */
    void restartClient() {
        CompletableFuture<FencelogClient> successor = new CompletableFuture<>();
        client.getAndSet(successor).thenAccept(predecessor -> {
            predecessor.abandon();
            context.measurements.clientRestartCount.increment();
            connectSuccessor(successor);
        });
    }

    private void connectSuccessor(CompletableFuture<FencelogClient> successor) {
        transport.connectClient(clientId).whenComplete((connected, failure) -> {
            if (failure == null) {
                successor.complete(connected);
            } else {
                context.measurements.recordError(failure);
                context.scheduleRetry(() -> connectSuccessor(successor));
            }
        });
    }
}
