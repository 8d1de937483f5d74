package io.fencelog.harness.chaos;

import io.fencelog.api.Committed;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.PreparedAppend;
import io.fencelog.harness.bench.BenchRun;
import io.fencelog.harness.bench.workload.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A Java client whose transfers on {@link Scenario#SHARD} enter the checked history. Not thread-safe. */
final class RecordedClient {
    private final BenchRun run;
    private final FencelogClient client;
    private final List<RequestId> requestIds = new ArrayList<>();

    RecordedClient(ScenarioContext context) {
        this(context.run, context.transport, context.allocateClientId());
    }

    /** The client lasts as long as {@code transport}. */
    RecordedClient(BenchRun run, FencelogTransport transport, String clientId) {
        this.run = run;
        client = Futures.await(transport.connectClient(clientId));
    }

    Transfer createTransfer() {
        return run.createTransfer(Scenario.SHARD, ScenarioContext.RECORD_BYTES);
    }

    CompletableFuture<Outcome> sendTransfer(Transfer transfer) {
        return sendRequest(transfer, client.prepare(transfer.key(), transfer.payload()));
    }

    /** Sends new transfers at once. The future holds the number that committed. */
    CompletableFuture<Long> sendTransfers(int count) {
        CompletableFuture<Long> committedCount = CompletableFuture.completedFuture(0L);
        for (int index = 0; index < count; index++) {
            committedCount = committedCount.thenCombine(
                    sendTransfer(createTransfer()), (sum, outcome) -> sum + (outcome instanceof Committed ? 1 : 0));
        }
        return committedCount;
    }

    /** Resolves a request before sending it, so that its verdict is never. */
    void sendFencedTransfer() {
        Transfer transfer = createTransfer();
        PreparedAppend request = client.prepare(transfer.key(), transfer.payload());
        Futures.await(client.resolve(request.id()));
        Futures.await(sendRequest(transfer, request));
    }

    List<RequestId> getRequestIds() {
        return List.copyOf(requestIds);
    }

    /** Stops as a crashed process would. The pending requests are recorded as unknown. */
    void abandonRequests() {
        client.abandon();
    }

    private CompletableFuture<Outcome> sendRequest(Transfer transfer, PreparedAppend request) {
        long invokeMicros = run.getMicros();
        requestIds.add(request.id());
        return request.send().thenApply(outcome -> {
            run.getRecorder().recordWrite(transfer, request.id(), invokeMicros, outcome);
            return outcome;
        });
    }
}
