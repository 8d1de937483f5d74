package io.fencelog.harness.cluster;

import io.fencelog.s3.StoreLocations;
import io.fencelog.server.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The entry point of a local cluster's node process. */
public final class NodeMain {
    private NodeMain() {}

    /** Takes the node's directory, the configuration file and the node ID. */
    public static void main(String[] arguments) {
        try {
            ServerProcess.run(
                    Path.of(arguments[1]),
                    config -> List.of(config.getNode(Integer.parseInt(arguments[2]))),
                    StoreLocations::openStore);
        } catch (IOException | IllegalArgumentException e) {
            System.err.println("error: " + e.getMessage());
            System.exit(1);
        }
    }
}
