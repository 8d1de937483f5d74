package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fencelog.harness.cluster.ClusterSpec;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.server.config.Endpoints;
import io.fencelog.server.config.NodeConfig;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs commands on mounts in a private mount namespace, which needs root. */
@Timeout(120)
class MountedDirectoryTest {
    private static final String MOUNT_OVERLAY =
            "mkdir lower layers/upper layers/work; mount -t overlay none -o lowerdir=lower,upperdir=layers/upper,workdir=layers/work volume";

    private static final String MAIN = " \"$0/bin/java\" -Dfencelog.log.level=INFO -cp \"$1\" " + Main.class.getName();
    private static final String INIT =
            MAIN + " init --node 1 --data \"${data:-$PWD/volume/data}\" --config \"$PWD/cluster.yaml\"";
    private static final String START_SERVER = MAIN
            + " server --node 1 --config cluster.yaml >log 2>&1 & server=$!; trap 'kill -9 $server; wait' EXIT; until grep -qs 'started in' log; do kill -0 $server; sleep 0.1; done;";

    @TempDir
    Path directory;

    @BeforeEach
    void saveConfig() throws Exception {
        assumeTrue(
                runInNamespace("mkdir volume layers; mount -t tmpfs none volume")
                        .isEmpty(),
                "mounts are not permitted");
        int port = ClusterSpec.reserveBasePort(0);
        NodeConfig node = NodeConfig.of(
                1, new Endpoints("127.0.0.1", port, port + 1, port + 2), directory.resolve("volume/data"));
        ConfigFile.save(ClusterConfig.of("east", 1, 1, "log", List.of(node)), directory.resolve("cluster.yaml"));
    }

    @Test
    void refusesOverlayOnTmpfs() throws Exception {
        assertThat(runInit("mount -t tmpfs none layers; " + MOUNT_OVERLAY + ";"))
                .contains("is on an overlay on tmpfs");
    }

    @Test
    void acceptsOverlayOnDisk() throws Exception {
        assertThat(runInit(formatExt4Mount(256, "layers") + MOUNT_OVERLAY + ";"))
                .contains("Formatted");
    }

    @Test
    void directoryInALowerLayerIsACopyAtItsFirstStart() throws Exception {

        assertThat(runInNamespace(formatExt4Mount(256, "layers") + INIT + "; mv volume image-layer; mkdir volume; "
                        + MOUNT_OVERLAY.replace("lowerdir=lower", "lowerdir=image-layer") + "; " + START_SERVER
                        + "cat log"))
                .contains("trust=COPIED");
    }

    @Test
    void secondServerChangesNothingAfterTheLockFileWasDeleted() throws Exception {
        String secondServer = "cp volume/data/identity* layers; " + MAIN
                + " server --node 1 --config cluster.yaml || for file in layers/*; do cmp $file volume/data/${file#*/}; done; echo unchanged";

        assertThat(runInNamespace(INIT + "; " + START_SERVER + "rm volume/data/lock; " + secondServer))
                .contains("unchanged");
    }

    @Test
    void explainsATemporaryDirectoryThatIsNotExecutable() throws Exception {
        assertThat(runInit("mount -t tmpfs -o noexec none layers; JAVA_TOOL_OPTIONS=-Djna.tmpdir=$PWD/layers"))
                .contains("mounted noexec")
                .doesNotContain("\tat ");
    }

    @Test
    void refusesTmpfsOverAnotherMount() throws Exception {
        assertThat(runInit(formatExt4Mount(256, "volume") + "mount -t tmpfs none volume;"))
                .contains("is on tmpfs");
    }

    @Test
    void refusesExt4WithoutBirthTimes() throws Exception {
        assertThat(runInit(formatExt4Mount(128, "volume"))).contains("without birth times");
    }

    @Test
    void acceptsChrootWhoseRootIsNoMountPoint() throws Exception {
        // Bind mounts supply everything but the data directory, which is on the root's own file system.
        String enterRoot = formatExt4Mount(256, "layers")
                + "for path in /*/; do mkdir -p layers/root$path; mount --bind $path layers/root$path; done;"
                + "data=/fencelog-data; chroot layers/root";

        assertThat(runInit(enterRoot)).contains("Formatted");
    }

    private static String formatExt4Mount(int inodeBytes, String mountPoint) {
        return "truncate -s 2G image; mkfs.ext4 -qF -I %d image; mount -o loop image %s;"
                .formatted(inodeBytes, mountPoint);
    }

    private String runInit(String commandPrefix) throws Exception {
        return runInNamespace(commandPrefix + INIT);
    }

    /** Returns the standard output and error of {@code script}. */
    private String runInNamespace(String script) throws Exception {
        Process process = new ProcessBuilder(
                        "unshare",
                        "--mount",
                        "sh",
                        "-ec",
                        script,
                        System.getProperty("java.home"),
                        System.getProperty("java.class.path"))
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        process.waitFor();
        return output;
    }
}
