package io.fencelog.examples;

import io.fencelog.testkit.EmbeddedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the Java blocks of a page as one program, and compares its output with their "prints" comments. */
class JavaClientManualTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "../docs/payments.md",
                "../docs/java-client.md",
                "../docs/ledger.md",
                "../docs/statements.md",
                "../README.md"
            })
    void printsWhatTheManualSays(String page) throws Exception {
        ManualProgram program = ManualProgram.readPage(page);
        try (EmbeddedCluster cluster =
                EmbeddedCluster.builder().shards(3).stateMachine("ledger").start()) {
            program.assertOutput(
                    new JavaProcess(directory, program.writeSource(directory, "\"" + cluster.getServer(1) + "\"")));
        }
    }
}
