package io.fencelog.cli;

import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.raft.Survivor;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.server.recovery.OfflineRecovery;
import io.fencelog.server.recovery.OnlineRecovery;
import io.fencelog.server.recovery.RecoveryProcedure;
import io.fencelog.server.status.StatusClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options and the steps of the commands that start a generation. */
final class RecoveryOptions {
    @Mixin
    ProcedureOptions procedure = new ProcedureOptions();

    @Parameters(
            paramLabel = "DATA_DIR",
            showDefaultValue = Visibility.NEVER,
            description =
                    "The data directories of all surviving nodes, which must be stopped. Without any, the running nodes are used.")
    List<Path> dataDirectories = new ArrayList<>();

    @Option(
            names = "--lost",
            paramLabel = "NODE",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            description = "The nodes whose data is gone. The logs of all others are compared.")
    Set<Integer> lostNodeIds = new TreeSet<>();

    @Option(
            names = "--yes",
            description =
                    "Accepts that acknowledged writes may be lost. Without it, the command only prints its choice.")
    boolean confirmed;

    /** See {@link GenerationPlanner.Decision}. */
    void recoverShards(Set<Integer> shards, boolean wholeCopy) throws IOException, InterruptedException {
        RecoveryProcedure recovery = dataDirectories.isEmpty() ? createOnlineRecovery() : createOfflineRecovery();
        GenerationPlanner.Plan plan =
                recovery.createPlan(new GenerationPlanner.Decision(shards, lostNodeIds, wholeCopy));
        if (plan.chosen().isEmpty()) {
            procedure.output.printResult(
                    Map.of("chosen", plan.chosen()),
                    (shards.isEmpty() ? "Every shard" : "Every selected shard")
                            + " has a trusted majority. Nothing was changed. If volume snapshots were restored, stop the nodes and run `fencelog confirm-copy --force` on their directories.");
            return;
        }

        plan.chosen().forEach(chosen -> Output.printProgress(describeChoice(plan, chosen)));
        if (!confirmed) {
            throw new UsageException(
                    "acknowledged writes beyond the kept entries will be lost; add --yes to accept that");
        }
        executePlan(recovery, UsedGenerations.ofCurrentUser().reserveGeneration(plan));
    }

    private void executePlan(RecoveryProcedure recovery, GenerationPlanner.Plan plan)
            throws IOException, InterruptedException {
        recovery.executePlan(plan);
        procedure.output.printResult(
                plan,
                "Generation %d %s on shards %s. Clients must connect again.%n%s"
                        .formatted(
                                plan.generation(),
                                dataDirectories.isEmpty() ? "has started" : "starts with the nodes",
                                plan.chosen().stream().map(Survivor::shard).toList(),
                                KeysCommand.CLOSED_NOTICE));
    }

    /** Gives up the records of {@code shard} that no voter has. */
    void abandonGaps(int shard) throws IOException, InterruptedException {
        OnlineRecovery recovery = createOnlineRecovery();
        ReplicaStatus leader = recovery.awaitRepair(shard);
        String ranges = leader.lostRecords().stream()
                .map(gap -> gap.fromOffset() + " through " + (gap.endOffset() - 1))
                .collect(Collectors.joining(", "));
        if (!ranges.isEmpty() && !confirmed) {
            throw new UsageException(
                    "no voter of shard %d has offsets %s; add --yes to give them up for good".formatted(shard, ranges));
        }
        recovery.abandonRecords(leader);
        procedure.output.printResult(
                Map.of("shard", shard, "abandoned", leader.lostRecords()),
                ranges.isEmpty()
                        ? "Shard " + shard + " has no lost records. Nothing was changed."
                        : "Shard " + shard + " has abandoned offsets " + ranges + ". Reading one gets HISTORY_LOST.");
    }

    OfflineRecovery createOfflineRecovery() {
        return new OfflineRecovery(dataDirectories, procedure.cluster.findInstanceId());
    }

    private OnlineRecovery createOnlineRecovery() throws IOException {
        ClusterOptions cluster = procedure.cluster;
        ClusterOptions.Members members = cluster.findMembers();
        return new OnlineRecovery(
                new StatusClient(cluster.getTls(), cluster.timeout),
                members.expectedCluster(),
                members.nodes(),
                procedure.waitTimeout,
                Output::printProgress);
    }

    private static String describeChoice(GenerationPlanner.Plan plan, Survivor chosen) {
        return "shard " + chosen.shard() + " continues from " + describeLog(chosen)
                + plan.rejected().stream()
                        .filter(other -> other.shard() == chosen.shard())
                        .map(other -> ", not " + describeLog(other))
                        .collect(Collectors.joining())
                + "; it keeps the entries through index " + plan.getKeptIndex(chosen.shard());
    }

    private static String describeLog(Survivor survivor) {
        return "node %d (term %d, index %d)"
                .formatted(
                        survivor.nodeId(),
                        survivor.log().lastTerm(),
                        survivor.log().lastIndex());
    }
}
