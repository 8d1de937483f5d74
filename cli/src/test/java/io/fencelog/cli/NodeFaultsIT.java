package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.server.config.Endpoints;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults that need real processes: a low descriptor limit, and a disk that hangs. */
class NodeFaultsIT {
    private static final int DESCRIPTOR_LIMIT = 700;

    private static Installation installation;
    private static ClusterConfig config;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        installation = new Installation(directory);
        installation.runCommand(
                "ulimit -n " + DESCRIPTOR_LIMIT + " && fencelog cluster up --nodes 3 --shards 1 --heap 256");
        config = ConfigFile.load(directory.resolve("fencelog-data/cluster.yaml"));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        installation.close();
    }

    @Test
    void servesBesideMoreIdleConnectionsThanItHasDescriptors() throws Exception {
        Endpoints node = config.getNode(1).listen();
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int port : List.of(node.httpPort(), node.clientPort(), node.peerPort())) {
                for (int count = 0; count < DESCRIPTOR_LIMIT; count++) {
                    sockets.add(new Socket(node.host(), port));
                }
            }
            assertThat(installation.runCommand("fencelog ledger deposit 1 5").output())
                    .contains("posted");
            assertThat(installation
                            .runCommand("timeout 30 bash -c 'until fencelog status; do :; done'")
                            .output())
                    .contains("is healthy");
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void countsNoIdleNodeWhoseDiskHangs() throws Exception {
        installation.runCommand("until fencelog node safe-to-stop 2; do :; done");
        Path delayFile = Files.writeString(config.getNode(3).getDiskDelayFile(), "600000");
        try {
            installation.runCommand(
                    "until grep -q 'delay to 600000' fencelog-data/node-3/server.log; do sleep 0.1; done");
            assertThat(installation
                            .runCommand(1, "fencelog node safe-to-stop 2")
                            .output())
                    .contains("is not safe to stop");
        } finally {
            Files.writeString(delayFile, "0");
        }
    }
}
