package io.fencelog.cli;

import io.fencelog.api.Limits;
import io.fencelog.client.FencelogClient;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The client ID of a command that appends. */
final class ClientIdOption {
    @Option(
            names = "--client-id",
            paramLabel = "ID",
            converter = Converter.class,
            defaultValue = "${env:FENCELOG_CLIENT_ID}",
            description = "Fences any other process with this ID. By default each run uses a new ID.")
    private @Nullable String clientId;

    FencelogClient connectClient(ClusterOptions cluster) throws IOException {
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
