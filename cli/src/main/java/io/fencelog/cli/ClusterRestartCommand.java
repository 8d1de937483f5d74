package io.fencelog.cli;

import io.fencelog.api.Limits;
import io.fencelog.cli.admin.RollingRestart;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restart",
        description =
                "Restarts the nodes one at a time. Each stops only when that is safe, and transfers its leaders first.")
final class ClusterRestartCommand implements Callable<Integer> {
    @Mixin
    ProcedureOptions options = new ProcedureOptions();

    @Option(
            names = "--from",
            paramLabel = "N",
            defaultValue = "1",
            description = "Skips the nodes with lower IDs, to resume an interrupted restart.")
    int firstNodeId;

    @Option(
            names = "--exec",
            paramLabel = "PROGRAM",
            description = "Runs PROGRAM NODE_ID HOST to restart a node through SIGTERM. Required with --servers.")
    @Nullable
    String program;

    @Option(
            names = "--by-machine",
            description = "Restarts all nodes of a machine at once, and runs PROGRAM MACHINE HOST.")
    boolean byMachine;

    @Override
    public Integer call() throws IOException, InterruptedException {
        RollingRestart restart = new RollingRestart(
                ProcedureOptions.createWatcher(options.cluster, options.waitTimeout), createRestarter());
        ClusterMetadata metadata;
        try (FencelogTransport transport = options.cluster.connectTransport()) {
            metadata = new ClusterAdmin(transport).readMetadata().join();
        }
        Limits.checkRange(
                "--from",
                firstNodeId,
                1,
                metadata.nodes().stream().mapToInt(NodeInfo::id).max().orElseThrow());
        List<Integer> nodeIds = byMachine
                ? restart.restartMachines(metadata, firstNodeId)
                : restart.restartNodes(metadata, firstNodeId);
        options.output.printResult(Map.of("restarted", nodeIds), "Restarted nodes " + nodeIds + ".");
        return ExitCodes.SUCCESS;
    }

    private RollingRestart.Restarter createRestarter() throws IOException {
        String executable = program;
        if (executable != null) {
            return node -> runProgram(
                    List.of(executable, byMachine ? node.resolveMachine() : Integer.toString(node.id()), node.host()));
        }
        LocalCluster local = options.cluster.findLocalCluster();
        if (local == null) {
            throw new IllegalArgumentException("--servers requires --exec PROGRAM, which restarts one node");
        }
        return node -> {
            List<NodeInfo> nodes =
                    byMachine ? NodeInfo.selectMachine(local.getNodes(), node.resolveMachine()) : List.of(node);
            nodes.forEach(member -> local.getProcess(member.id()).stop());
            local.startNodes(nodes);
        };
    }

    private static void runProgram(List<String> command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command)
                .redirectInput(ProcessBuilder.Redirect.INHERIT)
                .redirectErrorStream(true)
                .start();
        process.getInputStream().transferTo(System.err);
        int exitCode = process.waitFor();
        if (exitCode != 0) {
            throw new IOException("`" + String.join(" ", command) + "` exited with code " + exitCode);
        }
    }
}
