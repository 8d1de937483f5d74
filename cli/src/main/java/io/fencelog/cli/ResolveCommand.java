package io.fencelog.cli;

import io.fencelog.api.FencelogException;
import io.fencelog.api.RequestId;
import io.fencelog.api.Verdict;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.LogOperations;
import io.fencelog.protocol.KeyScope;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "resolve",
        description = "Settles a request as committed or never. The answer is final.",
        footer = "Example: fencelog resolve engine-7:12:1:4")
final class ResolveCommand implements Callable<Integer> {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Mixin
    Output output = new Output();

    @Mixin
    KeyOptions key = new KeyOptions();

    @Mixin
    ReplayOption replay = new ReplayOption();

    @Parameters(
            arity = "0..1",
            paramLabel = "REQUEST_ID",
            description = "CLIENT:SHARD:EPOCH:SEQUENCE, as any write prints it.")
    @Nullable
    RequestId requestId;

    @Override
    public Integer call() throws IOException {
        RequestId id = requestId;
        if ((id != null) == key.isGiven()) {
            throw new UsageException("expected either REQUEST_ID or --idempotency-key");
        }
        replay.checkIdempotencyKey(key.isGiven());
        KeyScope scope = id == null ? key.getScope() : null;
        try (FencelogTransport transport = cluster.connectTransport()) {
            LogOperations log = replay.selectOperations(transport);
            CompletableFuture<Verdict> verdict;
            if (scope == null) {
                verdict = log.resolve(Objects.requireNonNull(id));
            } else {
                id = log.getRequestId(scope.key().recordKey(), scope.key().text());
                verdict = scope.annotateFailure(log.resolve(
                        scope.key().recordKey(), scope.key().text(), scope.key().createdAtMillis()));
            }
            return new RecordFormat(transport).withScope(scope).printOutcome(output, Futures.await(verdict));
        } catch (FencelogException e) {
            if (id == null || !e.getCode().isRetriable()) {
                throw e;
            }
            Output.printProgress("error: " + e.getMessage());
            return new RecordFormat(false).withScope(scope).printUncommitted(output, id, false);
        }
    }
}
