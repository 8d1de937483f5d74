package io.fencelog.server.config;

import io.fencelog.protocol.transport.TlsFiles;
import io.fencelog.storage.objects.StoreOpener;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.schema.CoreSchema;

/** The YAML form of a {@link ClusterConfig}. A relative path in the file is relative to the file's directory. */
public final class ConfigFile {
    private static final List<String> CLUSTER_KEYS = List.of(
            "clusterId",
            "shards",
            "replicas",
            "stateMachine",
            "stateMachineJar",
            "archive",
            "sourceArchives",
            "s3PathStyle",
            "nodes",
            "tls",
            "insecure",
            "faultInjection",
            "limits",
            "tuning");
    private static final List<String> NODE_KEYS = List.of(
            "id",
            "host",
            "clientPort",
            "httpPort",
            "peerPort",
            "probePort",
            "listen",
            "zone",
            "machine",
            "dataDirectory",
            "tls");
    private static final List<String> LISTEN_KEYS = List.of("host", "clientPort", "httpPort", "peerPort");
    private static final List<String> TLS_KEYS = List.of("ca", "certificate", "key", "crl");
    private static final Endpoints DEFAULT_ENDPOINTS = new Endpoints("127.0.0.1", 7410, 7411, 7412);

    private final Path directory;

    private ConfigFile(Path file) {
        directory = file.toAbsolutePath().resolveSibling("").normalize();
    }

    /** Throws {@link IllegalArgumentException}, naming the file, line and key, if the contents are invalid. */
    public static ClusterConfig load(Path file) throws IOException {
        if (!Files.isReadable(file) || Files.isDirectory(file)) {
            throw new IOException("configuration file " + file + " does not exist or is not a readable file");
        }
        LoadSettings settings = LoadSettings.builder()
                .setLabel(file.toString())
                .setSchema(new CoreSchema())
                .build();
        try (InputStream input = Files.newInputStream(file)) {
            Node root = new Compose(settings)
                    .composeInputStream(input)
                    .orElseThrow(() -> new IllegalArgumentException("the file is empty"));
            return new ConfigFile(file).readCluster(new YamlSection(root, CLUSTER_KEYS));
        } catch (YamlEngineException | IllegalArgumentException e) {
            String cause =
                    e.getCause() instanceof CharacterCodingException ? "the encoding is not UTF-8" : e.getMessage();
            throw new IllegalArgumentException("invalid configuration file " + file + ": " + cause, e);
        }
    }

