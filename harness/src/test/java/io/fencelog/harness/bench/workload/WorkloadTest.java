package io.fencelog.harness.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.Routing;
import io.fencelog.api.TimeoutPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
    private static final Path WORKLOAD_DIRECTORY = Path.of("..", "workloads");
    private static final String EVERY_KEY = """
            {"name": "all", "durationSeconds": 9, "warmupSeconds": 1.5, "seed": -7, "retentionBytes": 5000000000,
             "rate": [{"atSecond": 0, "writesPerSecond": 10}, {"atSecond": 2, "writesPerSecond": 2e3}],
             "accounts": 1.2e3, "zipfExponent": 0.5, "recordBytes": [{"size": 64, "weight": 3}, {"size": 2048}],
             "clients": 2, "clientRestartsPerSecond": 0.25, "readsPerWrite": 4, "resolvesPerWrite": 5,
             "resolveAge": "recent", "subscribers": 6, "timeoutMillis": 700, "onTimeout": "resolve", "routing": "random",
             "transports": 3, "hotPayees": {"count": 1, "share": 0.5},
             "hotAccounts": {"count": 3, "share": 0.3, "rotateEverySeconds": 20}, "senderWait": "spin",
             "faults": [{"atSecond": 3, "action": "slowDisk", "target": "leader:0", "durationSeconds": 4, "delayMillis": 5},
                        {"atSecond": 6, "action": "drop", "target": "link:1>2", "durationSeconds": 7, "dropPercent": 8}]}
            """;

    @Test
    void parsesEveryKey() {
        assertThat(Workload.parse(EVERY_KEY))
                .isEqualTo(new Workload(
                        "all",
                        -7,
                        9,
                        1.5,
                        new RateSchedule(List.of(new RateSchedule.Step(0, 10), new RateSchedule.Step(2, 2000))),
                        new Workload.Data(
                                1200,
                                0.5,
                                List.of(new Workload.RecordSize(64, 3), new Workload.RecordSize(2048, 1)),
                                new Workload.HotAccounts(3, 0.3, 20),
                                new Workload.HotAccounts(1, 0.5, 0),
                                0),
                        new Workload.Clients(
                                2,
                                0.25,
                                4,
                                5,
                                Workload.ResolveAge.RECENT,
                                6,
                                700,
                                TimeoutPolicy.RESOLVE,
                                Routing.RANDOM,
                                Workload.SenderWait.SPIN,
                                KeyMode.NONE,
                                0,
                                OptionalInt.of(3)),
                        OptionalLong.of(5_000_000_000L),
                        List.of(
                                new Fault(
                                        3,
                                        Fault.Action.SLOW_DISK,
                                        new FaultTarget(FaultTarget.Kind.LEADER, 0, 0),
                                        4,
                                        5,
                                        0),
                                new Fault(
                                        6, Fault.Action.DROP, new FaultTarget(FaultTarget.Kind.LINK, 1, 2), 7, 0, 8))));
    }

    @Test
    void ignoresByteOrderMarkAndLineEndings() {
        assertThat(Workload.parse("\uFEFF" + EVERY_KEY.replace("\n", "\r\n\r\n")))
                .isEqualTo(Workload.parse(EVERY_KEY));
    }

    @Test
    void defaultsToPeakFileWithNewSeed() {
        Workload file = Workload.read(WORKLOAD_DIRECTORY.resolve("peak.json"));
        assertThat(Workload.createPeak())
                .usingRecursiveComparison()
                .ignoringFields("seed")
                .isEqualTo(file);
        assertThat(Workload.createPeak().seed()).isNotEqualTo(file.seed());
    }

    @Test
    void readsEveryShippedFile() throws IOException {
        try (Stream<Path> files = Files.list(WORKLOAD_DIRECTORY)) {
            assertThat(files).isNotEmpty().allSatisfy(file -> {
                Workload workload = Workload.read(file);
                workload.checkRunnable();
                assertThat(file).hasFileName(workload.name() + ".json");
            });
        }
    }

    @Test
    void syntaxErrorsNameNoParserFeature() {
        assertThatThrownBy(() -> Workload.parse("{\"seed\": NaN}")).hasMessageEndingWith("'NaN'");
        assertThatThrownBy(() -> Workload.parse("// peak")).hasMessageEndingWith("comment?");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "client": 4                                | unknown key "client"
            "clients": 10001                           | clients=10001 is invalid; expected an integer from 1 to 10000
            "clients": 1.5                             | clients=1.5 is invalid
            "clients": "4"                             | clients="4" is invalid
            "clients": null                            | clients=null is invalid
            "clients": 1, "clients": 2                 | Duplicate
            "clients": 1} {                            | invalid JSON at line 1
            "seed": 99999999999999999999               | seed=99999999999999999999 is invalid
            "readsPerWrite": 1e999                     | expected a number from 0 to 100000
            "onTimeout": "RETRY"                       | expected one of [retry, resolve]
            "rate": 5                                  | rate=5 is invalid; expected an array
            "rate": []                                 | rate=0 from warmupSeconds=20.0
            "rate": [{"atSecond": 0}]                  | rate[0].writesPerSecond is missing
            "rate": [{"writesPerSecond": 1}, {"atSecond": 0, "writesPerSecond": 1}] | rate[1].atSecond=0 is invalid
            "recordBytes": [{"size": 63}]              | recordBytes[0].size=63 is invalid; expected an integer from 64 to 1048576
            "recordBytes": []                          | at least one size
            "hotAccounts": {"count": 1, "share": 30}   | hotAccounts.share=30 is invalid; expected a number from 0 to 1
            "warmupSeconds": 80                        | must be below durationSeconds=80.0
            "faults": [{"action": "kill", "target": "leader"}]                  | target="leader" is not leader:SHARD
            "faults": [{"action": "kill", "target": "link:1>2"}]                | takes isolate, delay or drop
            "faults": [{"action": "delay", "target": "all"}]                    | faults[0].delayMillis is missing
            "faults": [{"action": "kill", "target": "all", "dropPercent": 1}]   | only with the action drop
            "faults": [{"action": "kill", "target": "all", "atSecond": 80}]     | atSecond=80.0 of the fault "kill all"
            """)
    void rejectsInvalidMembers(String members, String expectedMessage) {
        assertThatThrownBy(() ->
                        Workload.parse("{\"name\": \"x\", " + members + "}").checkRunnable())
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"'', is not a JSON object", "[], is not a JSON object", "{}, name is missing"})
    void rejectsInvalidDocument(String json, String expectedMessage) {
        assertThatThrownBy(() -> Workload.parse(json))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }
}
