package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.storage.DiskStorage;
import io.fencelog.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryCommandsTest {
    @TempDir
    Path directory;

    @BeforeEach
    void createUntrustedShards() throws IOException {
        try (DiskStorage storage = DiskStorage.openOffline(new LocalDisk(directory), "east", 1)) {
            storage.createShard(-1);
            storage.createShard(0);
        }
    }

    @Test
    void inspectFailsOnlyForDamageOrWrongPath() throws IOException {
        assertThat(Main.execute("inspect", directory.toString(), "--json")).isZero();
        Files.writeString(directory.resolve("identity_0"), "damaged");
        assertThat(Main.execute("inspect", directory.toString())).isEqualTo(1);
        assertThat(Main.execute("inspect", directory.resolve("missing").toString()))
                .isEqualTo(1);
        assertThat(directory.resolve("missing")).doesNotExist();
    }
}
