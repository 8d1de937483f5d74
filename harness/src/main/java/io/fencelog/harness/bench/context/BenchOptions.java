package io.fencelog.harness.bench.context;

import io.fencelog.api.Limits;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a run that are not part of its workload.
 *
 * @param historyFile where to keep the history; null uses a temporary file
 * @param clientIdPrefix starts every client ID; processes that run at once need different ones, such as {@code bench.a}
 *     and {@code bench.b}. Records count as bench's own if their client ID has the same first component
 * @param progress receives lines of text, from any thread
 */
public record BenchOptions(@Nullable Path historyFile, String clientIdPrefix, Consumer<String> progress) {
    public static final String DEFAULT_CLIENT_ID_PREFIX = "bench";

    private static final int MAX_SUFFIX_LENGTH = 12;

    public BenchOptions {
        Limits.checkName("clientIdPrefix", clientIdPrefix);
        Limits.checkRange(
                "clientIdPrefix length", clientIdPrefix.length(), 1, Limits.MAX_NAME_LENGTH - MAX_SUFFIX_LENGTH);
    }

    public static BenchOptions of(Consumer<String> progress) {
        return new BenchOptions(null, DEFAULT_CLIENT_ID_PREFIX, progress);
    }
}
