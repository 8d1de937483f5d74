package io.fencelog.cli;

import io.fencelog.api.Limits;
import io.fencelog.client.PreparedAppend;
import io.fencelog.protocol.KeyScope;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "append",
        description = "Appends one record. The request ID goes to standard error before the record is sent.",
        footer = "Example: fencelog append order-17 'paid in full'")
final class AppendCommand implements Callable<Integer> {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Mixin
    ClientIdOption clientId = new ClientIdOption();

    @Mixin
    Output output = new Output();

    @Parameters(index = "0", paramLabel = "KEY", description = "Selects the shard.")
    String key;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "PAYLOAD",
            description = "By default, the bytes of standard input.")
    @Nullable
    String payload;

    @Override
    public Integer call() throws IOException {
        byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
        byte[] payloadBytes = payload == null
                ? System.in.readNBytes(Limits.MAX_PAYLOAD_BYTES + 1)
                : payload.getBytes(StandardCharsets.UTF_8);
        Limits.checkRecord(keyBytes.length, payloadBytes.length);
        return clientId.runWriter(
                cluster,
                client -> {
                    PreparedAppend request = client.prepare(keyBytes, payloadBytes);
                    Output.printProgress("sending " + request.id());
                    return new RecordFormat(client)
                            .printOutcome(output, request.send().join());
                },
                (log, idempotencyKey, createdAtMillis) -> {
                    Output.printProgress("sending " + log.getRequestId(keyBytes, idempotencyKey));
                    KeyScope scope = KeyScope.ofRecord(keyBytes, idempotencyKey, createdAtMillis);
                    return new RecordFormat(log)
                            .withScope(scope)
                            .printOutcome(
                                    output,
                                    scope.annotateFailure(
                                                    log.append(keyBytes, payloadBytes, idempotencyKey, createdAtMillis))
                                            .join());
                });
    }
}
