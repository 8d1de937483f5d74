package io.fencelog.cli;

import io.fencelog.api.Limits;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.LogOperations;
import io.fencelog.protocol.KeyTimes;
import java.io.IOException;
import java.util.UUID;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The client ID or idempotency key of a command that appends. */
final class ClientIdOption {
    @Option(
            names = "--client-id",
            paramLabel = "ID",
            converter = Converter.class,
            defaultValue = "${env:FENCELOG_CLIENT_ID}",
            description =
                    "Fences any other process with this ID. By default a run has no session, and a new idempotency key.")
    private @Nullable String clientId;

    @Option(
            names = "--idempotency-key",
            paramLabel = "TEXT",
            description = "Applies the request at most once, however often the command is repeated.")
    private @Nullable String idempotencyKey;

    @Mixin
    ReplayOption replay = new ReplayOption();

    @Mixin
    KeyTimeOption time = new KeyTimeOption();

    /** Sends the request of a command under an idempotency key, and returns the exit code. */
    @FunctionalInterface
    interface KeyedWriter {
        int writeRecord(LogOperations log, String idempotencyKey, long createdAtMillis);
    }

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command = CommandSpec.create();

    boolean hasIdempotencyKey() {
        return idempotencyKey != null;
    }

    /** Runs one of the two writers, and returns its exit code. */
    int runWriter(ClusterOptions cluster, ToIntFunction<FencelogClient> sessionWriter, KeyedWriter keyedWriter)
            throws IOException {
        String key = idempotencyKey;
        replay.checkIdempotencyKey(key != null);
        long createdAtMillis = time.getMillis(key != null);
        if (key != null) {
            if (command.commandLine().getParseResult().hasMatchedOption("--client-id")) {
                throw new UsageException("expected only one of --client-id and --idempotency-key");
            }
            UsageException.checkArguments(() -> Limits.checkIdempotencyKey(key));
        }
        if (key != null || clientId == null) {
            try (FencelogTransport transport = cluster.connectTransport()) {
                return keyedWriter.writeRecord(
                        replay.selectOperations(transport),
                        key == null ? KeyTimes.createOrderedKey(System.currentTimeMillis(), UUID.randomUUID()) : key,
                        createdAtMillis);
            }
        }
        try (FencelogClient client = cluster.createBuilder()
                .clientId(clientId)
                .sessionsOnDemand(true)
                .connect()) {
            return sessionWriter.applyAsInt(client);
        }
    }

    /** Makes an invalid client ID a usage error. */
    static final class Converter implements CommandLine.ITypeConverter<String> {
        @Override
        public String convert(String clientId) {
            try {
                Limits.checkName("clientId", clientId);
                return clientId;
            } catch (IllegalArgumentException e) {
                throw new CommandLine.TypeConversionException(e.getMessage());
            }
        }
    }
}
