package io.fencelog.cli;

import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Setting;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "config",
        description = "Reads and changes the settings that apply without a restart.",
        footer = "Example: fencelog config set retentionBytes 268435456")
final class ConfigCommand {
    @Command(name = "get", description = "Prints one setting, or all.")
    void printSettings(
            @Mixin ClusterOptions cluster,
            @Mixin Output output,
            @Parameters(paramLabel = "KEY", arity = "0..1") @Nullable String key)
            throws IOException {
        if (key != null) {
            checkKey(key);
        }
        try (FencelogTransport transport = cluster.connectTransport()) {
            ClusterMetadata metadata =
                    new ClusterAdmin(transport).readMetadata().join();
            Map<String, Object> values = metadata.listSettings();
            if (key != null) {
                values.keySet().retainAll(List.of(key));
            }
            output.printResult(
                    values,
                    values.entrySet().stream()
                            .map(entry -> entry.getKey() + "=" + entry.getValue())
                            .collect(Collectors.joining("\n")));
        }
    }

    @Command(name = "set", description = "Changes a setting on all nodes. `config get` lists the keys.")
    void setSetting(
            @Mixin ClusterOptions cluster,
            @Mixin Output output,
            @Parameters(index = "0", paramLabel = "KEY") String key,
            @Parameters(
                            index = "1",
                            paramLabel = "VALUE",
                            description = "A number, or for preferredLeaderZone a zone; '' prefers none.")
                    String text)
            throws IOException {
        checkKey(key);
        Object value = key.equals(ClusterMetadata.PREFERRED_LEADER_ZONE_KEY) ? text : parseNumber(key, text);
        try (FencelogTransport transport = cluster.connectTransport()) {
            ClusterAdmin admin = new ClusterAdmin(transport);
            (value instanceof Long number ? admin.setSetting(key, number) : admin.setPreferredLeaderZone(text)).join();
            output.printResult(Map.of(key, value), key + "=" + value);
        }
    }

    private static long parseNumber(String key, String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw new UsageException("%s=\"%.64s\" is not an integer".formatted(key, text));
        }
    }

    private static void checkKey(String key) {
        if (!key.equals(ClusterMetadata.PREFERRED_LEADER_ZONE_KEY)) {
            try {
                Setting.fromKey(key);
            } catch (IllegalArgumentException e) {
                throw new UsageException(e.getMessage() + " or " + ClusterMetadata.PREFERRED_LEADER_ZONE_KEY);
            }
        }
    }
}
