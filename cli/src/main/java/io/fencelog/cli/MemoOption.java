package io.fencelog.cli;

import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --memo} option of deposits and transfers. */
final class MemoOption {
    @Option(names = "--memo", paramLabel = "TEXT", description = "Text that the log stores with the record.")
    @Nullable
    String text;

    byte[] getBytes() {
        return Objects.requireNonNullElse(text, "").getBytes(StandardCharsets.UTF_8);
    }
}
