package io.fencelog.cli;

import io.fencelog.protocol.NodeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The nodes that a command names, by their IDs or their machines. */
final class NodeSelection {
    @Parameters(paramLabel = "N", arity = "0..*", split = ",", description = "The nodes' IDs.")
    private @Nullable List<Integer> nodeIds;

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            description = "All nodes of this machine, in place of N. May be repeated.")
    private @Nullable List<String> machines;

    List<Integer> getNodeIds() {
        return nodeIds == null ? List.of() : nodeIds.stream().distinct().toList();
    }

    List<String> getMachines() {
        if (nodeIds != null && machines != null) {
            throw new UsageException("expected either node IDs or --machine, but got both");
        }
        return machines == null ? List.of() : machines.stream().distinct().toList();
    }

    boolean isEmpty() {
        return getMachines().isEmpty() && getNodeIds().isEmpty();
    }

    /** Returns the named IDs, or those of the named machines among {@code nodes}. */
    List<Integer> selectIds(List<NodeInfo> nodes) {
        if (isEmpty()) {
            throw new UsageException("expected node IDs or --machine");
        }
        return getMachines().isEmpty()
                ? getNodeIds()
                : getMachines().stream()
                        .flatMap(machine -> NodeInfo.selectMachine(nodes, machine).stream())
                        .map(NodeInfo::id)
                        .toList();
    }
}