    /** Replaces {@code file} atomically, so a node that starts meanwhile reads a complete file. */
    public static void save(ClusterConfig config, Path file) throws IOException {
        DumpSettings settings = DumpSettings.builder()
                .setDefaultFlowStyle(FlowStyle.BLOCK)
                .setSchema(new CoreSchema())
                .build();
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.writeString(temporaryFile, new Dump(settings).dumpToString(new ConfigFile(file).formatCluster(config)));
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private ClusterConfig readCluster(YamlSection root) {
        Optional<TlsFiles> sharedTls = readTls(root);
        return new ClusterConfig(
                root.getText("clusterId"),
                root.getInt("shards"),
                root.getInt("replicas"),
                root.getText("stateMachine"),
                root.hasKey("stateMachineJar") ? readPath(root, "stateMachineJar") : null,
                readArchive(root),
                root.getSections("nodes", NODE_KEYS).stream()
                        .map(node -> node.construct(() -> readNode(node, sharedTls.orElse(null))))
                        .toList(),
                root.getBoolean("insecure"),
                root.getBoolean("faultInjection"),
                readNumbers(root, "limits", Limit.values(), Long::intValue),
                readNumbers(root, "tuning", TuningKey.values(), Function.identity()));
    }

    private @Nullable ArchiveConfig readArchive(YamlSection root) {
        if (!root.hasKey("archive")) {
            if (root.hasKey("sourceArchives")) {
                throw new IllegalArgumentException("sourceArchives requires archive");
            }
            return null;
        }
        return new ArchiveConfig(
                resolveLocation("archive", root.getText("archive")),
                root.getTexts("sourceArchives").stream()
                        .map(text -> resolveLocation("sourceArchives", text))
                        .toList(),
                root.getBoolean("s3PathStyle"));
    }

    private String resolveLocation(String key, String text) {
        return StoreOpener.isUrl(text) ? text : resolvePath(key, text).toString();
    }

    private NodeConfig readNode(YamlSection node, @Nullable TlsFiles sharedTls) {
        Endpoints advertised = readEndpoints(node, DEFAULT_ENDPOINTS);
        return new NodeConfig(
                node.getInt("id"),
                advertised,
                node.findSection("listen", LISTEN_KEYS)
                        .map(listen -> readEndpoints(listen, advertised))
                        .orElse(advertised),
                node.getText("zone", ""),
                node.getText("machine", ""),
                readPath(node, "dataDirectory"),
                readTls(node).orElse(sharedTls),
                node.getInt("probePort", 0));
    }

    private static Endpoints readEndpoints(YamlSection section, Endpoints defaults) {
        return new Endpoints(
                section.getText("host", defaults.host()),
                section.getInt("clientPort", defaults.clientPort()),
                section.getInt("httpPort", defaults.httpPort()),
                section.getInt("peerPort", defaults.peerPort()));
    }

    private Optional<TlsFiles> readTls(YamlSection parent) {
        return parent.findSection("tls", TLS_KEYS).map(tls -> {
            TlsFiles files = new TlsFiles(readPath(tls, "ca"), readPath(tls, "certificate"), readPath(tls, "key"));
            return tls.hasKey("crl") ? files.withRequiredCrl(readPath(tls, "crl")) : files;
        });
    }

    private Path readPath(YamlSection section, String key) {
        return resolvePath(key, section.getText(key));
    }

    private Path resolvePath(String key, String text) {
        if (text.isBlank() || text.startsWith("~")) {
            throw new IllegalArgumentException(
                    "%s=\"%s\" must be an absolute path or relative to this file".formatted(key, text));
        }
        return directory.resolve(text).normalize();
    }

    private static <K extends NumericKey, V> Map<K, V> readNumbers(
            YamlSection root, String name, K[] keys, Function<Long, V> conversion) {
        Map<K, V> numbers = new HashMap<>();
        root.findSection(name, Stream.of(keys).map(NumericKey::getKey).toList()).ifPresent(section -> {
            for (K key : keys) {
                if (section.hasKey(key.getKey())) {
                    long value = section.getLong(key.getKey());
                    key.checkValue(value);
                    numbers.put(key, conversion.apply(value));
                }
            }
        });
        return numbers;
    }

    private Map<String, Object> formatCluster(ClusterConfig config) {
        Map<String, Object> root = new LinkedHashMap<>();
        root.put("clusterId", config.clusterId());
        root.put("shards", config.shards());
        root.put("replicas", config.replicas());
        root.put("stateMachine", config.stateMachine());
        if (config.stateMachineJar() != null) {
            root.put("stateMachineJar", formatPath(config.stateMachineJar()));
        }
        ArchiveConfig archive = config.archive();
        if (archive != null) {
            root.put("archive", formatLocation(archive.location()));
            root.put(
                    "sourceArchives",
                    archive.sourceLocations().stream().map(this::formatLocation).toList());
            root.put("s3PathStyle", archive.usesS3PathStyle());
        }
        root.put("insecure", config.insecure());
        root.put("faultInjection", config.faultInjection());
        root.put("limits", formatNumbers(config.limits()));
        root.put("tuning", formatNumbers(config.tuning()));
        root.put("nodes", config.nodes().stream().map(this::formatNode).toList());
        return root;
    }

    private Map<String, Object> formatNode(NodeConfig node) {
        Map<String, Object> section = new LinkedHashMap<>();
        section.put("id", node.id());
        section.putAll(formatEndpoints(node.advertised()));
        if (!node.listen().equals(node.advertised())) {
            section.put("listen", formatEndpoints(node.listen()));
        }
        if (node.probePort() != 0) {
            section.put("probePort", node.probePort());
        }
        if (!node.zone().isEmpty()) {
            section.put("zone", node.zone());
        }
        if (!node.machine().isEmpty()) {
            section.put("machine", node.machine());
        }
        section.put("dataDirectory", formatPath(node.dataDirectory()));
        TlsFiles tls = node.tls();
        if (tls != null) {
            Map<String, Object> paths = new TreeMap<>(Map.of(
                    "ca",
                    formatPath(tls.ca()),
                    "certificate",
                    formatPath(tls.certificate()),
                    "key",
                    formatPath(tls.key())));
            if (tls.isCrlRequired()) {
                paths.put("crl", formatPath(tls.crl()));
            }
            section.put("tls", paths);
        }
        return section;
    }

    private static Map<String, Object> formatEndpoints(Endpoints endpoints) {
        Map<String, Object> section = new LinkedHashMap<>();
        section.put("host", endpoints.host());
        section.put("clientPort", endpoints.clientPort());
        section.put("httpPort", endpoints.httpPort());
        section.put("peerPort", endpoints.peerPort());
        return section;
    }

    private String formatLocation(String location) {
        return StoreOpener.isUrl(location) ? location : formatPath(Path.of(location));
    }

    private String formatPath(Path path) {
        Path absolute = path.toAbsolutePath().normalize();
        return absolute.startsWith(directory) ? "./" + directory.relativize(absolute) : absolute.toString();
    }

    private static Map<String, Object> formatNumbers(Map<? extends NumericKey, ?> numbers) {
        Map<String, Object> section = new TreeMap<>();
        numbers.forEach((key, value) -> section.put(key.getKey(), value));
        return section;
    }
}
