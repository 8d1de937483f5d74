package io.fencelog.harness.bench.workload;

import io.fencelog.api.Limits;
import io.fencelog.api.Routing;
import io.fencelog.api.TimeoutPolicy;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Parses and validates workload files. */
final class WorkloadParser {
    private static final int MAX_FILE_BYTES = 1 << 20;
    private static final int MAX_MILLIS = 3_600_000;
    private static final int MAX_CLIENTS = 10_000;

    /** The peak workload. */
    private static final String DEFAULTS = """
            {"durationSeconds": 80, "warmupSeconds": 20, "rate": [{"atSecond": 0, "writesPerSecond": 25000}],
             "accounts": 12000000, "zipfExponent": 0.99, "recordBytes": [{"size": 128, "weight": 1.0}],
             "clients": 64, "clientRestartsPerSecond": 0, "readsPerWrite": 0.1, "resolvesPerWrite": 0,
             "resolveAge": "any", "subscribers": 0, "timeoutMillis": 2000, "onTimeout": "retry", "routing": "leader",
             "senderWait": "park",
             "idempotencyKeys": "none", "duplicatesPerWrite": 0, "cardShare": 0, "faults": []}
            """;

    private static final List<String> KEYS_WITHOUT_DEFAULT =
            List.of("name", "seed", "retentionBytes", "hotAccounts", "hotPayees", "transports");
    private static final List<String> FAULT_KEYS =
            List.of("atSecond", "action", "target", "durationSeconds", "delayMillis", "dropPercent");
    private static final JsonMapper MAPPER = new JsonMapper(JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxDocumentLength(MAX_FILE_BYTES)
                    .build())
            .build());

    private WorkloadParser() {}

    static Workload parseWorkload(InputStream input, long defaultSeed) {
        ObjectNode defaults = (ObjectNode) MAPPER.readTree(DEFAULTS);
        List<String> keys = Stream.concat(KEYS_WITHOUT_DEFAULT.stream(), defaults.propertyNames().stream())
                .toList();
        JsonNode tree = readTree(input);
        JsonSection root =
                new JsonSection(tree instanceof ObjectNode object ? defaults.setAll(object) : tree, "", keys);
        return new Workload(
                root.getText("name"),
                root.hasKey("seed") ? root.getLong("seed", Long.MIN_VALUE, Long.MAX_VALUE) : defaultSeed,
                root.getDouble("durationSeconds", Workload.MAX_SECONDS),
                root.getDouble("warmupSeconds", Workload.MAX_SECONDS),
                parseRate(root),
                parseData(root),
                parseClients(root),
                root.hasKey("retentionBytes")
                        ? OptionalLong.of(root.getLong("retentionBytes", 0, Long.MAX_VALUE))
                        : OptionalLong.empty(),
                root.getSections("faults", FAULT_KEYS).stream()
                        .map(WorkloadParser::parseFault)
                        .toList());
    }

    private static JsonNode readTree(InputStream input) {
        try {
            return MAPPER.readTree(input);
        } catch (JacksonException e) {
            String position =
                    e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
            // Jackson advises enabling parser features, which the author of a workload file cannot do.
            String cause = e.getOriginalMessage().replaceFirst("(: enable `| \\(not recognized as one).*", "");
            throw new IllegalArgumentException("invalid JSON" + position + ": " + cause, e);
        }
    }

    private static RateSchedule parseRate(JsonSection root) {
        List<RateSchedule.Step> steps = new ArrayList<>();
        double previousSecond = -1;
        for (JsonSection step : root.getSections("rate", List.of("atSecond", "writesPerSecond"))) {
            double atSecond = getSecondsOrZero(step, "atSecond");
            if (atSecond <= previousSecond) {
                throw step.createError("atSecond", "a time after the previous step's " + previousSecond);
            }
            steps.add(new RateSchedule.Step(atSecond, step.getDouble("writesPerSecond", RateSchedule.MAX_RATE)));
            previousSecond = atSecond;
        }
        return new RateSchedule(List.copyOf(steps));
    }

    private static Workload.Data parseData(JsonSection root) {
        int accountCount = root.getInt("accounts", 1, AccountSampler.MAX_ACCOUNTS);
        List<Workload.RecordSize> sizes = root.getSections("recordBytes", List.of("size", "weight")).stream()
                .map(size -> new Workload.RecordSize(
                        size.getInt("size", Transfer.MIN_RECORD_BYTES, Limits.MAX_PAYLOAD_BYTES),
                        size.hasKey("weight") ? size.getDouble("weight", 1_000_000_000) : 1))
                .toList();
        if (sizes.stream().allMatch(size -> size.weight() == 0)) {
            throw root.createError("recordBytes", "at least one size with a positive weight");
        }
        return new Workload.Data(
                accountCount,
                root.getDouble("zipfExponent", 100),
                sizes,
                parseHotAccounts(root, "hotAccounts", accountCount),
                parseHotAccounts(root, "hotPayees", accountCount),
                root.getDouble("cardShare", 1));
    }

    private static Workload.@Nullable HotAccounts parseHotAccounts(JsonSection root, String key, int accountCount) {
        if (!root.hasKey(key)) {
            return null;
        }
        JsonSection hot = root.getSection(key, List.of("count", "share", "rotateEverySeconds"));
        return new Workload.HotAccounts(
                hot.getInt("count", 1, accountCount),
                hot.getDouble("share", 1),
                getSecondsOrZero(hot, "rotateEverySeconds"));
    }

    private static Workload.Clients parseClients(JsonSection root) {
        KeyMode keys = root.getConstant("idempotencyKeys", KeyMode.class);
        double duplicatesPerWrite = root.getDouble("duplicatesPerWrite", 1);
        for (String key : List.of("duplicatesPerWrite", "cardShare")) {
            if (keys == KeyMode.NONE && root.getDouble(key, 1) > 0) {
                throw root.createError(key, "0 unless idempotencyKeys is random or ordered");
            }
        }
        if (keys == KeyMode.TIMED && root.getDouble("cardShare", 1) > 0) {
            throw root.createError("cardShare", "0 if idempotencyKeys is timed");
        }
        return new Workload.Clients(
                root.getInt("clients", 1, MAX_CLIENTS),
                root.getDouble("clientRestartsPerSecond", 100_000),
                root.getDouble("readsPerWrite", 100_000),
                root.getDouble("resolvesPerWrite", 100_000),
                root.getConstant("resolveAge", Workload.ResolveAge.class),
                root.getInt("subscribers", 0, 1000),
                root.getInt("timeoutMillis", 1, MAX_MILLIS),
                root.getConstant("onTimeout", TimeoutPolicy.class),
                root.getConstant("routing", Routing.class),
                root.getConstant("senderWait", Workload.SenderWait.class),
                keys,
                duplicatesPerWrite,
                root.hasKey("transports")
                        ? OptionalInt.of(root.getInt("transports", 1, TransferFactory.MAX_FACTORIES - 1))
                        : OptionalInt.empty());
    }

    private static Fault parseFault(JsonSection fault) {
        Fault.Action action = fault.getConstant("action", Fault.Action.class);
        boolean delays =
                action == Fault.Action.DELAY || action == Fault.Action.SLOW_DISK || action == Fault.Action.SLOW_CPU;
        int maxDelayMillis = action == Fault.Action.SLOW_CPU ? Fault.SLOW_CPU_PERIOD_MILLIS - 1 : MAX_MILLIS;
        if (!delays && fault.hasKey("delayMillis")) {
            throw fault.createError("delayMillis", "this key only with the actions delay, slowDisk and slowCpu");
        }
        if (action != Fault.Action.DROP && fault.hasKey("dropPercent")) {
            throw fault.createError("dropPercent", "this key only with the action drop");
        }
        boolean targetsAll = action == Fault.Action.RECONFIGURE && !fault.hasKey("target");
        return new Fault(
                getSecondsOrZero(fault, "atSecond"),
                action,
                FaultTarget.parse(targetsAll ? "all" : fault.getText("target")),
                fault.hasKey("durationSeconds")
                        ? fault.getDouble("durationSeconds", Workload.MAX_SECONDS)
                        : Workload.MAX_SECONDS,
                delays ? fault.getInt("delayMillis", 1, maxDelayMillis) : 0,
                action == Fault.Action.DROP ? fault.getDouble("dropPercent", 100) : 0);
    }

    private static double getSecondsOrZero(JsonSection section, String key) {
        return section.hasKey(key) ? section.getDouble(key, Workload.MAX_SECONDS) : 0;
    }
}
