package io.fencelog.harness.bench.context;

import io.fencelog.api.Limits;
import io.fencelog.harness.bench.workload.GeneratorShare;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a run that are not part of its workload.
 *
 * @param historyFile where to keep the history; null uses a temporary file
 * @param clientIdPrefix starts every client ID; processes that run at once need different ones, such as {@code bench.a}
 *     and {@code bench.b}. Records count as bench's own if their client ID has the same first component
 * @param progress receives lines of text, from any thread
 * @param generator this process's share of the workload; null unless the result is to be merged with those of other generators
 * @param startAt when the load starts; null for as soon as the run is prepared
 * @param sampleCheck whether to check sums and sampled balances, instead of a history and the logs
 */
public record BenchOptions(
        @Nullable Path historyFile,
        String clientIdPrefix,
        Consumer<String> progress,
        @Nullable GeneratorShare generator,
        @Nullable Instant startAt,
        boolean sampleCheck) {
    public static final String DEFAULT_CLIENT_ID_PREFIX = "bench";

    private static final int MAX_SUFFIX_LENGTH = 12;
    private static final int MAX_GENERATOR_LENGTH = 5;

    public BenchOptions {
        Limits.checkName("clientIdPrefix", clientIdPrefix);
        Limits.checkRange(
                "clientIdPrefix length",
                clientIdPrefix.length(),
                1,
                Limits.MAX_NAME_LENGTH - MAX_SUFFIX_LENGTH - (generator == null ? 0 : MAX_GENERATOR_LENGTH));
        if (sampleCheck && historyFile != null) {
            throw new IllegalArgumentException(
                    "expected only one of --history and --sample-check, which records no history");
        }
    }

    /** Returns the options of a run that offers its whole workload, and checks a history. */
    public BenchOptions(@Nullable Path historyFile, String clientIdPrefix, Consumer<String> progress) {
        this(historyFile, clientIdPrefix, progress, null, null, false);
    }

    public GeneratorShare getShare() {
        return Objects.requireNonNullElse(generator, GeneratorShare.WHOLE);
    }

    /** Returns a client ID that no other generator of this run has. */
    public String createClientId(String name) {
        return clientIdPrefix + (generator == null ? "." : ".g" + (generator.index() + 1) + "-") + name;
    }

    public static BenchOptions of(Consumer<String> progress) {
        return new BenchOptions(null, DEFAULT_CLIENT_ID_PREFIX, progress);
    }
}
