package io.fencelog.cli;

import io.fencelog.protocol.Generation;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The option of the commands that continue an earlier read. */
final class GenerationOption {
    @Option(
            names = "--generation",
            paramLabel = "N",
            description =
                    "From the read that ended at --from. Fails with HISTORY_LOST if earlier records were lost since.",
            showDefaultValue = CommandLine.Help.Visibility.NEVER)
    long generation = Generation.UNSPECIFIED;
}
