package io.fencelog.cli;

import io.fencelog.api.Limits;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.LogOperations;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.KeyTimes;
import java.io.IOException;
import java.util.UUID;
import java.util.function.ToIntBiFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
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

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command = CommandSpec.create();

    /** Runs one of the two writers, and returns its exit code. */
    int runWriter(
            ClusterOptions cluster,
            ToIntFunction<FencelogClient> sessionWriter,
            ToIntBiFunction<LogOperations, String> keyedWriter)
            throws IOException {
        String key = idempotencyKey;
        if (key != null) {
            if (command.commandLine().getParseResult().hasMatchedOption("--client-id")) {
                throw new UsageException("expected only one of --client-id and --idempotency-key");
            }
            UsageException.checkArguments(() -> Limits.checkIdempotencyKey(key));
        }
        if (key != null || clientId == null) {
            try (FencelogTransport transport = cluster.connectTransport()) {
                if (key != null || isUpgraded(transport.getMetadata())) {
                    return keyedWriter.applyAsInt(
                            transport,
                            key == null
                                    ? KeyTimes.createOrderedKey(System.currentTimeMillis(), UUID.randomUUID())
                                    : key);
                }
            }
        }
        try (FencelogClient client = connectClient(cluster)) {
            return sessionWriter.applyAsInt(client);
        }
    }

    /** A cluster with a node of release 0.3.0 has no idempotency keys. */
    private static boolean isUpgraded(ClusterMetadata metadata) {
        return ClusterIdentity.of(metadata).isFoundedWithInstanceId()
                || metadata.nodes().stream()
                        .allMatch(node -> ClusterIdentity.getEnrolledDirectoryId(metadata, node.id()) != 0);
    }

    private FencelogClient connectClient(ClusterOptions cluster) throws IOException {
        String id = clientId == null ? "cli." + UUID.randomUUID().toString().substring(24) : clientId;
        return cluster.createBuilder().clientId(id).sessionsOnDemand(true).connect();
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
